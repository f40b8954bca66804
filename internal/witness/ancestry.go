package witness

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/frame"
)

// A stream that continues another starts from a checkpoint of that other, and a
// rogue could restart from one that it made up: everything after would replay
// cleanly. So a stream is founded only once its ancestors are audited up to each
// handover. Until then this witness confirms none of its receipts, releases none
// of it that could still be founded, and has its own replica give it no votes.

const maxAncestors = 1 << 10

// Founded reports whether this witness knows where a stream's state came from.
func (w *Witness) Founded(stream chain.Stream) bool {
	t := w.byName[stream]
	return t != nil && t.confirmed.position > 0 && t.founded()
}

func (t *track) founded() bool {
	parent, _ := t.doubtfulAncestor()
	if parent == nil {
		t.parent = nil
	}
	return parent == nil
}

// doubtfulAncestor returns the nearest ancestor that is not audited up to its
// handover, and that handover.
func (t *track) doubtfulAncestor() (*track, *chain.Authenticator) {
	for u, depth := t, 0; u.parent != nil; depth++ {
		parent := t.w.track(u.parent.Stream)
		if parent == nil {
			return u, u.parent // the server is exposed
		}
		if depth == maxAncestors || !parent.vouches(u.parent) {
			return parent, u.parent
		}
		u = parent
	}
	return nil, nil
}

// vouches reports whether a handover is on the audited chain, and sees to it that
// it is compared if it still can be.
func (t *track) vouches(handover *chain.Authenticator) bool {
	position, hash := handover.Position, handover.Hash()
	if t.lost && position > t.kept {
		p, ok := t.printAt(position)
		return ok && p == frame.PrintOf(hash)
	}
	if !slices.Contains(t.handedOver, hash) && t.expect(claimOf(handover, nil, t.w.World.Now())) {
		t.handedOver = append(t.handedOver, hash)
	}
	if mine, inMemory := t.hashAt(position); inMemory {
		return mine == hash && position <= t.confirmed.position
	}
	return slices.Contains(t.handedOver, hash) && position > max(t.floor, t.released) && position <= t.confirmed.position && len(t.old) == 0
}

// lostAncestor returns the ancestor whose server admits losing it before the
// handover, if there is one, and that handover.
func (t *track) lostAncestor() (*track, claim) {
	if parent, handover := t.doubtfulAncestor(); parent != nil && parent.lost && handover.Position > parent.kept {
		return parent, claimOf(handover, nil, t.w.World.Now())
	}
	return nil, claim{}
}

// foundByAgreement founds a stream that continues from a position so old that it
// was released, as after a return to an old backup. Nothing is left to compare
// that with; but once the replica has caught up, it can be seen to hold nothing
// that this server's own does not.
func (t *track) foundByAgreement() {
	if t.parent == nil || t.shard == nil || t.replica == nil || t.head.Position != t.confirmed.position {
		return
	}
	if t.beyondComparison() && t.replica.Within(t.w.Own(t.stream.Shard)) {
		t.parent = nil
	}
}

// beyondComparison reports whether the handover in doubt is at a released position.
func (t *track) beyondComparison() bool {
	parent, handover := t.doubtfulAncestor()
	return parent != nil && handover.Position <= max(parent.floor, parent.released)
}
