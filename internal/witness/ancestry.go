package witness

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/wire"
)

// A stream that continues another starts from a checkpoint of that other, and a
// rogue could restart from one that it made up: everything after would replay
// cleanly. So a stream is founded only once its ancestors are audited up to each
// handover. Until then this witness confirms none of its receipts, releases none
// of it that could still be founded, and has its own replica give it no votes.

const maxAncestors = 1 << 10

// ancestry is how a track is tied to those before and after it.
type ancestry struct {
	opened uint64 // the position of the opening, if that came in full form
	// predates says that the stream, or one that continues it, was the first of its
	// seat that this run of the witness heard from.
	predates bool
	// servedAt is when a successful reply was shown while the stream was in doubt.
	servedAt time.Duration
	// parent is the position that the stream continues from, while that is in doubt.
	parent *chain.Authenticator
	// If that was lost and the stream was founded by agreement, its replies up to
	// agreedAt are still owed on doubted.
	doubted  *chain.Authenticator
	agreedAt uint64
	// inheritedAt is the handover from this stream to one that was then founded so.
	inheritedAt uint64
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

// NeedsAgreement reports whether no further audit of its ancestors can found a stream.
func (w *Witness) NeedsAgreement(stream chain.Stream) bool {
	t := w.byName[stream]
	return t != nil && t.beyondComparison()
}

func (t *track) founded() bool {
	parent, _ := t.doubtfulAncestor()
	if parent == nil {
		t.parent, t.servedAt = nil, 0
	}
	return parent == nil
}

// doubtfulAncestor returns the nearest ancestor that is not audited up to its
// handover, and that handover.
func (t *track) doubtfulAncestor() (*track, *chain.Authenticator) {
	for u, handover, depth := t, t.parent, 0; handover != nil; depth++ {
		parent := t.w.track(handover.Stream)
		if parent == nil {
			return u, handover // the server is exposed, or out of room
		}
		parent.seenAt = t.w.World.Now()
		if parent.predates = parent.predates || u.predates; depth == maxAncestors || !parent.leadsTo(handover, u.predates) {
			return parent, handover
		}
		u, handover = parent, parent.restsOn(handover.Position)
	}
	return nil, nil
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
func (t *track) leadsTo(handover *chain.Authenticator, predates bool) bool {
	c := claimOf(handover, nil, t.w.World.Now())
	if c.handover = true; t.handovers == nil {
		t.handovers = map[wire.Hash]handoverState{}
	}
	switch state := t.handovers[c.hash]; {
	case state == handoverMet:
	case predates && c.position <= t.horizon && t.confirmed.position < c.position:
		// This witness never knew the stream that far, as after losing its own disk. It
		// has the word of two others for where its own audit begins, here as anywhere.
		return true
	case state == handoverPending:
	case t.lost && c.position > t.kept:
		if p, ok := t.printAt(c.position); ok && p == frame.PrintOf(c.hash) {
			return true
		}
		t.handovers[c.hash] = handoverLost
	case state == 0 || c.position > t.confirmed.position: // or lost, and then regained
		if t.handovers[c.hash] = handoverPending; !t.expect(c) {
			delete(t.handovers, c.hash)
		}
	}
	return t.handovers[c.hash] == handoverMet
}

// lostAncestor returns the ancestor that the stream's entry at a position rests on,
// if its server has admitted losing it, and the handover from it.
func (t *track) lostAncestor(position uint64) (*track, claim) {
	parent, handover := t.doubtfulAncestor()
	if parent == nil && position <= t.agreedAt {
		parent, handover = t.w.track(t.doubted.Stream), t.doubted
	}
	if parent == nil || parent.handovers[handover.Hash()] != handoverLost || handover.Position <= parent.releasedTo() {
		return nil, claim{}
	}
	return parent, claimOf(handover, nil, t.w.World.Now())
}

// foundedAt is founded for one of the stream's entries.
func (t *track) foundedAt(position uint64) bool {
	if position > t.agreedAt {
		return t.founded()
	}
	ancestor, _ := t.lostAncestor(position)
	return ancestor == nil && t.founded()
}

// foundByAgreement founds a stream whose handover can no longer be compared with
// anything, as after a return to an old backup. Once the replica has caught up, it
// can be seen to hold nothing that this server's own does not.
func (t *track) foundByAgreement() {
	if t.parent != nil {
		t.foundByTestimony()
	}
	if t.parent == nil || t.shard == nil || !t.certain() {
		return
	}
	if t.beyondComparison() && t.replica.Within(t.w.Own(t.stream.Shard)) {
		t.agree(t.head.Position)
	}
}

// agree founds the stream from a position on. Ancestors that ended while in doubt can never
// agree for themselves, but they are one audited chain with it.
func (t *track) agree(position uint64) {
	_, t.doubted = t.doubtfulAncestor()
	for handover := t.parent; handover != t.doubted; {
		u := t.w.byName[handover.Stream]
		u.inheritedAt, handover = max(u.inheritedAt, handover.Position), u.restsOn(handover.Position)
	}
	t.parent, t.agreedAt, t.servedAt = nil, position, 0
}

// confirmable reports whether a reply that is on the audited chain needs nothing more. One
// of an ancestor counts as it would if its server had not restarted before agreeing.
func (t *track) confirmable(position uint64) bool {
	if position > t.inheritedAt {
		return t.foundedAt(position)
	}
	ancestor, _ := t.lostAncestor(position)
	return ancestor == nil
}

// beyondComparison reports whether the handover in doubt is released or lost.
func (t *track) beyondComparison() bool {
	parent, handover := t.doubtfulAncestor()
	return parent != nil && (handover.Position <= parent.releasedTo() || parent.handovers[handover.Hash()] == handoverLost)
}
