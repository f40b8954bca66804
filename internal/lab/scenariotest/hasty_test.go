package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// leaveWithStandIns leaves the records with c and the later writes with x and y, of whom only y runs. Then a and b lose their disks.
func (s *scene) leaveWithStandIns() {
	s.Kill(c)
	s.put(alice, "k", "older")
	s.Wait(3 * second)
	s.Kill(x)
	s.put(alice, "k", "new")
	s.wipe(a, b)
}

// firstAdvice asks `status` five times a second, and returns the first changes that it advises within the limit, if any.
func (s *scene) firstAdvice(limit time.Duration) []charter.Change {
	for range limit / (10 * moment) {
		since := s.Session(alice).Poll()
		s.Wait(10 * moment)
		if advice := new(s.Session(alice).Status(since)).NeededAmendment(s.Charter()); advice != "" {
			return s.changesOf(advice)
		}
	}
	return nil
}

func (s *scene) expectFirstAdviceToLoseNothing() {
	s.Helper()
	changes := s.firstAdvice(10 * second)
	if changes == nil || changes[0].Name == "" {
		s.Fatalf("the first advice is %+v", changes)
	}
	s.amend(changes...)
	s.expect(bob, "k", "new")
}

func TestNoWriteIsGivenUpJustAfterItsServerHasReturned(t *testing.T) {
	t.Parallel()
	for name, order := range map[string]ids{"the records come last": {x, c}, "the ledger comes last": {c, x}} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.leaveWithStandIns()
				s.Start(order[0])
				s.Wait(10 * second)
				s.Start(order[1])
				s.expectFirstAdviceToLoseNothing()
			})
		})
	}
}

func TestNoWriteIsGivenUpWhileItsServerIsCutOffFromTheRecords(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.leaveWithStandIns()
		s.Cut(ids{a, b, c, y}, ids{x})
		s.Start(c, x)
		if changes := s.firstAdvice(20 * second); changes != nil {
			s.Errorf("status advises %+v", changes)
		}
		if lossy := s.advice(x); lossy == nil || s.checkRecovery(lossy) == nil || s.checkRecovery(lossy, x) != nil {
			s.Fatalf("%+v should pass only if x is said to be gone", lossy)
		}
		s.Heal()
		s.Wait(3 * second)
		s.expectFirstAdviceToLoseNothing()
	})
}

// returnBehindALossyLink starts c and x. They hear each other's pings, but what x supplies is lost.
func (s *scene) returnBehindALossyLink() {
	s.leaveWithStandIns()
	s.Tamper(drop[*frame.Supply](x, servers...))
	s.Start(c, x)
}

func TestNoWriteIsGivenUpWhileItsServerIsSlowToSupplyIt(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.returnBehindALossyLink()
		if changes := s.firstAdvice(30 * second); changes != nil {
			s.Errorf("status advises giving up what x has: %+v", changes)
		}
		s.Tamper(nil)
		s.expectFirstAdviceToLoseNothing()
	})
}

func TestAdviceThatASlowSupplyHasOvertakenIsRefused(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.returnBehindALossyLink()
		s.Wait(30 * second)
		lossy := s.advice(x)
		s.Tamper(nil)
		s.Wait(10 * second)
		if lossy == nil || s.checkRecovery(lossy) == nil {
			s.Fatalf("%+v should be refused", lossy)
		}
		s.expectFirstAdviceToLoseNothing()
	})
}

// The last member never gets the base, so c must learn from former stand-ins how far the ledger goes. The first that it asks has only a part.
func TestAHomeServerThatHasCaughtUpAsksEveryFormerStandIn(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		last := servers[len(servers)-1]
		s.Tamper(both(drop[*frame.Supply](a, last), drop[*frame.Supply](b, last)))
		s.Kill(c)
		for _, standIn := range servers[3:6] {
			s.put(alice, "k", union.Called(standIn))
			s.Wait(time.Duration(s.seed%2) * 2 * second) // with that the write has a stored receipt, and without it only a tail
			s.Kill(standIn)
		}
		s.await("the last is seated", 10*second, func() bool { return s.isSeated(last) })
		s.wipe(a, b)
		s.Wait(10 * second)
		s.Start(servers[2:]...)
		s.amend(s.firstAdvice(20 * second)...)
		s.expect(bob, "k", union.Called(servers[5]))
	}, 5)
}
