package witness

import (
	"time"

	"quayside.example/ledgerwatch/evidence"
)

// A server could sign a lie far beyond the end of its log, and then answer every
// challenge promptly with a little more log, for ever. So an authenticator has a
// deadline of its own, however many answers come meanwhile. Once that passes, the
// witness suspects the server, and challenges for the log from the authenticator
// backwards, which a server that has prepared no false log cannot give.

const earlyProbes = 4

// deadline is a track's watch on its oldest authenticator.
type deadline struct {
	caughtUp  time.Duration // when nothing was last overdue from a reachable server; 0 if never
	upAt      time.Duration
	detained  bool
	probing   bool
	probed    uint64 // the position of the claim that probeFrom is for
	probeFrom uint64
	probedAt  time.Duration // since when that claim has been the oldest
	probes    int
	unjoined  *evidence.Trail
}

// heeds takes on a message's claim, and reports whether to act on the message. An
// honest stream's positions only rise, so one that falls is late at best.
func (t *track) heeds(c claim) bool {
	n := len(t.claims)
	falls := n > 0 && c.position < t.claims[n-1].position && c.at-t.claims[n-1].at > 2*stuckFor
	_, inMemory := t.hashAt(c.position)
	return t.expect(c) && !t.lost && !falls && c.position > t.opened && (inMemory || c.position > t.head.Position)
}

// watchDeadline suspects the server while something of this stream has waited too long,
// and probes for the oldest claim.
func (t *track) watchDeadline(now time.Duration) {
	if t.shard == nil {
		return
	}
	var oldest *claim
	for _, list := range [...][]claim{t.claims, t.disputed} {
		for i := range list {
			if oldest == nil || list[i].at < oldest.at {
				oldest = &list[i]
			}
		}
	}
	if (oldest == nil || now-oldest.at < 2*stuckFor && oldest.at-t.caughtUp < 2*saveEvery) && t.w.Reachable(t.stream.Server) {
		if t.upAt == 0 {
			t.upAt = now
		}
		if now-t.upAt >= 2*saveEvery { // time for the marks that follow a return
			t.caughtUp, t.shard.caughtUp[t.seat] = now, now
		}
	} else {
		t.upAt = 0
	}

	// A witness that was away has that much more to fetch.
	limit, since := 4*t.w.Docket.Patience(), t.waitingSince(now)
	away := t.w.Checker.Charter().Limits().Retention
	if t.caughtUp != 0 {
		away = min(away, max(0, since-t.caughtUp))
	}
	t.detain(now-since > limit+away)

	// An honest server can answer a probe too, so a few need not wait for the deadline.
	if oldest == nil || oldest.position != t.probed {
		if t.probedAt, t.probes, t.probed = now, 0, 0; oldest != nil {
			t.probed, t.probeFrom = oldest.position, oldest.position-1
		}
	}
	if oldest != nil && !t.probing && (t.detained || now-t.probedAt > limit && t.probes < earlyProbes) {
		t.probe(*oldest)
	}
}

// waitingSince returns when the oldest thing came that the server has yet to clear.
func (t *track) waitingSince(now time.Duration) time.Duration {
	for _, list := range [...][]claim{t.claims, t.disputed} {
		for i := range list {
			now = min(now, list[i].at)
		}
	}
	for _, c := range t.old {
		if c.weighty() {
			now = min(now, c.at)
		}
	}
	// A stream that has ended can serve no more, and can never be founded by agreement.
	if t.servedAt != 0 && !t.founded() && t.current() {
		now = min(now, t.servedAt)
	}
	for _, o := range t.owed {
		now = min(now, o.at)
	}
	return now
}

// detain begins or ends a suspicion that has no challenge to show for it.
func (t *track) detain(detained bool) {
	if detained == t.detained {
		return
	}
	if t.detained = detained; detained {
		if t.w.Docket.Detain(t.stream.Server) {
			t.w.Docket.Logger.Warn("a server is dragging out an audit, and is suspected until that ends",
				"server", t.w.Checker.Charter().Member(t.stream.Server).Name, "shard", t.stream.Shard)
		}
	} else {
		t.w.Docket.Undetain(t.stream.Server)
	}
}

// probe challenges for the next segment back from a claim.
func (t *track) probe(target claim) {
	t.probing = true
	t.probes++
	t.ask(&target, t.probeFrom, nil, func(replay *evidence.Replay) {
		if t.probing = false; replay != nil && t.probed == target.position {
			t.probeFrom = t.nextFrom(&target, replay.Segment)
		}
	})
}

// linkBack exposes the server if a segment does not end where the last one that was
// not joined began, and remembers where this one begins unless it is joined itself.
func (t *track) linkBack(replay *evidence.Replay, joined bool) {
	s := replay.Segment
	if last := t.unjoined; last != nil {
		if hash, shown := replay.Hash(last.From.Position); shown && hash != last.From.Hash {
			t.w.Docket.Accuse(&evidence.Fork{A: *last, B: replay.Trail(last.From.Position)})
		}
	}
	if !joined {
		t.unjoined = new(replay.Trail(s.First()))
	} else if t.unjoined != nil && t.unjoined.From.Position <= s.End.Position {
		t.unjoined = nil
	}
}
