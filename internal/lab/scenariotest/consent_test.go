package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// With no council, x consents to a seat and does not get it. Its next process knows nothing of that, and has no room.
func TestAConsentEndsWithTheProcessThatGaveIt(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(union.Councillors()...)
		s.Kill(servers[4:]...)
		s.Wait(10 * second)
		s.Kill(c)
		s.Wait(3 * second)
		s.FillDisk(x, 60*second)
		s.Kill(x)
		s.Start(x)
		s.Wait(3 * second)
		s.Start(union.Councillors()...)
		if s.Await(10*second, func() bool { return s.isSeated(x) }) {
			s.Error("x has a seat for which it has no room")
		}
		s.Start(y)
		s.put(alice, "k", "new")
	})
}

// C1061: the members have signed a successor that seats x. Before the council has it, x restarts with no room.
func TestASeatThatWasSignedBeforeARestartTakesNoRoom(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		held := s.holdProposals()
		s.Kill(servers[4:]...)
		s.Kill(c)
		s.await("a successor is signed", 5*second, func() bool { return *held != nil })
		s.FillDisk(x, 600*second)
		s.forget(x)
		s.Tamper(nil)
		if s.Wait(10 * second); !s.storedCopy(x).IsEmpty() {
			s.Error("x has begun a copy for which it has no room")
		}
		s.Start(y)
		if s.put(alice, "k", "new"); s.isSeated(x) {
			s.Error("x keeps a seat for which it has no room")
		}
	})
}

// H3446: b has no room for new seats, and is asked for its own while the council is away.
func TestAMemberWithNoRoomStillClosesAnEpoch(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.FillDisk(b, 600*second)
		s.Kill(union.Councillors()...)
		s.Wait(4 * second)
		s.Kill(c)
		s.Wait(5 * second)
		s.Start(union.Councillors()...)
		if _, err := s.try(alice, put("k", "new"), 20*second); err != nil {
			s.Error(err)
		}
	})
}

// H3446.
func TestARestoreIsAdvisedToServersThatHaveRoom(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.FillDisk(a, 600*second)
		s.loseAllSince(func() {})
		s.expect(bob, "k", "old")
	})
}

// Every disk is nearly full, so no other server can stand in.
func TestMembersWithLittleRoomServeAgainAfterARestart(t *testing.T) {
	for name, restarted := range map[string][]charter.ID{"one": {c}, "two": {a, b}, "all": {a, b, c}} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.Wait(3 * second)
				for _, id := range servers {
					s.FillDisk(id, time.Hour)
				}
				s.Kill(restarted...)
				s.Wait(5 * second)
				s.Start(restarted...)
				if _, err := s.try(alice, session.Op{Kind: reference.Delete, Key: []byte("k")}, 30*second); err != nil {
					s.Error(err)
				}
			})
		})
	}
}
