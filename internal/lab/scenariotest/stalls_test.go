package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

func TestAFollowerIsReplacedThoughTheOtherHasMissedAnEntry(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Tamper(drop[*frame.Statements](a, b))
		s.Call(alice, put("k", "new"), 10*second, func(*session.Result, error) {})
		s.Wait(moment)
		s.Isolate(c)
		s.Wait(second)
		s.Tamper(nil)
		s.put(bob, "later", "kept")
	})
}

func TestAMemberThatSuppliesNothingKeepsNoStandInOut(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.Supply); ok && from == a {
				return nil
			}
			return f
		})
		before := s.Epoch().Number
		s.Kill(c)
		s.put(bob, "k", "new")
		if spent := s.Epoch().Number - before; spent != 1 {
			s.Errorf("it took %d epochs to seat a stand-in", spent)
		}
	})
}

func TestASurvivorFillsFromAServerThatIsNoCandidate(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "later", "kept")
		s.wipe(a, b)
		s.amend(charter.Change{Kind: charter.DrainServer, Name: union.Called(c)})
		s.Start(c)
		s.amend(s.recovery(union.Called(x)))
		s.awaitEra()
		s.expect(bob, "k", "old")
		s.expect(bob, "later", "kept")
	})
}

// The survivor hears four servers, and only the last of them will give it the records.
func TestAFillAsksEverySourceForTheRecords(t *testing.T) {
	play(t, sim.Setting{Retention: second, Absence: 10 * second}, func(s *scene) {
		s.Kill(append(ids{c}, servers[5:]...)...)
		s.Wait(15 * second)
		s.Kill(x)
		s.put(alice, "later", "kept")
		s.wipe(a, b, c)
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.Supply); ok && to != x && to != y {
				return nil
			}
			return f
		})
		s.Start(x)
		s.amend(s.recovery(union.Called(y)))
		s.await("the survivor has filled, and begun an era", 30*second, func() bool { return s.Epoch().Era > 0 })
		s.Tamper(nil)
		s.expect(bob, "later", "kept")
	})
}

func TestStatusShowsWhoseClockIsApart(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.SetClock(b, second/2)
		s.SetClock(x, -second/2)
		for _, server := range s.status().Servers {
			want := map[charter.ID]time.Duration{b: second / 2, x: -second / 2}[server.ID]
			if server.Skew.Abs() > want.Abs() || (server.Skew-want).Abs() > moment {
				s.Errorf("the clock of %s is off by %v, and is shown with %v", server.Name, want, server.Skew)
			}
		}
	})
}
