package dispute

import (
	"time"
)

const (
	// gossipEvery is the interval between summaries for eagerFor after a change.
	gossipEvery = 2 * time.Second
	// eagerFor is also the interval between summaries when nothing has changed.
	eagerFor = 5 * gossipEvery
	// wantEvery is the usual least interval between requests for the evidence on one server.
	wantEvery = gossipEvery / 4
	// redrawEvery is how often one of the random gossip partners is replaced.
	redrawEvery = eagerFor
	// askCharterEvery is the least interval between requests for one member's amendments and moves.
	askCharterEvery = 250 * time.Millisecond

	// The answer to an audit challenge is a segment to fetch and replay. So of those that one firm hands on, against
	// any servers, a member takes up one in auditEvery. The firm may save up enough for all the servers of another.
	auditEvery  = time.Second
	auditsSaved = 32

	// A false answer can take seconds to replay. So each firm may waste one part in wasteShare
	// of a worker's time. While it is more than maxWasteDebt ahead of that, its segments are ignored.
	wasteShare   = 16
	maxWasteDebt = 8 * time.Second
)

// timeouts are the durations that follow from the charter's patience.
type timeouts struct {
	patience time.Duration // from delivering a challenge to suspecting its server
	lenience time.Duration // in place of that, for a firm whose relayed challenge has led to a suspicion in vain

	firstRetry time.Duration // until a challenge is sent again; it grows by half each time
	lastRetry  time.Duration // the most that it grows to

	askRelays  time.Duration // until witnesses are asked to deliver a challenge too
	nextAnswer time.Duration // given to a server that has just answered one challenge, for its others
	relayEvery time.Duration // between taking up two of one firm's challenges to one server
	invitation time.Duration // for which challenges to an invited successor are taken up

	pause time.Duration // a longer gap between two ticks means that this member was paused
}

func newTimeouts(patience time.Duration) timeouts {
	return timeouts{
		patience:   patience,
		lenience:   6 * patience,
		firstRetry: patience / 5,
		lastRetry:  patience,
		askRelays:  patience / 2,
		nextAnswer: patience / 2,
		relayEvery: patience / 2,
		invitation: 2 * patience,
		pause:      patience / 5,
	}
}

// A retryTimer says when to send a challenge again. Its zero value is due.
type retryTimer struct {
	at, interval time.Duration
}

func (r *retryTimer) due(now time.Duration) bool { return now >= r.at }

// expire makes the timer due, and keeps its interval.
func (r *retryTimer) expire() { r.at = 0 }

// reset makes the timer due, and starts again from the shortest interval.
func (r *retryTimer) reset(t *timeouts) { *r = retryTimer{interval: t.firstRetry} }

func (r *retryTimer) backOff(now time.Duration, t *timeouts) {
	r.at = now + r.interval
	r.interval = min(r.interval*3/2, t.lastRetry)
}

// A gossipTimer says when to send summaries.
type gossipTimer struct {
	at           time.Duration
	eagerUntil   time.Duration
	charterUntil time.Duration // until then, a change of the charter is by itself worth gossiping
}

func (g *gossipTimer) due(now time.Duration) bool { return now >= g.at }

func (g *gossipTimer) restart(now time.Duration) {
	if now < g.eagerUntil {
		g.at = now + gossipEvery
	} else {
		g.at = now + eagerFor
	}
}

// noLaterThan brings the next summaries forward.
func (g *gossipTimer) noLaterThan(at time.Duration) { g.at = min(g.at, at) }

func (g *gossipTimer) evidenceChanged(now time.Duration) {
	g.noLaterThan(now)
	g.eagerUntil = now + eagerFor
}

func (g *gossipTimer) charterChanged(now time.Duration) {
	g.noLaterThan(now + askCharterEvery)
	g.eagerUntil = now + eagerFor
	g.charterUntil = g.eagerUntil
}
