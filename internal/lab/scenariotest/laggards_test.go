package scenariotest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// writeUntil has Alice write 50 times a second until something holds, and returns how long that took. It first calls each.
func (s *scene) writeUntil(what string, holds func() bool, each func()) time.Duration {
	s.Helper()
	began := s.Wall()
	for !holds() {
		if s.Wall().Sub(began) > 30*second {
			s.Fatalf("it is still not so that %s; the epoch is %+v", what, s.Epoch())
		}
		each()
		s.Call(alice, put("k", "new"), 30*second, func(*session.Result, error) {})
		s.Wait(moment)
	}
	return s.Wall().Sub(began)
}

// holdUp makes some frames late, and keeps them in order. They go on once the function that it returns finds them due.
func (s *scene) holdUp(delayOf func(from, to charter.ID, f frame.Frame) (delay time.Duration, isHeld bool)) (release func()) {
	type held struct {
		frame.Frame
		from, to charter.ID
		until    time.Time
	}
	var backlog []held
	isReleasing := false
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		if delay, isHeld := delayOf(from, to, f); isHeld && !isReleasing {
			backlog = append(backlog, held{f, from, to, s.Wall().Add(delay)})
			return nil
		}
		return f
	})
	return func() {
		for isReleasing = true; len(backlog) > 0 && s.Wall().After(backlog[0].until); backlog = backlog[1:] {
			s.Send(backlog[0].from, backlog[0].to, backlog[0].Frame)
		}
		isReleasing = false
	}
}

// standIn kills c, and waits until x has long had its seat.
func (s *scene) standIn() {
	s.Kill(c)
	s.await("x stands in", 5*second, func() bool { return s.isSeated(x) })
	s.put(alice, "k", "missed")
	s.Wait(5 * second)
}

// The slow leader is the first source of every fill, and gets round to no supply. Its seat cannot move until x or c has the records.
func TestNoFillWaitsForTheSlowMember(t *testing.T) {
	knownbug.Open(t, "slow-member-takes-seconds-to-replace", "the fill has waited for it")
	for name, isBack := range map[string]bool{"the stand-in's": false, "one that is under way as it is found slow": true} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.standIn()
				isSlow, isAsked := !isBack, false
				s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
					if ping, ok := f.(*frame.Ping); ok && from == a && isSlow {
						slow := *ping
						slow.SyncTime = 300 * time.Millisecond
						return &slow
					}
					if supply, ok := f.(*frame.Supply); ok && !supply.Urgent && (from == a || to == x && isBack) {
						isAsked = true
						return nil
					}
					return f
				})
				if isBack {
					s.Start(c)
					s.await("c waits for a", 5*second, func() bool { return isAsked })
					isSlow = true
				}
				took := s.writeUntil("a is replaced", func() bool { return !s.isSeated(a) }, func() {})
				if s.Log(took); took > 2300*time.Millisecond {
					s.Errorf("the fill has waited for it, and the change took %v", took)
				}
				s.expect(bob, "k", "new")
			})
		})
	}
}

// The stand-in pings and vouches all the while, but does only half a second's work in each second. So it is 2 s behind after 4 s.
// The change then takes b's time-out of 3 s, since this union has no other shard to show b what delay is usual.
func TestAFollowerThatFallsEverFurtherBehindSoonGoes(t *testing.T) {
	knownbug.Open(t, "slow-member-takes-seconds-to-replace", "it has kept its seat")
	play(t, sim.Setting{}, func(s *scene) {
		s.standIn()
		began := s.Wall()
		release := s.holdUp(func(from, to charter.ID, f frame.Frame) (time.Duration, bool) {
			_, isSaid := f.(*frame.Statements)
			return s.Wall().Sub(began), isSaid && from == x && (to == a || to == b)
		})
		took := s.writeUntil("x is replaced", func() bool { return !s.isSeated(x) }, release)
		if s.Log(took); took > 8*second || !s.isSeated(a) || !s.isSeated(b) {
			s.Errorf("it has kept its seat for %v; the epoch is %+v", took, s.Epoch())
		}
		s.expect(bob, "k", "new")
	})
}

// The other full member takes half a second over each supply, as it does while it supplies a returning firm too.
func TestASlowMemberSoonGoesThoughTheOtherSourceIsBusy(t *testing.T) {
	knownbug.Open(t, "slow-member-takes-seconds-to-replace", "it keeps its seat until the fill has ended")
	play(t, sim.Setting{}, func(s *scene) {
		for i := range 300 {
			s.put(alice, fmt.Sprint("k", i), strings.Repeat("v", 1000))
		}
		s.Wait(15 * second)
		s.standIn()
		s.SetSyncTime(a, 300*time.Millisecond)
		release := s.holdUp(func(_, _ charter.ID, f frame.Frame) (time.Duration, bool) {
			supply, ok := f.(*frame.Supply)
			return second / 2, ok && !supply.Urgent
		})
		if took := s.writeUntil("a is replaced", func() bool { return !s.isSeated(a) }, release); took > 3*second {
			s.Errorf("it keeps its seat until the fill has ended, after %v", took)
		}
	})
}
