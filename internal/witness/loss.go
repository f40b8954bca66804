package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// A lost log is a fault and not guilt, but it must not be a way out. An admission
// excuses messages and refusals. A successful reply is excused only if a resident
// witness can reproduce it; until one does, a challenge for it stands.

const (
	maxExcused = 1 << 16
	maxForgone = 64
	// maxPleas is how many owed replies are pursued at once. Each takes two round
	// trips, a lost log may owe thousands, and one may never be borne out.
	maxPleas = 8
)

// loss is a track's knowledge of what its server no longer has.
type loss struct {
	lost bool
	kept uint64 // the server has nothing beyond this
	// firstHeard is the first position that the server sent to this run of the witness.
	firstHeard uint64

	// forgone holds the first lost authenticators, since two may still be a fork.
	forgone []claim
	owed    []owedReply
	excused map[uint64]frame.Print // the receipts that need no more checking
	offshoots
	tail
}

// An owedReply is a successful reply that rests on a lost position. That is the
// reply's own, or the handover by which its stream continued this one.
type owedReply struct {
	target  claim
	from    uint64 // where the next challenge for it starts
	receipt *evidence.Receipt
	at      time.Duration
	asked   bool // a challenge for it is open
}

func (t *track) admitLoss(kept uint64) {
	if !t.lost || kept < t.kept {
		t.lost, t.kept = true, kept
	}
	t.contradicted, t.refused, t.feed = t.contradicted || t.refused != 0, 0, nil
	t.excuse()
}

// regain notes that the server has the stream up to a position, whatever it once
// admitted: it may since have gone back to a later backup.
func (t *track) regain(position uint64) {
	if t.lost {
		t.kept = max(t.kept, position)
	}
}

// replayed reports whether a claim is on the chain in memory. One that was given up as lost
// can be, as the answer for an owed reply takes the audit on without it.
func (t *track) replayed(c *claim) bool {
	hash, ok := t.hashAt(c.position)
	return ok && hash == c.hash
}

// excuse stops waiting for the claims that the server can no longer answer for.
func (t *track) excuse() {
	t.contradicted = t.contradicted || findClaim(t.disputed, t.kept+1) < len(t.disputed)
	for _, list := range [...]*[]claim{&t.claims, &t.disputed, &t.old} {
		var gone []claim
		*list = slices.DeleteFunc(*list, func(c claim) bool {
			// A log that ends where it was shown to can never be joined to the audited chain.
			lost := c.position > t.kept || c.shown && c.position == t.kept
			if lost {
				gone = append(append(gone, c.riders...), c)
			}
			return lost
		})
		for _, c := range gone {
			t.forgo(c)
		}
	}
}

// forgo gives up comparing a claim, but not what rests on it.
func (t *track) forgo(c claim) {
	if len(t.forgone) < maxForgone {
		t.file(&t.forgone, claimOf(new(c.authenticator()), nil, c.at))
	}
	if c.handover {
		t.handovers[c.hash] = handoverLost
	}
	if replica.KindOf(c.entry) != replica.KindReply {
		return
	}
	if receipt := (&evidence.Receipt{Authenticator: c.authenticator(), Entry: c.entry}); succeeded(receipt) {
		t.owe(c, receipt)
	} else {
		t.markExcused(receipt)
	}
}

func succeeded(receipt *evidence.Receipt) bool {
	reply, err := replica.ParseReply(receipt.Entry)
	return err == nil && reply.Status.Succeeded()
}

// owe has a receipt borne out, or else a challenge stand for the part of the log
// that would join target to the audited chain.
func (t *track) owe(target claim, receipt *evidence.Receipt) {
	a := &receipt.Authenticator
	if own := t.w.byName[a.Stream]; own != nil && own.excused[a.Position] == frame.PrintOf(a.Hash()) {
		return // it was borne out, and comes again with others that are not yet
	}
	from := target.position - 1
	if target.position <= t.confirmed.position && t.kept < t.confirmed.position {
		target, from = t.confirmed, t.kept
	}
	known := slices.ContainsFunc(t.owed, func(o owedReply) bool {
		b := &o.receipt.Authenticator // there are thousands, so they are not hashed
		return b.Position == a.Position && b.Digest == a.Digest && b.Prev == a.Prev
	})
	if !known && len(t.owed) < frame.MaxPositions { // the client keeps it, and will bring it again
		t.owed = append(t.owed, owedReply{target: target, from: from, receipt: receipt, at: t.w.World.Now()})
	}
}

// plead settles what this witness can bear out itself, and challenges for the
// next replies that it cannot.
func (t *track) plead() {
	for i := 0; i < min(len(t.owed), maxPleas); {
		switch o := &t.owed[i]; {
		case o.asked:
			i++
		case t.w.BearsOut(o.receipt) || t.w.Checker.Charter().Closed(t.stream.Server, t.stream.Incarnation):
			t.borneOut(o.receipt)
		default:
			o.asked = true
			receipt := o.receipt
			t.ask(&o.target, o.from, receipt, func(replay *evidence.Replay) { t.pleaded(receipt, replay) })
		}
	}
}

// pleaded moves on the challenge for a reply that is still owed. If the server
// shows a segment after all, it is asked for the next one towards the audited chain.
func (t *track) pleaded(receipt *evidence.Receipt, replay *evidence.Replay) {
	if i := slices.IndexFunc(t.owed, func(o owedReply) bool { return o.receipt == receipt }); i >= 0 {
		o := &t.owed[i]
		if o.asked = false; replay != nil {
			o.from = t.nextFrom(&o.target, replay.Segment)
		}
	}
}

// nextFrom returns where to ask next, given a segment between the audited chain and target.
func (t *track) nextFrom(target *claim, s *evidence.Segment) uint64 {
	switch {
	case target.position <= t.confirmed.position:
		return s.End.Position
	case s.First() > max(t.confirmed.position, t.horizon, 1):
		return s.First() - 1
	}
	return target.position - 1
}

func (t *track) borneOut(receipt *evidence.Receipt) {
	t.owed = slices.DeleteFunc(t.owed, func(o owedReply) bool { return o.receipt == receipt })
	if own := t.w.track(receipt.Authenticator.Stream); own != nil {
		own.markExcused(receipt)
	}
}

func (t *track) markExcused(receipt *evidence.Receipt) {
	if t.excused == nil || len(t.excused) == maxExcused {
		t.excused = map[uint64]frame.Print{}
	}
	t.excused[receipt.Authenticator.Position] = frame.PrintOf(receipt.Authenticator.Hash())
}
