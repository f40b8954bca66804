package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// A2077.
func TestALieThatIsToldBehindACutIsProvenAfterIt(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]time.Duration{"from the others' ledger": 0, "from a ledger that they never get": 1200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Rogue: a}, func(s *scene) {
				s.Isolate(b, c)
				s.Wait(after)
				s.erase(a)
				s.expectNoAnswer(bob, "k")
				s.Tamper(nil)
				s.Wait(20 * second)
				if s.Heal(); after > 0 {
					s.Cut(ids{a}, ids{b, c})
					s.await("the others have closed the epoch", 10*second, func() bool { return !s.isSeated(a) })
					s.Heal()
				}
				s.await("the lie is proven", 60*second, func() bool { return s.Node(b).Docket().IsExposed(a) })
				s.expect(bob, "k", "old")
				s.Wait(3 * second)
				s.expectTrusted(b, c)
			})
		})
	}
}

func TestTrueAnswersAreHandedInOnlyUntilTheyAreJudged(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Isolate(b, c)
		s.begin(alice, put("other", "not yet final"))
		s.Wait(5 * moment)
		s.begin(alice, get("other"))
		s.expectNoAnswer(bob, "k")
		s.Heal()
		s.Wait(40 * second)
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if seen, ok := f.(*frame.Sightings); ok && seen.AreKept {
				s.Errorf("client %d still hands in %+v", from, seen.Statements[0].Said)
			}
			return f
		})
		s.Wait(20 * second)
		s.expectTrusted(a, b, c)
	})
}
