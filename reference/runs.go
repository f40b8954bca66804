package reference

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A committed add waits while one with a lower revision may still come, which is for long if that one's decider has stopped.
// From the fifth rules on, neighbouring adds between which no other can come any more are joined in a run. That has one hold, with their sum,
// and one lock: that of its first transaction, which stays unfinished until the whole run is applied. The others are finished.
// So an account takes adds all through the outage, and neither its item nor the shard's list of unfinished transactions grows.

// A run numbers the items of the adds that follow a hold's own. The zero run has none.
type run struct {
	next, end uint64 // next is 0 until the hold's own add is applied
	number    int    // from then on, that of the key among its transaction's
}

// runKey returns the key of a waiting add, by the proposal of its run's first and its place there.
func runKey(item wire.Hash, proposal, place uint64) wire.Hash {
	var buf [56]byte
	b := wire.AppendUint(append(buf[:0], item[:]...), proposal)
	if place > 0 {
		b = wire.AppendUint(b, place)
	}
	return kindWaiting.mark(wire.Sum(b))
}

// hasRoom reports whether another transaction may share a key's lock.
func (m *Machine) hasRoom(k *stake) bool {
	if k.account == nil || m.terms.Rules() < charter.FifthRules {
		return k.state.holders < MaxHolders
	}
	undecided, waiting := int(k.state.holders), uint64(0)
	for i := range k.account.holds {
		if h := &k.account.holds[i]; h.isDecided {
			undecided, waiting = undecided-1, waiting+max(h.end-h.next, 1)
		}
	}
	return undecided < MaxHolders && waiting < MaxWaiting
}

// joinRuns joins each committed add to the one before, if all undecided ones that might have come between them are past their deadlines by then.
func (m *Machine) joinRuns(o *Outcome, k *stake) {
	a := k.account
	if a == nil || m.terms.Rules() < charter.FifthRules {
		return
	}
	if len(a.holds) <= maxDrained && len(a.holds) > 0 && a.holds[0].isDecided && a.holds[0].end == 0 { // they are about to be applied
		return
	}
	var latest uint64 // the highest revision that the undecided ones so far may get
	for i := 0; i+1 < len(a.holds) && latest < uint64(m.header.clock) && m.mayDrain(o); i++ {
		switch h, next := &a.holds[i], a.holds[i+1]; {
		case !h.isDecided:
			if u, found := m.books.find(h.proposal); found {
				latest = max(latest, uint64(m.books.unfinished[u].Deadline))
			}
		case h.at > latest && next.isDecided && next.end == 0:
			m.join(o, k, h, next)
			a.holds = slices.Delete(a.holds, i+1, i+2)
			i--
		}
	}
}

func (m *Machine) join(o *Outcome, k *stake, h *hold, next hold) {
	v, number := m.takeWaiting(k, next)
	h.end = max(h.end, 1)
	var buf [512]byte
	m.state.setLong(runKey(k.item, h.proposal, h.end), v.appendPart(wire.AppendUint(buf[:0], v.Revision)))
	h.end, h.low, h.high = h.end+1, h.low+next.low, h.high+next.high
	m.unlock(o, k, next.proposal, number)
	o.drained++
}

// takeWaiting removes the item of a hold's next add, and returns its version, with the number of the key for the hold's lock.
func (m *Machine) takeWaiting(k *stake, h hold) (v Version, number int) {
	key := runKey(k.item, h.proposal, h.next)
	r := wire.NewReader(m.state.getLong(key))
	if v.Revision, number = h.at, noNumber; h.next > 0 {
		v.Revision, number = r.UintBelow(EndOfTime), h.number
	}
	v.readPart(r)
	if m.SettlesKeysApart() && len(r.Rest()) > 0 {
		number = int(r.UintBelow(MaxTxnKeys))
	}
	m.state.fail(r.Done())
	m.state.setLong(key, nil)
	return v, number
}

// rest returns the hold of a run whose first add has been applied.
func (m *Machine) rest(k *stake, h hold, applied int64, number int) hold {
	h.next, h.number, h.low, h.high = h.next+1, number, h.low-applied, h.high-applied
	h.at = wire.NewReader(m.state.getLong(runKey(k.item, h.proposal, h.next))).Uint()
	return h
}
