package scenariotest

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// The put has its revision before the get begins, and no member has synced it. A short sync is waited for, and a long one is left to the ordered path.
func TestAGetPassesOverNoWriteThatItsLeaderHasDated(t *testing.T) {
	for sync, isDirect := range map[time.Duration]bool{20 * time.Millisecond: true, 150 * time.Millisecond: false} {
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.Wait(second / 2)
				for _, id := range (ids{a, b, c}) {
					s.SetSyncTime(id, sync)
				}
				isDated := false
				s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
					if said, ok := f.(*frame.Statements); ok && len(said.Entries) > 0 && said.Entries[0].HasWrites() {
						isDated = true
					}
					return f
				})
				s.Call(alice, put("k", "new"), 5*second, func(*session.Result, error) {})
				s.await("the leader has dated the put", second, func() bool { return isDated })
				if r := s.must(bob, get("k")); string(r.Value) != "new" || r.Direct != isDirect {
					s.Fatalf("the get gives %q (directly: %t)", r.Value, r.Direct)
				}
				s.expectDirect(bob, "another key", "") // no member is avoided
			})
		})
	}
}

func TestOneSlowSyncKeepsNoLaterGetFromBeingDirect(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Wait(second / 2)
		s.SetSyncTime(b, 100*time.Millisecond)
		s.Call(alice, put("k", "new"), 5*second, func(*session.Result, error) {})
		s.Wait(20 * time.Millisecond)
		s.SetSyncTime(b, time.Millisecond)
		if s.must(bob, get("k")).Direct {
			s.Fatalf("the get has not met the slow sync")
		}
		s.expectDirect(bob, "k", "new")
	})
}
