package replica

import (
	"cmp"

	"quayside.example/ledgerwatch/wire"
)

// What a replica has committed only grows. Raft sees to that for appends, but a snapshot does not show which log it
// comes from. The running hash does, and this file has what a server needs to follow that back. A replica that has lost
// its disk has no commit to follow it to, so its join grants name their issuers' instead.

// A Stride is the committed log from one root to the next: the running hash at the first, and then the digest of each
// entry. It hashes to the point at the second, so whoever knows that point can take the stride from anybody.
type Stride []byte

const hashSize = len(wire.Hash{})

// StrideSize is the length of every Stride.
const StrideSize = (1 + RootEvery) * hashSize

// strideTo returns the stride that ends at the index of a root. The log reaches back to the root before.
func (l *raftLog) strideTo(end uint64) Stride {
	first := l.pointAt(end - RootEvery).Hash
	s := append(make(Stride, 0, StrideSize), first[:]...)
	for index := end - RootEvery + 1; index <= end; index++ {
		e := l.at(index)
		digest := (&LogEntry{Term: e.term, Write: e.data}).digest()
		s = append(s, digest[:]...)
	}
	return s
}

// follow returns the point so many entries into a stride that starts at an index.
func (s Stride) follow(start, entries uint64) Point {
	p := Point{start, wire.Hash(s)}
	for i := range int(entries) {
		p = p.after(wire.Hash(s[(1+i)*hashSize:]))
	}
	return p
}

// Before returns the point from which a stride leads to p, if it does.
func (p Point) Before(s Stride) (before Point, ok bool) {
	if len(s) != StrideSize || p.Index < RootEvery || s.follow(p.Index-RootEvery, RootEvery) != p {
		return p, false
	}
	return s.follow(p.Index-RootEvery, 0), true
}

// Root returns the index of the last root at or before p.
func (p Point) Root() uint64 { return p.Index - p.Index%RootEvery }

// On reports whether the stride that starts at p's root passes through p.
func (p Point) On(s Stride) bool {
	return len(s) == StrideSize && s.follow(p.Root(), p.Index-p.Root()) == p
}

// An Anchor is what a join grant says that its issuer has committed. Until the newcomer
// has committed that too, its server takes no log that misses it.
type Anchor struct {
	Point
	Term uint64
	// Needs is one more than the lowest root from which the issuer may come to need strides, or 0 if there is none.
	Needs uint64
}

func (a *Anchor) append(b []byte) []byte {
	return append(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, a.Needs), a.Term), a.Index), a.Hash[:]...)
}

func (a *Anchor) read(r *wire.Reader) {
	a.Needs, a.Term, a.Index, a.Hash = r.UintBelow(maxNumber), r.UintBelow(maxNumber), r.UintBelow(maxNumber), r.Hash()
}

// OwnAnchor returns the anchor that this replica's grants name.
func (r *Replica) OwnAnchor() (a Anchor) {
	if r.commit > 0 {
		return Anchor{r.Committed(), r.log.termAt(r.commit), r.rootIndex + 1}
	}
	for _, seat := range r.others() {
		if p := &r.peers[seat]; p.anchor.Needs != 0 && !p.condemned {
			a.Needs = min(cmp.Or(a.Needs, p.anchor.Needs), p.anchor.Needs)
		}
	}
	if joinedNewShard := a.Needs == 0 && r.membership >= joined && !r.AwaitsEnactment(); joinedNewShard {
		a.Needs = 1
	}
	return a
}

// AwaitsEnactment reports whether the shard's last waiver is later than all that is committed here.
func (r *Replica) AwaitsEnactment() bool { return r.orders.version < r.edition.Roster.Waiver() }

// cutTailFor drops the uncommitted entries of a log that has gone past an anchor another way. Its disk may have gone back
// from a log that had the anchor, and a confirmed write with it. The tail would then win an election against that write.
// So would one that a rogue has logged on a side branch, and shows once a waiver lets it start from any disk.
// A tail from under a later waiver than the anchor stays, as the shard has gone on without that.
func (r *Replica) cutTailFor(a Anchor) {
	if r.WouldCutTailFor(a) {
		r.giveUp(r.commit)
		r.log.cutFrom(r.commit + 1)
	}
}

// WouldCutTailFor reports whether a join grant that names an anchor would have this replica drop its uncommitted entries.
func (r *Replica) WouldCutTailFor(a Anchor) bool {
	wentPast := !r.log.holds(a.Point) && !r.log.last().behind(logPoint{a.Term, a.Index})
	underLaterWaiver := r.log.last().term>>32 > a.Term>>32
	return wentPast && !underLaterWaiver && r.committedLessThan(a)
}

func (r *Replica) committedLessThan(a Anchor) bool {
	return r.commit < a.Index && r.log.point(r.commit).behind(logPoint{a.Term, a.Index})
}

// Rivals reports whether this log is not seen to have another's commit, and has committed too much to be bound by that anchor. It could then
// be elected over the other, or follow a leader that is. A move or a waiver between the two settles it otherwise.
// It goes by the newest charter, so it is for the server's decisions alone.
func (r *Replica) Rivals(other *Replica) bool {
	a := other.OwnAnchor()
	unsettled := r.log.last().term>>32 == a.Term>>32 && r.LastRoster() <= other.LastRoster()
	return a.Index > 0 && unsettled && !r.log.holds(a.Point) && !r.committedLessThan(a)
}

// keepAnchor takes a grant's anchor, unless this log has gone past it another way, by more than a tail that it has cut. That is a fork, and an election settles it.
func (r *Replica) keepAnchor(seat Seat, a Anchor) {
	reachable := r.log.holds(a.Point) || r.log.last().behind(logPoint{a.Term, a.Index})
	if kept := &r.peers[seat].anchor; reachable && (a.Index >= kept.Index || r.predatesWaiver(*kept) && !r.predatesWaiver(a)) {
		*kept = a
	}
}

// predatesWaiver reports whether an anchor is from before the last waiver. It then binds only until its issuer gives that log up.
func (r *Replica) predatesWaiver(a Anchor) bool { return a.Term < firstTerm(r.edition.Roster) }

// Anchor returns what a seat's grants have named.
func (r *Replica) Anchor(seat Seat) Anchor { return r.peers[seat].anchor }

// Misses reports whether a log that has an entry of a term at a point cannot be one that passes through the anchor.
func (a Anchor) Misses(p Point, term uint64) bool {
	return p.Index == a.Index && p != a.Point || p.Index < a.Index && term > a.Term
}

// WouldMiss reports whether an append or an offer that continues this log would give it one that misses an anchor.
func (r *Replica) WouldMiss(a Anchor, m *Message) bool {
	p := m.point()
	if p.Index >= a.Index {
		return r.log.holds(p) && r.log.differs(a.Point)
	}
	for _, e := range m.Entries {
		if p = p.next(e); a.Misses(p, e.Term) {
			return true
		}
	}
	return false
}
