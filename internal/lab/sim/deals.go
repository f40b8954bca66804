package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/session/comparing"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// Deals are payments of every width and manner, among a few purses that are often short. All their keys begin with dealPrefix. serial.go judges them.
const dealPrefix, purses, openingPurse = "deal", 4, 50

type dealings struct {
	deals []*deal
	known map[string]uint64 // the highest revision of each key of which a caller has been told
}

// A deal is a transaction of which a caller may send several copies. It puts its record if it writes at all, and must do so once at most.
type deal struct {
	session.Txn
	record    []byte
	firm      charter.Firm
	isGuarded bool // by its record, or by an idempotency key
	copies    []*sending
}

// A sending is one copy of a deal. Its error is ErrUnknown until its client answers, which a dead one never does.
type sending struct {
	sentAt, endedAt time.Duration
	atLeast         uint64 // what was then known of the keys that it compares
	result          *session.TxnResult
	err             error
}

func (s *sending) hadNoEffect() bool { return s.err != nil && !errors.Is(s.err, session.ErrUnknown) }

func (w *world) dealKey(shard int, name ...any) []byte {
	return []byte(referencetest.Key(w.charter, charter.Shard(shard%w.shards), dealPrefix+fmt.Sprint(name...)+"/"))
}

func (w *world) purse(i int) []byte { return w.dealKey(i, "/purse", i) }

func (w *world) beginDeals() {
	w.dealings.known = map[string]uint64{}
	opening := w.newDeal()
	opening.If, opening.isGuarded = []session.Compare{{Key: opening.record, Target: reference.FieldCreated}}, true
	for i := range purses {
		opening.Then = append(opening.Then, session.Action{Kind: reference.Put, Key: w.purse(i), Value: fmt.Append(nil, openingPurse)})
	}
	w.untilButInLulls(2*w.callEvery, func() bool {
		if len(w.dealings.known) == 0 && !slices.ContainsFunc(opening.copies, func(s *sending) bool { return s.err == nil }) {
			w.send(opening)
			return w.isCalm()
		}
		for range pick(w, 0, 1, 1, 3) {
			w.after(w.spread(w.callEvery, 8), func() { w.sendAndRepeat(w.drawDeal()) })
		}
		return w.isCalm()
	})
}

func (w *world) newDeal() *deal {
	// The record is the lowest key or the highest, which decides where the memo lies.
	d := &deal{record: w.dealKey(w.rand.IntN(w.shards), pick(w, "/a", "/z"), len(w.dealings.deals)), firm: pick(w, w.clients...).Firm}
	d.Then = []session.Action{{Kind: reference.Put, Key: d.record, Value: []byte("made")}}
	w.dealings.deals = append(w.dealings.deals, d)
	return d
}

func (w *world) drawDeal() *deal {
	d, some, amount := w.newDeal(), w.rand.Perm(purses), 1+w.rand.Int64N(2*openingPurse)
	d.Then = append(d.Then,
		session.Action{Kind: reference.Add, Key: w.purse(some[0]), By: -amount},
		session.Action{Kind: reference.Add, Key: w.purse(some[1]), By: amount, Floor: reference.NoFloor})
	for i := range pick(w, 0, 0, 0, 0, 0, 1, 3, w.shards, pick(w, 0, 2*w.shards, reference.MaxTxnKeys-purses-1)) {
		slip := session.Action{Kind: pick(w, reference.Put, reference.Put, reference.Get, reference.Delete), Key: w.dealKey(i, "/slip", i)}
		if slip.Kind == reference.Put {
			slip.Value = d.record
		}
		d.Then = append(d.Then, slip)
	}
	if w.oneIn(3) {
		compared := w.purse(pick(w, some[0], some[2]))
		d.If = []session.Compare{{Key: compared, Target: session.FieldValue, Relation: pick(w, reference.Less, reference.Greater), Value: []byte("4")}}
		d.Else = []session.Action{{Kind: reference.Get, Key: compared}}
	}
	switch w.rand.IntN(5) {
	case 0:
	case 1, 2:
		d.If, d.isGuarded = append(d.If, session.Compare{Key: d.record, Target: reference.FieldCreated}), true
		d.Else = append(d.Else, session.Action{Kind: reference.Get, Key: d.record})
	default:
		if d.IdempotencyKey, d.isGuarded = string(d.record), true; len(d.If) > 0 && w.oneIn(3) {
			d.Else = append(d.Else, session.Action{Kind: reference.Put, Key: d.record, Value: []byte("declined")})
		}
	}
	return d
}

// sendAndRepeat has further copies follow at once or much later, whatever has become of the first.
func (w *world) sendAndRepeat(d *deal) {
	if w.isCalm() {
		return
	}
	if w.send(d); d.isGuarded && len(d.copies) < 4 && !w.oneIn(3) {
		w.after(w.spread(w.stormFor/2, 10), func() { w.sendAndRepeat(d) })
	}
}

// send gives a copy to any client of the deal's firm.
func (w *world) send(d *deal) {
	ofFirm := slices.DeleteFunc(slices.Clone(w.clients), func(m *machine) bool { return m.Firm != d.firm })
	timeout := pick(w, w.spread(time.Second, 6), 3*time.Second, 10*time.Second)
	for _, p := range pick(w, ofFirm...).running {
		s := &sending{sentAt: w.now, err: session.ErrUnknown}
		for _, c := range d.If {
			s.atLeast = max(s.atLeast, w.dealings.known[string(c.Key)])
		}
		d.copies = append(d.copies, s)
		p.do(func() {
			p.startTxn(d.Txn, timeout, func(r *session.TxnResult, err error) {
				s.endedAt, s.result, s.err = w.now, r, err
				w.noteSending(d, s)
			})
		})
	}
}

func (w *world) noteSending(d *deal, s *sending) {
	counts := w.result.Counts
	switch r := s.result; {
	case errors.Is(s.err, session.ErrDenied):
		counts["deals denied"]++
	case s.hadNoEffect():
		counts["deals refused"]++
	case s.err != nil:
		counts["deals unknown"]++
	case r.Repeated:
		counts["deals repeated"]++
	case r.Branch != session.Then:
		counts["deals "+r.Branch.String()]++
	default:
		if counts["deals made"]++; len(d.Then) > reference.MaxTxnKeys/2 {
			counts["wide deals made"]++
		}
		for _, a := range d.Then[:3] { // the record and both purses
			w.dealings.known[string(a.Key)] = max(w.dealings.known[string(a.Key)], r.Revision)
		}
	}
}

// startTxn stands for that of package client.
func (p *process) startTxn(t session.Txn, timeout time.Duration, done func(*session.TxnResult, error)) {
	if p.rivals == nil {
		p.rivals = &comparing.Rivals{After: p.after}
	}
	client := comparing.Client{Self: p.ID, Charter: p.checker.Charter, Now: p.uptime, Transact: p.transact, Rivals: p.rivals}
	client.Start(t, p.uptime().Add(timeout), done)
}

// uptime is a clock that nobody sets.
func (p *process) uptime() time.Time { return dawn.Add(p.Now()) }

// transact stands for that of package client, which waits on goroutines. It gives up where that would go by histories.
func (p *process) transact(t session.Txn, deadline time.Time, done func(*session.TxnResult, error)) {
	p.after(0, func() {
		p.session.StartTxn(t, deadline.Sub(p.uptime()), func(r *session.TxnResult, err error) {
			switch {
			case err == nil && len(r.Unread()) > 0:
				p.readBefore(r, nil, deadline, done)
			default:
				done(r, err)
			}
		})
	})
}

// readBefore completes a result, of whose unread keys the first few have been found.
func (p *process) readBefore(r *session.TxnResult, found []*session.Effect, deadline time.Time, done func(*session.TxnResult, error)) {
	if len(found) == len(r.Unread()) {
		r.Complete(found)
		done(r, nil)
		return
	}
	want := session.Range{Span: reference.Only(r.Unread()[len(found)]), Revision: r.Revision - 1}
	p.session.Range(want, deadline.Sub(p.uptime()), func(l *session.Listing, err error) {
		if err != nil {
			done(nil, &session.UnreadError{Result: r, Reason: err})
			return
		}
		e := new(session.Effect)
		for _, c := range l.Records {
			e = &session.Effect{Found: true, Value: c.Value, Revision: c.Revision, Created: c.Created, Version: c.Version}
		}
		p.readBefore(r, append(found, e), deadline, done)
	})
}
