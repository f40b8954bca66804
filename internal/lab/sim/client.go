package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
)

// A desk is what a client has beyond its processes: its receipts and its evidence.
type desk struct {
	spool       map[uint64][]byte
	tickets     uint64
	shelf       shelf
	highWater   []byte
	files       dispute.MemoryStore
	readsUntil  time.Duration    // before which its workers write nothing
	session     *session.Session // of the running process
	unconfirmed []*operation     // answered in that process, oldest first
	givenUp     int              // receipts, by that process, as of the oracle's last look
}

func newDesk() desk {
	return desk{spool: map[uint64][]byte{}, shelf: shelf{}, files: dispute.MemoryStore{}}
}

// Keep implements [session.Spool].
func (d *desk) Keep(record []byte) uint64 {
	d.tickets++
	d.spool[d.tickets] = slices.Clone(record)
	return d.tickets
}

// Done implements [session.Spool].
func (d *desk) Done(ticket uint64) { delete(d.spool, ticket) }

// Failing implements [session.Spool].
func (d *desk) Failing() bool { return false }

// A shelf implements [session.Shelf].
type shelf map[session.Label][]byte

func (s shelf) Put(label session.Label, content []byte) error { s[label] = content; return nil }
func (s shelf) Get(label session.Label) ([]byte, error)       { return s[label], nil }
func (s shelf) Delete(label session.Label)                    { delete(s, label) }

// minBundle is small enough for a simulated client to reach.
const minBundle = 8

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func startClient(p *process) {
	w := p.w
	var skew time.Duration
	cfg := session.Config{
		Checker: p.checker, Key: p.key, Host: p, Logger: p.logger(), Clock: func() time.Time { return epoch.Add(w.now + skew) },
		Watch: p.watches(), Spool: &p.desk, Store: p.files, Shelf: p.shelf, MinBundle: minBundle,
		HighWater: p.highWater, Credulous: !p.watches() || p.member == w.steward,
	}
	if w.skewed {
		skew = w.between(-time.Hour, time.Hour)
	}
	cfg.Kept = slices.Sorted(maps.Keys(p.files))
	s, err := session.New(cfg)
	if err != nil {
		w.breach(noError, "%s cannot start: %v", p.member, err)
		return
	}
	for _, label := range slices.SortedFunc(maps.Keys(p.shelf), func(a, b session.Label) int { return cmp.Compare(a.Number, b.Number) }) {
		s.RecoverBundle(label)
	}
	for _, ticket := range slices.Sorted(maps.Keys(p.spool)) {
		s.Recover(p.spool[ticket], ticket)
	}
	flushing := false
	p.session, p.unconfirmed, p.givenUp = s, nil, 0
	p.pump = func() {
		if flushing || s.Idle() {
			return
		}
		flushing = true
		p.after(w.between(0, ms), func() {
			flushing = false
			for _, out := range s.Flush() {
				p.send(out)
			}
		})
	}
	p.every(session.TickEvery, func() {
		s.Tick()
		if saved := s.TakeHighWater(); saved != nil {
			p.highWater = saved
		}
	})
	p.every(100*ms, p.noteConfirmed)
	if p.work(); p.rogue && w.chance(0.5) {
		p.every(pick(w, 100*ms, 500*ms), p.meddle)
	}
}

func (p *process) askStatus(server *member) {
	if p.checker.Charter().Member(server.ID) != nil {
		p.send(frame.Outgoing{To: transport.Peer{Member: server.ID}, Frame: &frame.StatusAsk{}})
	}
}

// watches reports whether a client polls for evidence, as a gateway does.
func (m *member) watches() bool { return m.Firm%2 == 0 }
