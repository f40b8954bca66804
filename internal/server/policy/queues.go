package policy

import (
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// Pings pass by the queues between two servers, so they do not show how long a vouch waits there. Echoes do. A time-out that is shorter than
// that wait has frames sent again while they are still queued, and honest servers replaced, and both make the queues longer.

// An echo is what is known of the round trips to one peer.
type echo struct {
	sentAt    time.Duration // the last, or 0
	owedSince time.Duration // about when the first left that has not come back, or 0
	took      time.Duration // the last that has
}

// EchoSent notes that an echo has left for it. One does every [SeldomEvery].
func (p *Peer) EchoSent(now time.Duration) {
	if p.IsSilent(now) {
		p.echo = echo{}
	} else if p.echo.sentAt = now; p.echo.owedSince == 0 {
		p.echo.owedSince = now
	}
}

// Echoed notes that the echo which left at some time has come back.
func (p *Peer) Echoed(at, now time.Duration) {
	switch e := &p.echo; {
	case at == e.sentAt:
		e.owedSince, e.took = 0, now-at
	case at < e.sentAt && e.owedSince != 0:
		e.owedSince, e.took = max(e.owedSince, min(at+SeldomEvery, e.sentAt)), now-at
	}
}

// measureQueues returns a round trip that half of the firms have, and two at least. So rogues cannot lengthen it, and a few slow firms are replaced.
func (ps *Peers) measureQueues(now time.Duration) time.Duration {
	var byFirm map[charter.Firm]time.Duration
	for _, p := range ps.all {
		if e := &p.echo; e.sentAt != 0 && now-e.sentAt < mostTimeout && !p.IsSilent(now) {
			trip := e.took
			if e.owedSince != 0 {
				trip = max(trip, ps.Waited(e.owedSince, now))
			}
			if byFirm == nil {
				byFirm = map[charter.Firm]time.Duration{}
			}
			byFirm[ps.FirmOf(p.ID)] = max(byFirm[ps.FirmOf(p.ID)], trip)
		}
	}
	if len(byFirm) < 2 {
		return 0
	}
	trips := slices.Sorted(maps.Values(byFirm))
	return min(trips[len(trips)-max(2, len(trips)/2)], longestQueue)
}

// IsBehind reports whether frames wait so long that whatever can be put off should be.
func (ps *Peers) IsBehind() bool { return ps.queue > behindFrom }
