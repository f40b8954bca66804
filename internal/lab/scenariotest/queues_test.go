package scenariotest

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/transport"
)

// queueFor lets some time pass, in which whatever some servers send to servers waits in a queue. Pings pass it by.
// It returns how many entries were sent again.
func (s *scene) queueFor(lasts, wait time.Duration, isQueued func(from charter.ID) bool) (repeats int) {
	type queued struct {
		from, to charter.ID
		frame    frame.Frame
		until    time.Time
	}
	var queue []queued
	var isLeaving bool
	sent := map[[2]uint64]bool{}
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		if isLeaving || frame.Lane(f) == transport.Urgent || !union.Is(from, charter.Server) || !union.Is(to, charter.Server) || !isQueued(from) {
			return f
		}
		encoded, _ := frame.Encode(f)
		kept, err := frame.Decode(charter.NewChecker(s.Charter()), from, encoded)
		if err != nil {
			s.Fatal(err)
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
