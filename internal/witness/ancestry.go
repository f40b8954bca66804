package witness

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/wire"
)

// A stream that continues another starts from a checkpoint of that other, and a
// rogue could restart from one that it made up: everything after would replay
// cleanly. So a stream is founded only once its ancestors are audited up to each
// handover. Until then this witness confirms none of its receipts, releases none
// of it that could still be founded, and has its own replica give it no votes.
//
// A release names no hash, and is given in the end even for what was never founded. So
// a checkpoint to which the audit skips, past released history, is in doubt just the same.

const maxAncestors = 1 << 10

// ancestry is how a track is tied to those before and after it.
type ancestry struct {
	opened uint64 // the position of the opening, if that came in full form
	// predates says that the stream, or one that continues it, was the first of its
	// seat that this run of the witness heard from.
	predates bool
	// forgotten is how far this witness released the stream with a disk that it has since lost.
	forgotten uint64
	// servedAt is when the stream was first seen to serve clients while in doubt.
	servedAt time.Duration
	// parent is the position that the stream continues from, while that is in doubt. One
	// in the stream itself is where the audit skipped to, and has no hash or signature.
	parent *chain.Authenticator
	// If the stream was founded by agreement, all up to agreedAt still rests on doubted.
	doubted  *chain.Authenticator
	agreedAt uint64
	// handovers holds what became of those from this stream. A server that goes back
	// to old disks continues one stream several times.
	handovers map[wire.Hash]handoverState
}

type handoverState byte

const (
	handoverPending handoverState = 1 + iota
	handoverMet
	handoverLost
)

// met notes that a claim, and so all that rides on it, is on the audited chain.
func (t *track) met(c claim) {
	if c.handover {
		t.handovers[c.hash] = handoverMet
	}
	for _, rider := range c.riders {
		t.met(rider)
	}
}

// Founded reports whether this witness knows where a stream's state came from.
func (w *Witness) Founded(stream chain.Stream) bool {
	t := w.byName[stream]
	return !chain.Accountable || t != nil && t.confirmed.position > 0 && t.founded()
}

// Liable reports whether a stream that is not founded rests on an admitted loss, so
// that a challenge will stand for any successful reply that it gives meanwhile.
func (w *Witness) Liable(stream chain.Stream) bool {
	t := w.byName[stream]
	if t == nil {
		return false
	}
	ancestor, _ := t.lostAncestor(chain.MaxPosition)
	return ancestor != nil
}

// NeedsAgreement reports whether no further audit of its ancestors can found a stream,
// and it is not about to be taken on trust either.
func (w *Witness) NeedsAgreement(stream chain.Stream) bool {
	t := w.byName[stream]
	return t != nil && t.beyondComparison() && (t.alone || !t.wantsOpinion() || w.Reachable(t.third()))
}

func (t *track) founded() bool {
	parent, _ := t.doubtAt(chain.MaxPosition)
	if parent == nil {
		t.parent, t.servedAt = nil, 0
	}
	return parent == nil
}

// doubtAt returns the nearest ancestor of the state at a position that is not audited up
// to its handover, and that handover.
func (t *track) doubtAt(position uint64) (*track, *chain.Authenticator) {
	inherited := false // u is continued by a stream that predates this witness
	for u, handover, depth := t, t.restsOn(position), 0; handover != nil; depth++ {
		if handover.Stream == u.stream {
			if predates := inherited || u.predates && handover.Position <= u.firstHeard; !predates || !t.alone || !u.lostPast(handover.Position) {
				return u, handover
			}
			if handover == u.parent {
				u.parent = nil
			}
			break
		}
		parent := t.w.track(handover.Stream)
		if parent == nil {
			return u, handover // the server is exposed, or out of room
		}
		parent.seenAt, parent.studied = t.w.World.Now(), parent.studied || u.studied
		if parent.predates = parent.predates || u.predates; depth == maxAncestors || !parent.leadsTo(handover, u.predates && t.alone) {
			return parent, handover
		}
		u, inherited, handover = parent, u.predates, parent.restsOn(handover.Position)
	}
	return nil, nil
}

// lostPast reports whether this witness has cause to lack the stream up to a position: it
// began with no records, or it has forgotten its own release. It may need a snapshot before
// it can agree with anything. So if the third has no opinion, it takes the server's word for
// where its audit begins, until its own replica has caught up.
func (t *track) lostPast(position uint64) bool {
	return t.shard != nil && !t.shard.level && (t.shard.blank || position <= t.forgotten)
}

// cannotCompare reports whether a position is released, and this witness never audited it.
// A successor that has, as a learner or in an earlier seat, is no better off once that is out of memory.
func (t *track) cannotCompare(position uint64) bool {
	if t.confirmed.position < position {
		return position <= t.horizon
	}
	_, known := t.printAt(position)
	return t.shard.blank && !known && position <= t.releasedTo()
}

// noteReleases takes in two that answer a challenge.
func (t *track) noteReleases(releases []evidence.Release) {
	for _, release := range releases {
		if release.Member == t.w.Signer.Member && release.Position > t.released {
			t.forgotten = max(t.forgotten, release.Position)
		}
	}
}

// noteSkip puts the stream in doubt if nothing but releases leads to a segment.
func (t *track) noteSkip(s *evidence.Segment) {
	if first := s.First(); first > t.confirmed.position+1 || first > t.confirmed.position && s.Prev != t.confirmed.hash {
		t.parent = &chain.Authenticator{Stream: t.stream, Position: first}
		t.founded()
	}
}

// restsOn returns the handover in doubt on which the state at a position rests, or nil.
// Agreement says nothing of what came before it, which may have been discarded.
func (t *track) restsOn(position uint64) *chain.Authenticator {
	if position < t.agreedAt {
		return t.doubted
	}
	return t.parent
}

// leadsTo reports whether a handover is on the audited chain, and sees to it that
// it is compared if it still can be.
func (t *track) leadsTo(handover *chain.Authenticator, trusting bool) bool {
	c := claimOf(handover, nil, t.w.World.Now())
	if c.handover = true; t.handovers == nil {
		t.handovers = map[wire.Hash]handoverState{}
	}
	switch state := t.handovers[c.hash]; {
	case state == handoverMet:
	case trusting && t.lostPast(c.position) && (t.cannotCompare(c.position) || t.shootsOff(c.hash)), t.shootsOff(c.hash) && t.onlySource():
		return true
	case state == handoverPending:
	case t.lost && c.position > t.kept:
		if p, ok := t.printAt(c.position); ok && p == frame.PrintOf(c.hash) {
			return true
		}
		t.handovers[c.hash] = handoverLost
	case state == 0 || c.position > t.confirmed.position || t.replayed(&c): // or lost, and then regained
		if t.handovers[c.hash] = handoverPending; !t.expect(c) {
			delete(t.handovers, c.hash)
		}
	}
	return t.handovers[c.hash] == handoverMet
}

// lostAncestor returns the ancestor that the stream's entry at a position rests on,
// if its server has admitted losing it, and the handover from it.
func (t *track) lostAncestor(position uint64) (*track, claim) {
	parent, handover := t.doubtAt(position - 1)
	if parent == nil || parent.handovers[handover.Hash()] != handoverLost || handover.Position <= parent.releasedTo() {
		return nil, claim{}
	}
	return parent, claimOf(handover, nil, t.w.World.Now())
}

// foundedAt is founded for one of the stream's entries. One from before an agreement
// passes only once nothing more can be asked about it, and a client is told so (see unvouched).
func (t *track) foundedAt(position uint64) bool {
	return t.founded() && (position > t.agreedAt || t.pastAsking(position))
}

// pastAsking reports whether all that is in doubt about an entry is released.
func (t *track) pastAsking(position uint64) bool {
	parent, handover := t.doubtAt(position - 1)
	return parent == nil || handover.Position <= parent.releasedTo()
}

// foundByAgreement founds a stream whose handover can no longer be compared with
// anything, as after a return to an old backup. Once the replica has caught up, it
// can be seen to hold nothing that this server's own does not.
func (t *track) foundByAgreement() {
	if t.parent != nil {
		t.foundByTestimony()
		t.foundByOpinion()
	}
	if t.parent == nil || t.shard == nil || !t.certain() {
		return
	}
	if t.beyondComparison() && t.replica.Within(t.w.Own(t.stream.Shard)) {
		t.agree(t.head.Position)
	}
}

// agree founds the stream from a position on.
func (t *track) agree(position uint64) {
	t.parent, t.doubted, t.agreedAt, t.servedAt = nil, t.parent, position, 0
}

// confirmable reports whether a reply that is on the audited chain needs nothing more. A
// stream that has ended in doubt can never agree, so that is not waited for.
func (t *track) confirmable(position uint64) bool {
	return t.foundedAt(position) || !t.current() && t.pastAsking(position)
}

// unvouched returns up to where the replies from a position on may be of invented records,
// for all that this witness knows, or 0. Agreement cannot tell, as they may be gone by then.
func (t *track) unvouched(from uint64) uint64 {
	if !t.founded() {
		return chain.MaxPosition
	} else if parent, _ := t.doubtAt(from - 1); parent != nil {
		return t.agreedAt
	}
	return 0
}

// beyondComparison reports whether the handover in doubt is released or lost.
func (t *track) beyondComparison() bool {
	parent, handover := t.doubtAt(chain.MaxPosition)
	return parent != nil && (handover.Position <= parent.releasedTo() || parent.handovers[handover.Hash()] == handoverLost)
}
