package member

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// Read answers a direct read at once, or declines it, whereupon the client takes the ordered path. It needs no Step.
func (m *Member) Read(from transport.Peer, q *frame.Call) {
	if q.Epoch < m.epoch.Number {
		m.srv.Out.Tell(from, m.epoch)
	}
	a := &m.srv.answer
	*a = epoch.Answer{Request: q.Request.Digest()}
	v := epoch.Vouch{Shard: m.shard, Epoch: m.epoch.Number, Point: m.copy.Head(), Answer: a}
	var shown *frame.Shown
	ok := m.answersIn(q.Epoch) && m.srv.Checker.Charter().May(q.Request.Client, charter.Read, q.Request.Key) && m.srv.Out.MayAnswer(from)
	if ok && m.copy.Ran() == v.Point && !m.copy.Diverged() {
		shown, ok = m.lookUp(&q.Request, q.AsOf, &v)
	}
	if ok {
		m.srv.Out.Direct(from, v, shown)
	} else {
		m.srv.Out.Shed(from, a.Request, frame.NotDirectly)
	}
}

// answersIn reports whether an epoch is open here under a lease, and has served. The member has then vouched in it for its whole ledger.
func (m *Member) answersIn(number uint64) bool {
	return m.state == Open && number == m.epoch.Number && m.copy.Final().Index > m.epoch.Base.Index && m.srv.HasLease() && !m.srv.Checker.Charter().AwaitsUpgrade()
}

// lookUp completes a full member's answer, unless the key cannot be read directly now. It gives the newest record that is synced,
// but none after the entry asOf, unless that is 0.
func (m *Member) lookUp(q *reference.Request, asOf uint64, v *epoch.Vouch) (shown *frame.Shown, ok bool) {
	records := m.copy.Records()
	if records == nil || !m.srv.Checker.Charter().At(records.Charter()).May(q.Client, charter.Read, q.Key) {
		return nil, false
	}
	key, final := m.copy.Current(q.Key), m.copy.Final().Index
	for key != nil && key.Index > final && (asOf != 0 && key.Index > asOf || m.copy.Note(key.Index).Said > m.srv.Synced()) {
		v.Point, key = m.copy.Before(key)
	}
	if key == nil || m.copy.Head().Index-v.Point.Index >= epoch.Window { // an answer so far back would be a retreat
		return nil, false
	}
	if key.Index > final {
		entry, isHere := m.copy.PointAt(key.Index)
		if !isHere {
			return nil, false
		}
		v.Answer.Entry = entry.Hash
	}
	v.Checkpoint, v.Answer.Record, v.Answer.Clock = records.Checkpoint(), key.Hash, m.clocks.advance(final)
	if v.Checkpoint.Index > v.Point.Index {
		v.Checkpoint = m.copy.CheckpointOf(v.Point)
	}
	if m.leader == nil {
		return nil, true
	}
	shown = &frame.Shown{Record: key.Record}
	shown.Value = m.copy.Value(&shown.Record)
	return shown, shown.Value != nil || !key.Exists()
}

// clocks are the shard's after the entries that a member has run in this epoch.
type clocks struct {
	final reference.Time // after the newest that has a receipt
	later []clockAt
}

type clockAt struct {
	index uint64
	clock reference.Time
}

func (c *clocks) ran(o *reference.Outcome, final uint64) {
	c.later = append(c.later, clockAt{o.Point.Index, o.Clock})
	c.advance(final)
}

// advance moves on to an entry that has a receipt, and returns the clock there.
func (c *clocks) advance(final uint64) reference.Time {
	n := 0
	for ; n < len(c.later) && c.later[n].index <= final; n++ {
		c.final = c.later[n].clock
	}
	if n > 0 {
		c.later = c.later[:copy(c.later, c.later[n:])]
	}
	return c.final
}
