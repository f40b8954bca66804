package scenariotest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// H2110. Sixteen shards caught up in each round trip, however little they had missed, and went home in a trickle.
func TestManyQuietShardsGoHomeSoonThroughLongQueues(t *testing.T) {
	labtest.Thorough(t)
	const shards = 500
	play(t, sim.Setting{Shards: shards}, func(s *scene) {
		leads := func() int { return len(s.Node(a).Status().Serving) }
		s.await("all its shards serve", 30*second, func() bool { return leads() >= shards/7 })
		s.Wait(2 * second)
		led := leads()
		s.Kill(a)
		s.Wait(5 * second)
		s.Start(a)
		if s.queueFor(45*second, second, everyServer); leads() < led {
			s.Errorf("it leads %d shards, and has led %d", leads(), led)
		}
	})
}

// Each report was repeated after a quarter of a second, though peers had lately taken far longer over everything.
func TestNoReportIsRepeatedSoonerThanPeersAnswer(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		for _, id := range (ids{a, b}) { // the two that ping c often
			s.Pause(id, 400*time.Millisecond)
			s.Wait(second)
		}
		s.Kill(a)
		s.await("it is replaced", 5*second, func() bool { return !s.isSeated(a) })
		s.Wait(100 * time.Millisecond)
		reports := 0
		s.queueFor(300*time.Millisecond, 0, func(charter.ID) bool { return false }, func(from charter.ID, f frame.Frame) {
			if statements, ok := f.(*frame.Statements); ok && from == c && slices.ContainsFunc(statements.Said, isReport) {
				reports++
			}
		})
		if reports > 0 {
			s.Errorf("it has sent %d reports again", reports)
		}
	})
}

func isReport(said epoch.Statement) bool {
	_, ok := said.(*closing.Report)
	return ok
}

// A member stands still for 120 ms in each 300, while three other servers each do for 400 ms once in ten seconds.
func TestASlowServerGoesWithinThreeSecondsBesideOthersStalls(t *testing.T) {
	const step, period = 100 * time.Millisecond, 100
	others := ids{b, c, x}
	for begins := 3 * period; begins < 4*period; begins += 13 {
		t.Run(fmt.Sprint(begins), func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				i := 0
				for ; s.isSeated(a) && i < begins+period; i++ {
					for n, id := range others {
						if i%period == n*period/len(others) {
							s.Pause(id, 4*step)
						}
					}
					if i >= begins && i%3 == 0 {
						s.Pause(a, 120*time.Millisecond)
					}
					s.Wait(step)
				}
				if took := time.Duration(i-begins) * step; took < 0 || took > 3*second {
					s.Errorf("it goes after %v", took)
				}
			})
		})
	}
}

// Only two servers sync quickly, so no move can help.
func TestASeatDoesNotPassBetweenSlowServersForEver(t *testing.T) {
	play(t, sim.Setting{Retention: 4 * second, Absence: 5 * second}, func(s *scene) {
		for _, id := range servers {
			if id != a && id != b {
				s.SetSyncTime(id, 60*time.Millisecond)
			}
		}
		s.Kill(servers[4:]...)
		s.Wait(100 * second)
		before := s.Epoch().Number
		if s.Wait(60 * second); s.Epoch().Number > before+10 {
			s.Errorf("the seat never rests: %d epochs in a minute", s.Epoch().Number-before)
		}
	})
}
