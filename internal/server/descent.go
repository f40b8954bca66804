package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// What a replica has committed only grows. Before it installs a snapshot, it follows the log's running hash back
// from the offer, a stride at a time, and must find its own commit on the way. So must it the anchors that its
// join grants named, which stand in for a commit that was lost with a disk.
//
// The strides that it has followed are then its own, for a peer that is further behind. It drops them once both
// peers have passed them, and have attested that (attesting.go).

// A descent is the walk back from an offer. Its strides are on the disk, so it outlasts a restart, and takes no memory.
type descent struct {
	walked
	// earlier is the walk from an earlier offer, until this one meets it.
	earlier      walked
	askAt        time.Duration
	asks         int  // in a row that have brought nothing
	exhausted    bool // the leader has answered, and has no more
	strayed      bool // as last traced
	versions     versionWalk
	prints       printWalk
	attestations []frame.Attestation // that the leader has shown instead
}

// walked says that the stored strides lead from one point back to another.
type walked struct{ top, at replica.Point }

// A lineage is what a walk has shown of an offer.
type lineage byte

const (
	untraced lineage = iota
	descends
	diverges // from what is committed here
	strays   // from an anchor
)

// turnTo starts the walk from an offer, unless that is under way.
func (d *descent) turnTo(top replica.Point) {
	if d.top == top {
		return
	}
	if d.earlier == (walked{}) {
		d.earlier = d.walked
	}
	d.walked, d.askAt, d.exhausted = walked{top, top}, 0, false
	d.meetEarlier()
}

// stepBack follows a stride, if it is the next.
func (d *descent) stepBack(stride replica.Stride) (ok bool) {
	if d.at, ok = d.at.Before(stride); ok {
		d.askAt, d.asks, d.exhausted = 0, 0, false
		d.meetEarlier()
	}
	return ok
}

// meetEarlier ends the earlier walk once this one is level with it, since this one's strides now take the place of its own.
func (d *descent) meetEarlier() {
	if d.at.Index > d.earlier.top.Index {
		return
	}
	if d.at == d.earlier.top {
		d.at = d.earlier.at
	}
	d.earlier = walked{}
}

// anchors returns what the replica's grants have named beyond its own commit. A proof against a seat voids what that named.
func (s *shard) anchors() (list []replica.Anchor) {
	for i := range s.peers {
		if a := s.replica.Anchor(s.peers[i].seat); a.Index > s.replica.Committed().Index && !s.peers[i].server.exposed() {
			list = append(list, a)
		}
	}
	return list
}

// missesAnchor reports whether a message is of a log that lacks what a peer had committed when this replica joined.
func (s *shard) missesAnchor(m *replica.Message) bool {
	bringsLog := m.Type == replica.Append || m.Type == replica.Offer || m.Type == replica.Round
	return bringsLog && m.Term >= s.replica.Term() && slices.ContainsFunc(s.anchors(), func(a replica.Anchor) bool { return s.replica.WouldMiss(a, m) })
}

// walkGoal returns the root that the walk must reach. An empty replica may come to lead, and must then have the strides that its peers need.
func (s *shard) walkGoal() uint64 {
	if own := s.replica.Committed(); own.Index > 0 {
		return own.Root()
	}
	goal := s.descent.top.Index
	for i := range s.peers {
		peer := &s.peers[i]
		if peer.server.exposed() {
			continue
		}
		anchor := s.replica.Anchor(peer.seat)
		if anchor.Index == 0 && s.descent.exhausted {
			continue // a peer that names no commit can say that it needs strides which everybody has dropped
		}
		needs := anchor.Needs
		if theirs := s.presentReplay(peer); needs == 0 && theirs != nil && theirs.Committed().Index > 0 {
			needs = theirs.OwnAnchor().Needs // it has caught up with a waiver since its grant
		}
		if needs != 0 {
			goal = min(goal, needs-1)
		}
	}
	return goal
}

func (s *shard) stride(end uint64) replica.Stride {
	stride, err := s.state.Stride(end)
	if err != nil {
		s.n.fail(err)
	}
	return stride
}

// trace walks back from an offer by the strides that are here, and compares what it finds with what is committed just now.
func (s *shard) trace(offer *replica.Input) lineage {
	if !chain.Accountable {
		return descends
	}
	d, m, own := &s.descent, offer.Message, s.replica.Committed()
	d.turnTo(replica.Point{Index: m.Index, Hash: m.LogHash})
	goal := s.walkGoal()
	for steps := 0; d.at.Index > goal; steps++ {
		if steps < frame.MaxStrides && d.stepBack(s.stride(d.at.Index)) {
			continue
		}
		// After a restore the leader may never have had them. A waiver must be a way out even so.
		if d.exhausted && own.Index > 0 && s.excused(s.peerAt(offer.Seat), m.Term) {
			return diverges
		}
		return untraced
	}
	if own.Index > 0 && !s.walkPasses(own) {
		return diverges
	}
	for _, a := range s.anchors() {
		if a.Misses(d.top, m.LogTerm) || a.Index < d.top.Index && !s.walkPasses(a.Point) {
			return strays
		}
	}
	return descends
}

// walkPasses reports whether the walk has passed through a point that is before its top, and beyond this replica's root.
func (s *shard) walkPasses(p replica.Point) bool {
	return s.descent.at.Index <= p.Root() && p.On(s.stride(p.Root()+replica.RootEvery))
}

// offerDiverges reports whether the snapshot that a leader offers in its present term does not continue what is committed here.
func (s *shard) offerDiverges(v *replica.View, leader *peerReplica, theirs *replica.Replica) bool {
	return offersNow(v.Offer, leader, theirs) && s.trace(v.Offer) == diverges
}

// offersNow reports whether there is an offer, and a leader has made it in the term that its replay still leads.
func offersNow(offer *replica.Input, leader *peerReplica, theirs *replica.Replica) bool {
	fromLeader := offer != nil && offer.Seat == leader.seat
	return fromLeader && theirs != nil && theirs.Leader() == leader.seat && theirs.Term() == offer.Message.Term
}

// askForStrides asks the leader and the other follower in turn.
func (s *shard) askForStrides(leader *peerReplica, now time.Duration) {
	d, peer := &s.descent, leader
	if now < d.askAt {
		return
	}
	if d.asks%2 == 1 && s.third(leader).server.usable() {
		peer = s.third(leader)
	}
	d.askAt, d.asks = now+askAgainAfter, d.asks+1
	s.n.send(peer.server.address(), &frame.StridesAsk{Shard: s.id, From: d.at.Index, To: max(s.walkGoal(), d.earlier.top.Index)})
}

func (n *Node) showStrides(to transport.Peer, ask *frame.StridesAsk) {
	s := n.byShard[ask.Shard]
	if s == nil || !s.heldBy(to.Member) || n.disputes.Shunned(to.Member) {
		return
	}
	attestations := s.heldAttestations()
	n.queueReading(reading{to, func(r storage.Reader) (frame.Frame, error) {
		strides, err := storage.Strides(r, ask.Shard, ask.From, ask.To, frame.MaxStrides)
		if len(strides) > 0 {
			attestations = nil
		}
		return &frame.Strides{Shard: ask.Shard, From: ask.From, Strides: strides, Attestations: attestations}, err
	}})
}

// fetchedStrides stores the strides that take the walk further. It goes no further than the goal, below which the rows are the replica's own.
func (n *Node) fetchedStrides(from charter.ID, f *frame.Strides) {
	s := n.byShard[f.Shard]
	if s == nil || !s.seated || s.peerOf(from) == nil || f.From != s.descent.at.Index {
		return
	}
	d, goal := &s.descent, s.walkGoal()
	for _, stride := range f.Strides {
		end := d.at.Index
		if end <= goal || !d.stepBack(stride) {
			break
		}
		s.state.PutStride(end, stride)
		n.wrote = true
	}
	if d.at.Index == f.From && s.peerOf(from).seat == s.replica.Leader() {
		d.exhausted, d.attestations = true, f.Attestations
	}
	s.fetchSnapshot(n.Host.Now())
}

// stridesNeededAbove returns the lowest root from which a peer may come to ask for strides. One that is empty may need any.
func (s *shard) stridesNeededAbove() uint64 {
	root := s.replica.Committed().Root()
	for i := range s.peers {
		peer := &s.peers[i]
		if s.presentReplay(peer) == nil {
			return 0
		}
		root = min(root, s.n.witness.SignedCommit(peer.server.id, s.id).Root()) // its feed alone binds it to nothing
	}
	attested := min(s.attestedBy(&s.peers[0]), s.attestedBy(&s.peers[1]))
	return min(root, max(attested, root-min(root, maxUnattested)))
}

// dropStrides deletes the strides that nobody needs, nor did when it last looked. A grant that names an earlier root may be on its way.
func (s *shard) dropStrides() {
	passed := uint64(0)
	if s.seated {
		passed = s.stridesNeededAbove()
	}
	if to := min(passed, s.stridesPassed); to > s.stridesDroppedTo {
		s.state.DropStrides(to)
		s.stridesDroppedTo = to
	}
	s.stridesPassed = passed
}
