package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
)

// A witness challenges a server for four reasons. Asking gets it no nearer to an authenticator that the
// server has signed. It holds a stray, which the verified log has no place for. It traces back
// what it was shown for a stray (trace.go). Or it has skipped some history, and has yet to replay that.
//
// An answer is a whole segment, so only one challenge to each server is open at a time. If that
// goes unanswered the server is suspected, which a second would add nothing to. The reasons take
// turns, and so do the shards: there is no end to strays or stalls while a gap is open, or if a rogue wants none.

// challenges has the turns of each audited server, in order of creation, so that a simulation repeats.
type challenges []*challengeTurns

// reasons is how many reasons there are to challenge.
const reasons = 4

// challengeTurns says whose turn it is to challenge one server.
type challengeTurns struct {
	audits     []*audit
	open       bool
	nextReason int
	nextAudit  [reasons]int
}

func (c *challenges) add(a *audit) {
	i := slices.IndexFunc(*c, func(t *challengeTurns) bool { return t.audits[0].server == a.server })
	if i < 0 {
		i, *c = len(*c), append(*c, new(challengeTurns))
	}
	a.challenges = (*c)[i]
	a.challenges.audits = append(a.challenges.audits, a)
}

// challengeAll makes the challenges that are due.
func (w *Witness) challengeAll(now time.Duration) {
	for _, t := range w.challenges {
		t.challengeNext(now)
	}
}

// challengeNext makes the challenge whose turn it is, unless one is open.
func (t *challengeTurns) challengeNext(now time.Duration) {
	tries := [reasons]func(*audit, time.Duration) bool{(*audit).challengeStall, (*audit).challengeStray, (*audit).challengeSkipped, (*audit).challengeUntraced}
	for k := 0; k < reasons && !t.open; k++ {
		reason := (t.nextReason + k) % reasons
		for i := range t.audits {
			at := (t.nextAudit[reason] + i) % len(t.audits)
			if a := t.audits[at]; !a.over() && tries[reason](a, now) {
				t.nextReason, t.nextAudit[reason] = reason+1, at+1
				return
			}
		}
	}
}

// challenge demands the segment that follows a position, on the way to a signature.
func (a *audit) challenge(target chain.Authenticator, from uint64, answered func(*evidence.Answer, *evidence.Replay)) {
	w := a.w
	a.challenges.open = true
	ch := &evidence.Challenge{Accused: a.server, Shard: a.shard.id, Audit: &evidence.AuditDemand{Target: target, From: from}}
	w.Disputes.Ask(ch, func(answer *evidence.Answer, outcome evidence.Outcome) {
		a.challenges.open = false
		if answer == nil || a.over() {
			return
		}
		answered(answer, outcome.Replay)
		if answer.Loss != nil {
			a.noteLoss(*answer.Loss)
		}
		if answer.Loss != nil && a.follows(answer.Loss.Stream) {
			a.endStream(answer.Loss.Stream)
		}
		a.noteAnswer(target.Stream, answer, outcome.Replay)
		a.challenges.challengeNext(w.World.Now())
	})
}

func (a *audit) endStream(stream chain.Stream) {
	a.ended = stream
	a.leaveInbox()
}

// maxLosses bounds the admissions that an audit keeps. One that is crowded out is asked for again.
const maxLosses = 16

func (a *audit) noteLoss(loss evidence.Loss) {
	a.losses = slices.DeleteFunc(a.losses, func(l evidence.Loss) bool { return l.Stream == loss.Stream })
	a.losses = append(a.losses[max(0, len(a.losses)+1-maxLosses):], loss)
}

// admittedLost reports whether the server has admitted losing a position.
func (a *audit) admittedLost(stream chain.Stream, position uint64) bool {
	return slices.ContainsFunc(a.losses, func(l evidence.Loss) bool { return l.Stream == stream && position > l.Kept })
}

func (a *audit) challengeStall(now time.Duration) bool {
	c := &a.catching
	// A server that is there, and slow, would be slower still for a challenge.
	wait := a.w.charter().Limits().Patience / 2
	if a.w.Reachable(a.server) {
		wait *= 4
	}
	stalled := c.stalledAt != 0 && a.inbox.first() != nil && c.request != checking
	if !stalled || now < max(c.stalledAt, c.challengedAt)+wait {
		return false
	}
	from, stream := uint64(0), a.target.stream
	if a.level() {
		from = a.verified.tip().last.Position
	}
	a.challenge(a.inbox.last().authenticator(), min(from, a.inbox.last().Position-1), func(_ *evidence.Answer, p *evidence.Replay) {
		if p != nil && a.adopt(p, nil, nil) {
			return
		}
		c.challengedAt = a.w.World.Now()
		// A server that has left is not told that its disk is old, so it will never show a line that can be followed.
		if left := !a.present() && a.resident(); p != nil && left && a.target.stream == stream {
			a.endStream(stream)
		}
	})
	return true
}

// dueStray returns the stray whose turn it is to be challenged for, or nil, and whether the replay was on its way to that.
func (a *audit) dueStray(now time.Duration) (due *stray, awaited bool) {
	var incomplete []int
	for i, r := range a.verified.runs {
		if r.incomplete() {
			incomplete = append(incomplete, i)
		}
	}
	advances := a.level() && (a.w.Reachable(a.server) || a.needsSegment())
	for _, s := range slices.Backward(a.strays.all) {
		if due != nil && due.triedAt <= s.triedAt || s.answered && a.displacedBefore(s.stream, s.Position) == nil || a.needsTrace(s) {
			continue
		}
		gap := slices.IndexFunc(incomplete, func(i int) bool { return a.verified.gapHolds(i, s.stream, s.Position) })
		inGap, ahead := gap >= 0, a.onItsWayTo(s.stream, s.Position)
		switch waited := now - s.at; {
		case waited < strayWait, ahead && waited < messageLife, (inGap || ahead) && now < a.overdueAt:
		case inGap && a.backfillable(incomplete[gap]) && (s.matched || a.thirdAway() && !a.w.Reachable(a.server)):
		case (inGap || ahead && advances || len(a.w.turns.waiting) > 0) && a.waitedInTouch(s, now) < postponedStrayWait:
		default:
			due, awaited = s, inGap || ahead
		}
	}
	return due, awaited
}

// waitedInTouch returns how long a stray has waited. If its server has been out of reach, that counts from its return.
func (a *audit) waitedInTouch(s *stray, now time.Duration) time.Duration {
	if a.w.Reachable(a.server) {
		return now - max(s.at, a.catching.unreachableAt)
	}
	return now - s.at
}

// challengeStray replays the one segment that holds a stray. Any proof that comes of it goes to the tracker by itself.
func (a *audit) challengeStray(now time.Duration) bool {
	if end := a.replaced; end != nil {
		a.challenge(*end, end.Position-1, func(*evidence.Answer, *evidence.Replay) {
			if a.replaced == end {
				a.replaced, a.verified.changed = nil, true
			}
		})
		return true
	}
	if len(a.strays.all) == 0 || a.catching.queued || now < a.straysAt {
		return false
	}
	a.straysAt = now + straysEvery
	a.settleStrays(now)
	s, awaited := a.dueStray(now)
	if s == nil {
		return false
	}
	target := a.w.authenticatorOf(s)
	if target == nil {
		return false
	}
	if s.triedAt = now; awaited {
		a.overdueAt = now + overdueEvery
	}
	if r := a.displacedBefore(s.stream, s.Position); r != nil {
		a.challengeDisplaced(r, target)
		return true
	}
	a.challenge(*target, s.Position-1, func(_ *evidence.Answer, p *evidence.Replay) {
		if p != nil {
			a.exposeFork(stretchesOf(p))
		}
	})
	return true
}

// challengeSkipped replays the skipped history that cannot be backfilled. It goes backwards, a segment at a
// time, so that each is tied by its hashes to what is verified. It gives way to all catching up that a shard may be waiting for.
func (a *audit) challengeSkipped(time.Duration) bool {
	i := 0
	for i < len(a.verified.runs) && (!a.verified.runs[i].incomplete() || a.backfillable(i)) {
		i++
	}
	if i == len(a.verified.runs) {
		return false
	}
	if away := a.present() && !a.w.Reachable(a.server); away || a.quota.segments > 0 {
		return false
	}
	r := a.verified.runs[i]
	a.challenge(r.last.authenticator(), r.first-1, func(_ *evidence.Answer, p *evidence.Replay) {
		if stillWanted := slices.Contains(a.verified.runs, r) && r.incomplete(); stillWanted && (p == nil || !a.fillBefore(r, p)) {
			r.origin = beginning
		}
		a.verified.changed = true
	})
	return true
}
