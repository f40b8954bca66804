package councillor

import (
	"time"

	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/transport"
)

// pollsPerRound is twice what an honest reader sends at most, since the network can bunch its polls.
const pollsPerRound = 2 * int(rationRound/clock.DemandPace)

// signedPerRound is for the polls that a server passes on, whose replies cost a signature. It is enough for ten peers.
const signedPerRound = 10 * int(rationRound/clock.GatewayPace)

// A ration bounds the polls that are answered on each connection.
//
// Attack: a rogue floods a councillor with polls, so that others' replies come late, and their writes wait.
// Defence: the excess costs no reply. The count is not by key or firm, whose honest processes would then starve each other.
type ration struct {
	endsAt time.Duration
	polls  map[transport.Peer]int
}

// take counts a poll, and reports whether to answer it.
func (r *ration) take(from transport.Peer, now time.Duration, most int) bool {
	if r.polls == nil || now >= r.endsAt {
		r.endsAt, r.polls = now+rationRound, make(map[transport.Peer]int, len(r.polls))
	}
	r.polls[from]++
	return r.polls[from] <= most
}
