package rogue

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// Harm by a correct run, of which no proof can come.

const endTermsEvery = 200 * time.Millisecond

// endTerms starts an election wherever there is a leader, and hands over wherever it has won one.
// Half of the time it keeps its requests for votes back. Its next acknowledgement then ends the
// leader's term, and nobody has been asked to agree.
func endTerms(r *Rogue) conduct {
	var nextAt time.Duration
	var quietly bool
	return conduct{
		tick: func() {
			if r.now() < nextAt {
				return
			}
			nextAt, quietly = r.now()+endTermsEvery, r.below(2) == 0
			for _, s := range r.seats {
				switch {
				case s.leads():
					s.logEvent(replica.Transfer, s.number.Others()[r.below(2)])
				case s.follows():
					s.logEvent(replica.Depose, 0)
					r.struck = true
				default:
					s.logEvent(replica.Campaign, 0)
				}
			}
		},
		say: func(frames []frame.Outgoing) []frame.Outgoing {
			return r.withhold(frames, func(_ *chain.Point, item *frame.Item) bool {
				return quietly && item.Message != nil && item.Message.Type == replica.Vote
			})
		},
	}
}

// censor replicates every write and answers every challenge, so it is never suspected. But no result
// leaves it, either for a client or for a follower that relays one's call.
func censor(r *Rogue) conduct {
	return conduct{
		tick: r.seize,
		say: func(frames []frame.Outgoing) []frame.Outgoing {
			return r.withhold(frames, func(_ *chain.Point, item *frame.Item) bool {
				r.struck = r.struck || item.Ack != nil
				return item.Ack != nil
			})
		},
	}
}
