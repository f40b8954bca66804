package scenariotest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// L563.
func TestAMemberThatIsCutOffShowsNoOutsiderTheLedger(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		end, outsider := s.must(alice, put("k", "new")).Signed().Vouches[0].Point, servers[len(servers)-1]
		s.Cut(ids{a}, ids{b, c})
		s.Cut(ids{b}, ids{c})
		s.Wait(3 * second)
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if supply, ok := f.(*frame.Supply); ok && to == outsider && len(supply.Entries) > 0 {
				s.Error("a server that never had a seat is given the ledger")
			}
			return f
		})
		s.Send(outsider, a, &frame.Want{Need: frame.NeedEntries, To: end})
		s.Wait(second)
	})
}

// C2390
func TestAServerWithNoSeatStopsFollowingBeforeItsDiskIsFull(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.put(alice, "k", "v")
		s.Kill(c)
		s.await("it is replaced", 5*second, func() bool { return !s.isSeated(c) })
		s.SpendDisk(c, 15*time.Second)
		s.Start(c)
		before := s.storedBytes(c, 'a', 'z')
		for i := range 50 {
			s.put(alice, fmt.Sprint(i), strings.Repeat("v", 10<<10))
			s.Wait(second / 10)
		}
		if grown := s.storedBytes(c, 'a', 'z') - before; grown > 50<<10 {
			s.Errorf("it has stored %d more bytes", grown)
		}
		s.await("it has its seat back, once there is room", 60*second, func() bool { return s.isSeated(c) })
		s.expectVersions("49", 1, c)
	})
}
