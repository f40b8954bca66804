package witness

import (
	"time"

	"quayside.example/ledgerwatch/evidence"
)

// A server could sign a lie far beyond the end of its log, and then answer every
// challenge promptly with a little more log, for ever. So an authenticator has a
// deadline of its own, however many answers come meanwhile. Once that passes, the
// witness suspects the server, and challenges for the log from the authenticator
// backwards, which the server had to have before it signed.

// deadline is a track's watch on its oldest authenticator.
type deadline struct {
	caughtUp  time.Duration // when nothing was last overdue from a reachable server; 0 if never
	upAt      time.Duration
	detained  bool
	probing   bool
	probed    uint64 // the position of the claim that probeFrom is for
	probeFrom uint64
}

// heeds takes on a message's claim, and reports whether to act on the message. An
// honest stream's positions only rise, so one that falls is late at best.
func (t *track) heeds(c claim) bool {
	n := len(t.claims)
	falls := n > 0 && c.position < t.claims[n-1].position && c.at-t.claims[n-1].at > 2*stuckFor
	return t.expect(c) && !t.lost && !falls
}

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
			t.caughtUp = now
		}
	} else {
		t.upAt = 0
	}
	if oldest == nil {
		t.detain(false)
		return
	}
	// A witness that was away has that much more to fetch.
	away := t.w.Checker.Charter.Limits().Retention
	if t.caughtUp != 0 {
		away = min(away, oldest.at-t.caughtUp)
	}
	waited, patience := now-oldest.at, t.w.Docket.patience
	if t.detain(waited > 4*patience+away); t.detained || t.caughtUp == 0 && waited > 4*patience {
		t.probe(oldest)
	}
}

func (t *track) detain(detained bool) {
	if detained == t.detained {
		return
	}
	s := t.w.Docket.dossier(t.stream.Server)
	if t.detained = detained; detained {
		s.detained++
	} else {
		s.detained--
	}
}

// probe challenges for the next segment back from a claim.
func (t *track) probe(c *claim) {
	if t.probing {
		return
	}
	if t.probed != c.position {
		t.probed, t.probeFrom = c.position, c.position-1
	}
	t.probing = true
	target := *c
	t.ask(&target, t.probeFrom, nil, func(replay *evidence.Replay) {
		if t.probing = false; replay != nil {
			t.probeFrom = t.nextFrom(&target, replay.Segment)
		}
	})
}
