package scenariotest

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// One member declines a snapshot, as it would while joining, and the others are silent. Later all can answer, and that one does so last.
func TestASnapshotAwaitsAMemberThatDeclinedAnEarlierAsk(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.put(alice, "key", "value")
		s.Wait(second)
		third, ableAt := s.Epoch().Seats[2].Server, s.Wall().Add(second/4)
		var withheld frame.Frame
		isPassing, wasPutToVote := false, false
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if requests, ok := f.(*frame.Requests); ok && slices.ContainsFunc(requests.Calls, func(c frame.Call) bool { return c.Request.Step != nil }) {
				wasPutToVote = true
			}
			claims, ok := f.(*frame.Claims)
			switch isEarly := s.Wall().Before(ableAt); {
			case !ok || to != alice || isPassing || from != third && !isEarly:
				return f
			case !isEarly:
				b, _ := frame.Encode(f)
				withheld, _ = frame.Decode(charter.NewChecker(s.Charter()), from, b) // the sender may use its own again
			case from == third:
				return &frame.Claims{ID: claims.ID, Query: claims.Query, Declines: []frame.Decline{{Why: frame.Unable}}}
			}
			return nil
		})
		ended := s.beginTxn(session.Txn{Then: []session.Action{{Kind: reference.Get, Key: []byte("key")}}})
		s.await("the third member has answered", 5*second, func() bool { return withheld != nil })
		s.Wait(second / 10)
		isPassing = true
		s.Send(third, alice, withheld)
		if _, err := ended(); err != nil || wasPutToVote {
			s.Errorf("the snapshot has been put to a vote (%v), or has failed: %v", wasPutToVote, err)
		}
	})
}
