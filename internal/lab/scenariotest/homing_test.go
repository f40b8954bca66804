package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// After a planned stop no mark stands, so all shards move as soon as the server has caught up. No write may wait long for that.
func TestShardsGoHomeTogetherAndHoldUpNoWriteForLong(t *testing.T) {
	labtest.Thorough(t)
	const shards = 140
	play(t, sim.Setting{Shards: shards}, func(s *scene) {
		away := func() (n int) {
			for _, seat := range s.Node(a).Status().Seats {
				if seat.State != "open" {
					n++
				}
			}
			return n
		}
		leads := func() int { return len(s.Node(a).Status().Serving) }
		s.await("all its shards serve", 30*second, func() bool { return away() == 0 && leads() >= shards/7 })
		led := leads()
		s.Node(a).Leave()
		s.await("it has handed over", 5*second, s.Node(a).HasLeft)
		s.Kill(a)
		s.Wait(2 * second)
		s.Start(a)
		moving := time.Duration(0)
		for waited, wide := time.Duration(0), (&wideScene{scene: s}); leads() < led; waited += second / 4 {
			if waited > 15*second {
				s.Fatalf("it leads %d shards, and has led %d", leads(), led)
			}
			for shard := charter.Shard(0); shard < shards; shard += 5 {
				s.Call(alice, put(wide.key(shard, 0), "v"), second, func(_ *session.Result, err error) {
					if err != nil {
						s.Errorf("a write to shard %d fails: %v", shard, err)
					}
				})
			}
			if s.Wait(second / 4); leads() > 0 && away() > 0 {
				moving += second / 4
			}
		}
		if s.Wait(2 * second); moving > second/4 {
			s.Errorf("it got its seats back over %v", moving)
		}
	})
}

func TestStallsWhileCatchingUpDoNotKeepAServerOut(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(a)
		s.await("it is replaced", 5*second, func() bool { return !s.isSeated(a) })
		isBehind := true
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if _, isSupply := f.(*frame.Supply); isSupply && to == a && isBehind {
				return nil
			}
			return f
		})
		s.Start(a)
		for calm := 6 * second; calm < 100*second; calm *= 2 {
			s.Wait(calm)
			s.Pause(a, 1500*time.Millisecond)
			s.Wait(2 * second)
		}
		isBehind = false
		s.await("it leads again", 15*second, func() bool { return s.Epoch().Seats[0].Server == a })
	})
}

// Its vouches would lag, and it would lose those seats again for longer.
func TestAServerTakesNoSeatWhileItIsBusyCatchingUp(t *testing.T) {
	labtest.Thorough(t)
	play(t, sim.Setting{Shards: 14}, func(s *scene) {
		s.await("it leads two shards", 10*second, func() bool { return len(s.Node(a).Status().Serving) == 2 })
		s.Kill(a)
		s.put(alice, (&wideScene{scene: s}).key(0, 0), "missed")
		s.Wait(5 * second)
		isBehind := true
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame { // shard 0 is sent MiB after MiB, and gets no further
			supply, ok := f.(*frame.Supply)
			if !ok || to != a || !isBehind || supply.Shard != 0 || supply.Urgent && len(supply.Entries) == 0 {
				return f
			}
			endless := *supply
			endless.Entries, endless.Bytes = nil, make([]byte, 4<<20)
			return &endless
		})
		s.Start(a)
		if s.Await(7*second, func() bool { return len(s.Node(a).Status().Serving) > 0 }) { // its marks lapse after 4 s
			s.Fatal("it leads already")
		}
		isBehind = false
		s.await("it leads both again", 10*second, func() bool { return len(s.Node(a).Status().Serving) == 2 })
	})
}
