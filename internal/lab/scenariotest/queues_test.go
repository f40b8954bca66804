package scenariotest

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/transport"
)

// queueFor lets some time pass, in which whatever some servers send to servers waits in a queue. Pings pass it by.
// It returns how many entries were sent again. The observers are shown all servers' frames but pings.
func (s *scene) queueFor(lasts, wait time.Duration, isQueued func(from charter.ID) bool, observers ...func(from charter.ID, f frame.Frame)) (repeats int) {
	type queued struct {
		from, to charter.ID
		frame    frame.Frame
		until    time.Time
	}
	var queue []queued
	var isLeaving bool
	sent := map[[2]uint64]bool{}
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		if isLeaving || frame.Lane(f) == transport.Urgent || !union.Is(from, charter.Server) || !union.Is(to, charter.Server) {
			return f
		}
		encoded, _ := frame.Encode(f)
		kept, err := frame.Decode(charter.NewChecker(s.Charter()), from, encoded)
		if err != nil {
			s.Fatal(err)
		}
		for _, observe := range observers {
			observe(from, kept)
		}
		if !isQueued(from) {
			return f
		}
		if statements, ok := kept.(*frame.Statements); ok {
			for _, e := range statements.Entries {
				if e != nil && sent[[2]uint64{uint64(to), e.Index}] {
					repeats++
				} else if e != nil {
					sent[[2]uint64{uint64(to), e.Index}] = true
				}
			}
		}
		queue = append(queue, queued{from, to, kept, s.Wall().Add(wait)})
		return nil
	})
	for end := s.Wall().Add(lasts); s.Wall().Before(end) || len(queue) > 0; s.Wait(10 * moment) {
		if !s.Wall().Before(end) {
			s.Tamper(nil)
		}
		for isLeaving = true; len(queue) > 0 && (queue[0].until.Before(s.Wall()) || !s.Wall().Before(end)); queue = queue[1:] {
			s.Send(queue[0].from, queue[0].to, queue[0].frame)
		}
		isLeaving = false
	}
	s.Tamper(nil)
	return repeats
}

// H1501.
func TestLongQueuesChangeNoEpochAndHaveLittleSentAgain(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		before := s.Epoch().Number
		repeats := s.queueFor(60*second, 4*second, func(charter.ID) bool { return true })
		s.Wait(5 * second)
		if s.put(alice, "k", "new"); s.Epoch().Number != before || repeats > 6 {
			s.Fatalf("the epoch has gone from %d to %d, and %d entries were sent again", before, s.Epoch().Number, repeats)
		}
	})
}

func TestOneMembersLongQueueLengthensNoTimeout(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.queueFor(8*second, time.Hour, func(from charter.ID) bool { return from == c })
		if s.isSeated(c) {
			s.Fatal("it has kept its seat")
		}
		s.put(alice, "k", "new")
	})
}

func everyServer(charter.ID) bool { return true }

// H2110 and H1287. After one fetch had failed, it asked for nothing but receipts. And it had never caught up for long enough.
func TestAServerGetsItsSeatBackThroughLongQueues(t *testing.T) {
	for name, c := range map[string]struct{ missesFor, wait time.Duration }{
		"after a miss":     {5 * second, 600 * time.Millisecond},
		"with no miss":     {0, 1200 * time.Millisecond},
		"in longer queues": {5 * second, 2 * second},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.Kill(a)
				s.await("it is replaced", 5*second, func() bool { return !s.isSeated(a) })
				s.put(alice, "k", "new")
				away := s.Epoch().Number
				s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
					if supply, ok := f.(*frame.Supply); ok && to == a && len(supply.Entries) > 0 {
						return nil
					}
					return f
				})
				s.Start(a)
				s.Wait(c.missesFor)
				s.queueFor(time.Minute, c.wait, everyServer)
				if e := s.Epoch(); e.Leader() != a || e.Number != away+1 {
					s.Fatalf("it left in epoch %d, and a minute after its start the epoch is %+v", away, e)
				}
				s.expect(bob, "k", "new")
			})
		})
	}
}

// H1287. It fetched the ledger from one kept receipt to the next, in two round trips each.
func TestAServerIsSoonBackFromALongAbsenceThroughQueues(t *testing.T) {
	labtest.Thorough(t)
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(a)
		s.await("it is replaced", 5*second, func() bool { return !s.isSeated(a) })
		for range 300 {
			s.put(alice, "k", "new")
			s.Wait(second)
		}
		s.Start(a)
		if s.queueFor(time.Minute, 600*time.Millisecond, everyServer); !s.isSeated(a) {
			s.Error("it has no seat after a minute")
		}
	})
}

// K19.
func TestNoReceiptIsAskedForThatIsOnlyQueued(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		wants, measuredAt := 0, s.Wall().Add(5*second)
		s.queueFor(40*second, second, everyServer, func(_ charter.ID, f frame.Frame) {
			if _, ok := f.(*frame.Want); ok && s.Wall().After(measuredAt) {
				wants++
			}
		})
		if wants > 0 {
			s.Errorf("the members of a shard that serves have sent %d wants", wants)
		}
	})
}

// K19. On a starved machine every server keeps pausing a little. A complaint stands until its withdrawal has passed the queues.
func TestAComplaintWhoseWithdrawalIsQueuedCostsNoSeat(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(union.Councillors()...)
		s.Wait(3 * second)
		s.Pause(b, 1500*time.Millisecond)
		s.Wait(1500*time.Millisecond - moment)
		isAccused, pauseAt := false, s.Wall().Add(second)
		s.queueFor(7*second, 5*second, func(from charter.ID) bool { return from != b }, func(from charter.ID, f frame.Frame) {
			if s.Wall().After(pauseAt) {
				pauseAt = s.Wall().Add(second / 2)
				s.Pause(b, 200*time.Millisecond)
			}
			if statements, ok := f.(*frame.Statements); ok && from == b {
				for _, said := range statements.Said {
					report, ok := said.(*closing.Report)
					isAccused = isAccused || ok && slices.Contains(report.Complains, a)
				}
			}
		})
		if isAccused {
			s.Error("a follower complains of its honest leader")
		}
	})
}

// H3241. The first receipt after a stall is of an old entry, and the next entry is a moment behind it.
func TestAStallIsNotTakenForALeadersOldCharter(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		const stall = 12 * second
		s.Kill(union.Councillors()...)
		s.Wait(3 * second)
		s.Pause(c, stall)
		s.Wait(stall - 5*moment)
		isAccused := false
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			statements, ok := f.(*frame.Statements)
			if !ok {
				return f
			} else if from == a && to == b {
				return &frame.Statements{Parcel: statements.Parcel}
			}
			encoded, _ := frame.Encode(statements)
			decoded, err := frame.Decode(charter.NewChecker(s.Charter()), from, encoded)
			if err != nil {
				s.Fatal(err)
			}
			for _, said := range decoded.(*frame.Statements).Said {
				report, ok := said.(*closing.Report)
				isAccused = isAccused || ok && from == b && slices.Contains(report.Complains, a)
			}
			return f
		})
		if s.Wait(second); isAccused {
			s.Error("a follower complains of its honest leader")
		}
	})
}
