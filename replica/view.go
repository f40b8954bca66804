package replica

import (
	"sort"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A View is what a server may read of a replica to decide on local events.
type View struct {
	Term                          uint64
	Lead                          Seat // NoSeat if unknown
	Vote                          Seat // in this term, or NoSeat
	Quick                         Seat // the one follower that a leader asks for its rounds, or NoSeat for both
	Base, RootIndex, Commit, Last uint64
	Root                          wire.Hash
	Enacted                       uint64 // the amendment whose access rules the shard applies
	Outside                       bool   // it can take no part until it opens blank with a seat, or a waiver names it
	Waiting                       bool   // it has not joined
	Farewell                      Seat   // the peer whose join grant is enough alone, or NoSeat
	Lost                          bool   // it has lost data, and has not reached its floor since
	BelowFloor                    bool   // so it may not campaign
	CaughtUp                      bool   // it is at its floor, and has committed an entry of its leader's own term
	Transferring                  bool   // it leads, but takes no writes until enough ticks end the hand-over
	Owed                          uint64 // identifies the oldest unanswered requests; 0 if none
	Offer                         *Input // a snapshot that waits for Install, or nil
	Peers                         [charter.Seats]PeerView
}

// A PeerView is a replica's knowledge of another seat.
type PeerView struct {
	Granted       bool // the replica holds its join grant, but has not joined
	Lost          bool // that grant says that its issuer has lost data, unless the two have only given way
	Condemned     bool
	Match, Commit uint64 // while the replica leads
}

// View describes the replica.
func (r *Replica) View() View {
	v := View{
		Term: r.term, Lead: r.lead, Vote: r.vote, Quick: r.quick,
		Base: r.log.base.index, RootIndex: r.rootIndex, Commit: r.commit, Last: r.log.lastIndex(), Root: r.root, Enacted: r.orders.version,
		Outside: r.membership == outside, Waiting: r.membership != joined, Farewell: r.farewell, Lost: r.lost, BelowFloor: r.belowFloor(r.log.last()),
	}
	v.CaughtUp = !v.Waiting && !v.BelowFloor && r.lead != NoSeat && r.log.point(r.commit).term == r.term
	v.Transferring = r.transfer.underWay()
	if len(r.pending.batches) > 0 {
		v.Owed = r.pending.batches[0].position
	}
	v.Offer = r.Offered()
	for seat, p := range r.peers {
		lost := p.grant != nil && p.grant.Lost && !r.gaveWayWith(Seat(seat))
		v.Peers[seat] = PeerView{Granted: p.grant != nil, Lost: lost, Condemned: p.condemned, Match: p.match, Commit: p.commit}
	}
	return v
}

// Offered returns the snapshot that waits for Install, or nil.
func (r *Replica) Offered() *Input {
	if r.offer != nil && r.offer.Message.Term >= r.term && r.offer.Message.Index > r.commit {
		return r.offer
	}
	return nil
}

// Stream returns the stream that holds the last entry.
func (r *Replica) Stream() chain.StreamID { return r.stream }

// Line returns the line that ends in that stream.
func (r *Replica) Line() Line { return r.line }

// Hears returns the stream whose messages count for a seat.
func (r *Replica) Hears(seat Seat) chain.StreamID { return r.peers[seat].stream }

// Root returns the state root that the replica reads records at.
func (r *Replica) Root() wire.Hash { return r.root }

// Committed returns the point at the commit index.
func (r *Replica) Committed() Point { return r.log.pointAt(r.commit) }

// RootPoint returns the point at the last root.
func (r *Replica) RootPoint() Point { return r.log.pointAt(r.rootIndex) }

// End returns the point at which the log ends.
func (r *Replica) End() Point { return r.log.pointAt(r.log.lastIndex()) }

// EndsUnder returns the version of the waiver under which the log's last entry was made, or 0.
func (r *Replica) EndsUnder() uint64 { return r.log.last().term >> 32 }

// NewestVersion returns the shard's last version that is committed here.
func (r *Replica) NewestVersion() Link { return r.newestAt(r.commit) }

// ReachesFloorOf reports whether this log ends at or beyond another replica's floor, so that it could be elected to refill that.
func (r *Replica) ReachesFloorOf(other *Replica) bool { return !other.belowFloor(r.log.last()) }

// LoggedAt returns the point at an index from the log's base to its end, and the write there. Its Op is 0 if
// the entry is no write, or is the base.
func (r *Replica) LoggedAt(index uint64) (Point, Request) {
	if index == r.log.base.index {
		return r.log.pointAt(index), Request{}
	}
	return r.log.pointAt(index), r.log.at(index).write()
}

// Leader returns the seat that the replica follows, which is its own if it leads, or NoSeat.
func (r *Replica) Leader() Seat { return r.lead }

// Satisfies reports whether the replica's log reaches another one's floor, so that the other may vote for it.
func (r *Replica) Satisfies(voter *Replica) bool { return !voter.belowFloor(r.log.last()) }

// Holds reports whether the replica's log passes through a point.
func (r *Replica) Holds(p Point) bool { return r.log.holds(p) }

// LastCommittedOf returns the last committed point that is of a term, or of one before, if the log still shows it.
func (r *Replica) LastCommittedOf(term uint64) (Point, bool) {
	l := &r.log
	if l.base.term > term {
		return Point{}, false
	}
	if l.termAt(r.commit) <= term {
		return l.pointAt(r.commit), true
	}
	n := sort.Search(int(r.commit-l.base.index), func(i int) bool { return l.entries[i].term > term })
	return l.pointAt(l.base.index + uint64(n)), true
}

// HasCommitted reports whether the replica has committed a point, and still has the log to show it.
func (r *Replica) HasCommitted(p Point) bool {
	return p.Index == 0 || p.Index <= r.commit && r.log.holds(p)
}

// Contradicts reports whether the replica has committed an entry that a leader of its own term, or
// of a later one, is seen to lack. Raft rules that out, so it takes a fork or lost disks.
func (r *Replica) Contradicts(leader *Replica) bool {
	if !leader.leads() || leader.term < r.term {
		return false
	}
	// The leader is as its witness last replayed it, which may be before it sent this replica's newest entries.
	shared := min(r.commit, leader.log.lastIndex())
	if r.log.reaches(shared) && leader.log.differs(r.log.pointAt(shared)) {
		return true
	}
	// But a rogue can have led this replica in the very term in which it elected that leader.
	proven := r.peers[r.others()[0]].condemned || r.peers[r.others()[1]].condemned
	mayHaveTwoLeaders := proven && r.vote != leader.seat
	return r.commit > shared && (r.log.termAt(r.commit) < leader.term || mayHaveTwoLeaders)
}

// HandedOver returns the last term that a leader has told this replica to campaign for, or 0.
func (r *Replica) HandedOver() uint64 { return r.handedOver }

// Outside is [View.Outside].
func (r *Replica) Outside() bool { return r.membership == outside }

// Term returns the replica's term.
func (r *Replica) Term() uint64 { return r.term }

// Installed returns the position at which the replica last replaced its log within its line, as by a snapshot, or 0. To install is a local
// event, so a rogue can install one that does not continue what it had committed.
func (r *Replica) Installed() uint64 { return r.installed }
