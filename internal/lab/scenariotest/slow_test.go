package scenariotest

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// stutter stops and continues a server for a while, as Alice writes. It returns the last time at which that had a seat.
func (s *scene) stutter(id charter.ID, stopped, running, length time.Duration) (seatedAt time.Duration) {
	for at := stopped + running; at <= length; at += stopped + running {
		s.Pause(id, stopped)
		s.Call(alice, put("k", "new"), 10*second, func(*session.Result, error) {})
		if s.Wait(stopped + running); s.isSeated(id) {
			seatedAt = at
		}
	}
	return seatedAt
}

func TestAServerThatStuttersStaysOutUntilItIsWell(t *testing.T) {
	for name, c := range map[string]struct {
		id               charter.ID
		stopped, running time.Duration
	}{
		"the leader, quickly": {a, 180 * time.Millisecond, 40 * time.Millisecond},
		"the leader, slowly":  {a, 350 * time.Millisecond, second},
		"a follower":          {b, 350 * time.Millisecond, 350 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				if at := s.stutter(c.id, c.stopped, c.running, 40*second); at > 15*second {
					s.Errorf("it has a seat after %v", at)
				}
				s.awaitHome()
				s.expectTrusted(a, b, x)
			})
		})
	}
}

func TestAStallNowAndThenCostsNoSeat(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		before := s.Epoch().Number
		if s.stutter(a, 300*time.Millisecond, 6*second, 60*second); s.Epoch().Number != before {
			s.Errorf("the epoch has gone from %d to %d", before, s.Epoch().Number)
		}
	})
}

func TestAServerWithASlowDiskStaysOutUntilItIsWell(t *testing.T) {
	for name, id := range map[string]charter.ID{"the leader": a, "a follower": b} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.SlowDisk(id, 40*second)
				if at := s.stutter(id, 0, second/4, 40*second); at > 15*second {
					s.Errorf("it has a seat after %v", at)
				}
				s.awaitHome()
			})
		})
	}
}

func TestASlowLeaderGoesInOneStepThoughOnePeerNoticesLater(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		before, noticed := s.Epoch().Number, s.Wall().Add(2500*time.Millisecond)
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if ping, ok := f.(*frame.Ping); ok && from == a && (to == b || s.Wall().After(noticed)) {
				slow := *ping
				slow.SyncTime = 300 * time.Millisecond
				return &slow
			}
			return f
		})
		s.await("it is replaced", 15*second, func() bool { return !s.isSeated(a) })
		if s.Epoch().Number != before+1 {
			s.Errorf("the epoch has gone from %d to %d", before, s.Epoch().Number)
		}
	})
}

// H1287.
func TestTwoSlowFirmsStayOutUntilTheyAreWell(t *testing.T) {
	for name, slow := range map[string]ids{"two members": {a, b}, "a member and the next in line": {b, x}} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.expectReplacedOnce(slow)
				s.awaitHome()
				s.expectTrusted(a, b, x)
			})
		})
	}
}

// expectReplacedOnce makes some servers' disks slow for 100 s. Two members go one after the other, and each change waits for one of those disks.
func (s *scene) expectReplacedOnce(slow ids) {
	s.Helper()
	for _, id := range slow {
		s.SlowDisk(id, 100*second)
	}
	s.stutter(slow[0], 0, second/4, time.Minute)
	settled := s.Epoch()
	s.stutter(slow[0], 0, second/4, 40*second)
	if s.Epoch() != settled || slices.ContainsFunc(slow, s.isSeated) {
		s.Errorf("with %v slow, the epoch is %+v after a minute, and %+v after 100 s", slow, settled, s.Epoch())
	}
	s.expect(bob, "k", "new")
}

func TestAReserveStandsInIfTheSpareCandidateIsSlowToo(t *testing.T) {
	t.Parallel()
	for seed := range labtest.Seeds(uint64(4)) {
		s := sim.NewStage(seed, sim.Setting{Firms: 4, Servers: 12, Shards: 12}, sim.Options{})
		s.Wait(5 * second)
		slow := s.Charter().Candidates(0)[2:]
		for _, id := range slow {
			s.SlowDisk(id, time.Minute)
		}
		if !s.Await(25*second, func() bool { return !slices.ContainsFunc(slow, new(s.Epoch().Seats).Has) }) {
			t.Errorf("seed %d: with %v slow, the epoch is %+v", seed, slow, s.Epoch())
		}
		if breach := s.End(); breach != nil {
			t.Error(breach)
		}
	}
}

// H2900.
func TestTwoMembersThatKeepPausingAreReplaced(t *testing.T) {
	for name, slow := range map[string]ids{"the leader and a follower": {a, b}, "both followers": {b, c}} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				const stopped, running = 300 * time.Millisecond, 100 * time.Millisecond
				for range time.Minute / (stopped + running) {
					s.Pause(slow[1], stopped)
					s.stutter(slow[0], stopped, running, stopped+running)
				}
				if slices.ContainsFunc(slow, s.isSeated) {
					s.Error("after a minute one still has a seat")
				}
				s.awaitHome()
			})
		})
	}
}

// H1040.
func TestAServerThatMostlyStandsStillIsSoonReplaced(t *testing.T) {
	for name, id := range map[string]charter.ID{"the leader": a, "a follower": b} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				if at := s.stutter(id, 180*time.Millisecond, 40*time.Millisecond, 15*second); at > 4*second {
					s.Errorf("it has a seat after %v", at)
				}
				s.awaitHome()
			})
		})
	}
}

func TestTwoStallsCostNoSeat(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		const stopped = 330 * time.Millisecond
		before := s.Epoch().Number
		for _, apart := range []time.Duration{second / 10, second, 3 * second / 2, 2 * second} {
			s.stutter(a, stopped, apart, 2*(stopped+apart))
			if s.Wait(10 * second); s.Epoch().Number != before {
				s.Fatalf("with %v between them, the epoch has gone from %d to %d", apart, before, s.Epoch().Number)
			}
		}
	})
}

// H1040.
func TestASlowServerIsReplacedAsSoonAsADeadOne(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		if at := s.stutter(a, 180*time.Millisecond, 40*time.Millisecond, 15*second); at > 2*second {
			s.Errorf("it has a seat after %v", at)
		}
	})
}
