package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
)

// A witness challenges a server for three reasons, the most pressing first. Asking gets it no nearer
// to an authenticator that the server has signed. Somebody has brought an authenticator that the
// verified log has no place for. Or it has skipped some history, and has yet to replay that.
//
// An answer is a whole segment, so only one challenge to each server is open at a time. If that
// goes unanswered the server is suspected, which a second would add nothing to.

// challenges is the servers that have one of this witness's open.
type challenges struct {
	open map[charter.ID]bool
	last int // the audit that last made one
}

// maxStrays bounds an audit's strays. Nothing has been acted on for their sake, so one that is
// crowded out only lets a failed lie go unproven.
const maxStrays = 16

// addStray keeps a pending authenticator that the verified log may come to cover, or else that the server must account for.
func (a *audit) addStray(c pendingAuth) {
	known := slices.ContainsFunc(a.strays, func(s pendingAuth) bool { return s.Head == c.Head })
	place, _ := a.seek(c.stream, c.Position)
	if needless := known || place == released || !a.resident(); needless || len(a.strays) >= maxStrays {
		return
	}
	c.message, c.entry, c.payer = nil, nil, nil
	c.detach()
	a.strays = append(a.strays, c)
}

// noteOverdue makes a stray of the furthest authenticator that has waited too long. A server that signs far
// ahead, and keeps its log growing, never stalls the replay. It must still show that entry or admit a loss.
func (a *audit) noteOverdue(now time.Duration) {
	if now < a.overdueAt {
		return
	}
	for _, c := range slices.Backward(a.inbox.pending) {
		if now-c.at > messageLife {
			a.overdueAt = now + overdueEvery
			a.addStray(c)
			return
		}
	}
}

// challengeAll makes the challenges that are due, for the audits in turn.
func (w *Witness) challengeAll(now time.Duration) {
	for _, try := range [...]func(*audit, time.Duration) bool{(*audit).challengeStall, (*audit).challengeStray, (*audit).challengeSkipped} {
		for i, start := 0, w.challenges.last+1; i < len(w.audits); i++ {
			at := (start + i) % len(w.audits)
			if try(w.audits[at], now) {
				w.challenges.last = at
			}
		}
	}
}

func (a *audit) mayChallenge() bool { return !a.w.challenges.open[a.server] && !a.over() }

// challenge demands the segment that follows a position, on the way to a signature.
func (a *audit) challenge(target chain.Authenticator, from uint64, answered func(*evidence.Answer, *evidence.Replay)) {
	w := a.w
	w.challenges.open[a.server] = true
	ch := &evidence.Challenge{Accused: a.server, Shard: a.shard.id, Audit: &evidence.AuditDemand{Target: target, From: from}}
	w.Disputes.Ask(ch, func(answer *evidence.Answer, outcome evidence.Outcome) {
		delete(w.challenges.open, a.server)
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
		w.challengeAll(w.World.Now())
	})
}

func (a *audit) endStream(stream chain.Stream) {
	a.ended = stream
	a.inbox.clear()
	a.replay.feed.clear()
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
	if !stalled || now < max(c.stalledAt, c.challengedAt)+wait || !a.mayChallenge() {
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

// strayIsDue reports whether a stray has waited long enough for catching up to reach it. A backfill
// does reach it, or is given up.
func (a *audit) strayIsDue(c *pendingAuth, now time.Duration) bool {
	switch waited := now - c.at; {
	case waited < strayWait, a.catching.queued, a.gaps(c.stream).Holds(c.Position):
		return false
	case len(a.w.turns.waiting) > 0, a.postponed(c.stream).Holds(c.Position), a.level() && a.onItsWayTo(c.stream, c.Position) && a.w.Reachable(a.server):
		if a.w.Reachable(a.server) { // it has that long from its return
			waited = now - max(c.at, a.catching.unreachableAt)
		}
		return waited >= postponedStrayWait
	}
	return true
}

// challengeStray replays the one segment that holds a stray. Any proof that comes of it goes to the tracker by itself.
func (a *audit) challengeStray(now time.Duration) bool {
	if end := a.replaced; end != nil && a.mayChallenge() {
		a.replaced = nil
		a.challenge(*end, end.Position-1, func(*evidence.Answer, *evidence.Replay) {})
		return true
	}
	i := slices.IndexFunc(a.strays, func(c pendingAuth) bool { return a.strayIsDue(&c, now) })
	if i < 0 || !a.mayChallenge() {
		return false
	}
	stray := a.strays[i]
	if a.strays = slices.Delete(a.strays, i, i+1); a.settle(&stray) {
		return false
	}
	a.challenge(stray.authenticator(), stray.Position-1, func(_ *evidence.Answer, p *evidence.Replay) {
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
	if away := a.present() && !a.w.Reachable(a.server); away || a.quota.segments > 0 || !a.mayChallenge() {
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
