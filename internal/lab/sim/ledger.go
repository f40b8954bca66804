package sim

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/reference"
)

// A ledger is what the oracle knows of one shard.
type ledger struct {
	hasLost bool // final entries, to a `recover`

	w         *world
	shard     charter.Shard
	entries   map[reference.Point]*reference.Entry // all that were ever sent, of any branch
	line      []reference.Point                    // those that are final, by index
	epochs    map[uint64]*epoch.Epoch
	present   *epoch.Epoch
	vouched   map[claim][charter.Seats]bool
	discarded []chain.Process // members whose copy an operator has deleted
	movedAt   time.Duration   // when the line last grew, or an epoch began
	followed  book
	tail      ranking.Rank    // the best base that any status has shown
	shown     reference.Point // the best base that the disks show now
}

// A claim is what the vouches of a receipt have in common.
type claim struct {
	epoch uint64
	point reference.Point
}

func newLedger(w *world, c *charter.Charter, s charter.Shard) *ledger {
	return &ledger{
		w: w, shard: s, entries: map[reference.Point]*reference.Entry{}, line: []reference.Point{{}},
		epochs: map[uint64]*epoch.Epoch{}, present: new(epoch.First(c, s)), vouched: map[claim][charter.Seats]bool{},
	}
}

// overhear shows the oracle a frame as it leaves, whether or not it will arrive.
func (w *world) overhear(p *process, f frame.Frame) {
	if p.councillor != nil {
		w.readDecisions(p)
	}
	switch f := f.(type) {
	case *frame.Poll:
		if f.Newest != nil {
			p.notePoll(f)
		}
	case *frame.Defence:
		w.overhearDefence(p, f)
	case *frame.Statements:
		w.processes[f.Parcel.Seal.Process] = p
		w.overhearEntries(f.Entries)
		for i, b := range f.Parcel.Statements {
			if said, err := closing.ParseStatement(b); err == nil && !p.isRogue() {
				w.overhearStatement(p, said, f.Parcel.Authenticator(i))
			}
		}
	case *frame.Requests:
		w.overhearSteps(f)
		w.overhearReads(f)
	case *frame.Answers:
		w.overhearAnswers(p, f)
	case *frame.Supply:
		w.overhearEntries(f.Entries)
		w.reach(supplying, p.machine, f.Shard)
	case *frame.Replies:
		for _, r := range f.Replies {
			w.overhearReceipt(p, r.Vouches)
		}
	case *frame.Claims:
		w.overhearClaims(p, f)
	case *frame.Finals:
		for _, v := range f.Vouches {
			w.overhearReceipt(p, v)
		}
	}
}

func (w *world) overhearEntries(entries []*reference.Entry) {
	for _, e := range entries {
		if int(e.Shard) < len(w.ledgers) { // a rogue may have garbled it
			w.ledgers[e.Shard].entries[e.Point()] = e
		}
	}
}

// overhearReceipt takes the leader's vouch, whose nonce is shown nowhere else.
func (w *world) overhearReceipt(p *process, v *epoch.Vouches) {
	if !p.isRogue() {
		w.ledgers[v[0].Shard].vouch(&v[0])
		w.reach(answering, p.machine, v[0].Shard)
	}
}

func (w *world) overhearStatement(p *process, said epoch.Statement, by chain.Authenticator) {
	switch s := said.(type) {
	case *epoch.Vouch:
		v, l := &epoch.SignedVouch{Vouch: *s, By: by}, w.ledgers[s.Shard]
		l.vouch(v)
		if w.accuseVouch(v); s.Point.Index == l.present.Base.Index+1 {
			w.reach(opening, p.machine, s.Shard)
		}
	case *epoch.Successor:
		w.accuseSuccessor(s, by)
		w.ledgers[s.Next.Shard].signed(p, &s.Next)
		w.reach(signing, p.machine, s.Next.Shard)
	case *closing.Consent:
		w.reach(consenting, p.machine, s.Shard)
	case *closing.Report:
		if s.Is(closing.Stopped) {
			w.reach(stopping, p.machine, s.Shard)
		}
	}
}

// Find implements proving.Entries.
func (l *ledger) Find(p reference.Point) *reference.Entry { return l.entries[p] }

func (l *ledger) end() reference.Point { return l.line[len(l.line)-1] }

// leadsTo reports whether one ledger is a prefix of another.
func (l *ledger) leadsTo(a, b reference.Point) bool {
	for b.Index > a.Index && l.entries[b] != nil {
		b = l.entries[b].Before()
	}
	return a == b
}

// lastSynced returns the end of a ledger without its last reads, which leave no trace.
func (l *ledger) lastSynced(p reference.Point) reference.Point {
	for l.entries[p] != nil && !l.entries[p].NeedsSync() {
		p = l.entries[p].Before()
	}
	return p
}

// vouch takes an entry for final as soon as anyone could make its receipt. A rogue could add its own vouch at any time.
func (l *ledger) vouch(v *epoch.SignedVouch) {
	e, c := l.epochs[v.Epoch], claim{v.Epoch, v.Point}
	if e == nil || e.Era != l.present.Era || !v.Counts() {
		return
	}
	seats := l.vouched[c]
	for seat, p := range e.Seats {
		seats[seat] = seats[seat] || p == v.By.Seal.Process || p.Server == l.w.storm.rogue
	}
	if l.vouched[c] = seats; slices.Contains(seats[:], false) {
		return
	}
	l.settle(e, v.Point)
}

// settle takes an entry of an epoch for final.
func (l *ledger) settle(e *epoch.Epoch, entry reference.Point) {
	switch p := l.lastSynced(entry); {
	case p.Index <= l.end().Index && l.line[p.Index] == p:
	case e == l.present && l.leadsTo(l.end(), p):
		if l.extend(p); p != entry { // a read has overtaken the entry before it
			l.checkCopies(p)
		}
	default:
		l.w.breach(final, "shard %d: entry %d has a receipt in epoch %d, and is not in the ledger of epoch %d", l.shard, p.Index, e.Number, l.present.Number)
	}
}

func (l *ledger) extend(to reference.Point) {
	known := len(l.line)
	for p := to; p.Index >= uint64(known); p = l.entries[p].Before() {
		l.line = append(l.line, p)
	}
	slices.Reverse(l.line[known:])
	l.movedAt = l.w.now
}

// signed checks a successor that one member has signed. The other closer could always be a rogue, so one sound member must be enough.
func (l *ledger) signed(by *process, next *epoch.Epoch) {
	if next.Number == l.present.Number+1 && !l.w.mayBeDeceived(by, l.present) && !l.isOrdered(next) && !l.leadsTo(l.end(), next.Base) {
		l.w.breach(final, "shard %d: %v signs epoch %d with the base %d, which lacks the final entry %d", l.shard, by, next.Number, next.Base.Index, l.end().Index)
	}
}

// isOrdered reports whether the firms have named the base of the next epoch themselves.
func (l *ledger) isOrdered(next *epoch.Epoch) bool {
	r := l.w.charter.Recovery(l.shard, next.Era)
	return r != nil && r.Survivor == 0 && r.Epoch == l.present.Number && next.Base == reference.Point{Index: r.BaseIndex, Hash: r.BaseHash}
}

func (l *ledger) certified(e *epoch.Epoch) {
	w := l.w
	if known := l.epochs[e.Number]; known != nil && *known != *e {
		w.breach(final, "shard %d has two epochs numbered %d", l.shard, e.Number)
	}
	if e.Number <= l.present.Number {
		return
	}
	if w.note("epochs", l.shard, e.Number, e.Seats, "base", e.Base.Index); e.Era != l.present.Era {
		w.note("eras")
	}
	if l.isOrdered(e) {
		l.hasLost = l.hasLost || e.Base.Index < l.end().Index
		w.hasLostEntries = w.hasLostEntries || l.hasLost
		l.line = l.line[:min(e.Base.Index, l.end().Index)+1]
	}
	if !l.leadsTo(l.end(), e.Base) {
		w.breach(final, "shard %d: the base %d of epoch %d lacks the final entry %d", l.shard, e.Base.Index, e.Number, l.end().Index)
		return
	}
	l.extend(e.Base)
	l.present = new(*e)
	l.epochs[e.Number] = l.present
	w.reach(certifying, w.machines[e.Leader()], l.shard)
}

// hasUndone reports whether a later `recover` has left out an entry of an epoch.
func (l *ledger) hasUndone(c claim) bool {
	for number, e := range l.epochs {
		if number > c.epoch && e.Era != l.epochs[c.epoch].Era && e.Base.Index < l.lastSynced(c.point).Index {
			return true
		}
	}
	return false
}
