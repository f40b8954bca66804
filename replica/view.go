package replica

import (
	"bytes"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A View is what a server may read of a replica to decide on prompts.
type View struct {
	Term                          uint64
	Lead                          Seat // NoSeat if unknown
	Quick                         Seat // the one follower that a leader asks for its rounds, or NoSeat for both
	Base, RootIndex, Commit, Last uint64
	Root                          wire.Hash
	Enacted                       uint64 // the amendment whose access rules the shard applies
	Waiting                       bool   // for a voucher
	BelowFloor                    bool   // so it may not campaign
	CaughtUp                      bool   // it is at its floor, and has committed an entry of its leader's own term
	Transferring                  bool   // it leads, but takes no writes until enough ticks end the hand-over
	Owed                          uint64 // identifies the oldest unanswered requests; 0 if none
	Offer                         *Input // a snapshot that waits for Install, or nil
	Peers                         [charter.Seats]PeerView
}

// A PeerView is a replica's knowledge of another seat.
type PeerView struct {
	Vouched, Barred, Condemned bool
	Match, Commit              uint64 // while the replica leads
}

// View describes the replica.
func (r *Replica) View() View {
	v := View{
		Term: r.term, Lead: r.lead, Quick: r.quick, Base: r.log.base.index, RootIndex: r.rootIndex, Commit: r.commit, Last: r.log.lastIndex(),
		Root: r.root, Enacted: r.table.version, Waiting: r.waiting(), BelowFloor: r.belowFloor(r.log.last()),
	}
	v.CaughtUp = !v.Waiting && !v.BelowFloor && r.lead != NoSeat && r.log.point(r.commit).term == r.term
	v.Transferring = r.leads() && r.node.BasicStatus().LeadTransferee != 0
	if len(r.reads) > 0 {
		v.Owed += r.reads[0].after
	}
	if len(r.writes) > 0 {
		v.Owed += r.writes[0].index
	}
	if r.awaitsInstall() {
		v.Offer = r.offer
	}
	for seat, p := range r.peers {
		v.Peers[seat] = PeerView{Vouched: p.vouched, Barred: p.barred, Condemned: p.condemned, Match: p.match, Commit: p.commit}
	}
	return v
}

func (r *Replica) awaitsInstall() bool {
	return r.offer != nil && r.offer.Message.Term >= r.term && r.offer.Message.Index > r.commit
}

// Reaches reports whether r's log is at or beyond a replica's floor, as that one's vote demands.
func (r *Replica) Reaches(voter *Replica) bool { return !voter.belowFloor(r.log.last()) }

// Incarnation returns the incarnation that wrote the last entry.
func (r *Replica) Incarnation() chain.Incarnation { return r.incarnation }

// Shuns reports whether the replica was prompted to shun a seat.
func (r *Replica) Shuns(seat Seat) bool { return r.peers[seat].shunned }

// Current returns the incarnation whose messages count for a seat.
func (r *Replica) Current(seat Seat) chain.Incarnation { return r.peers[seat].current }

// Displaced reports whether an incarnation of a seat has lately been replaced by another.
func (r *Replica) Displaced(seat Seat, incarnation chain.Incarnation) bool {
	return slices.Contains(r.peers[seat].displaced, incarnation)
}

// Within reports whether everything in r's state and log is in other's too, and it owes
// no reply that it read from an earlier root. Nor may it hold what an invented checkpoint
// could have put there for later: a reply, or a snapshot to install.
func (r *Replica) Within(other *Replica) bool {
	if r.awaitsInstall() || len(r.reads) > 0 && (r.reads[0].aged || r.reads[0].reply.Index < r.rootIndex) {
		return false
	}
	if r.rootIndex != other.rootIndex || r.root != other.root || !bytes.Equal(r.rootTable, other.rootTable) ||
		r.commit > other.commit || !other.log.holds(r.log.last()) {
		return false
	}
	for index := r.rootIndex + 1; index <= r.log.lastIndex(); index++ {
		if !sameEntry(r.log.at(index), other.log.at(index)) {
			return false
		}
	}
	return true
}

// WouldOffer reports whether an Offer is of the replica's own newest snapshot.
func (r *Replica) WouldOffer(m *Message) bool {
	return r.log.point(r.rootIndex) == logPoint{m.LogTerm, m.Index} && r.root == m.Root && bytes.Equal(r.rootTable, m.Table)
}

// Agrees reports whether two replicas have committed the same, if their logs or
// roots show that.
func (r *Replica) Agrees(other *Replica) (agrees, known bool) {
	for index := max(r.log.base.index, other.log.base.index) + 1; index <= min(r.commit, other.commit); index++ {
		if !sameEntry(r.log.at(index), other.log.at(index)) {
			return false, true
		}
	}
	return r.root == other.root && bytes.Equal(r.rootTable, other.rootTable), r.rootIndex == other.rootIndex
}

func sameEntry(a, b *logged) bool {
	return a.term == b.term && bytes.Equal(a.data, b.data)
}
