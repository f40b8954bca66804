package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/lab/sim"
)

func TestAStandInWithNoRoomFetchesNoRecordsThatTheShardCanDoWithout(t *testing.T) {
	play(t, sim.Setting{Absence: 10 * second}, func(s *scene) {
		s.put(alice, "k", "v")
		s.Kill(c)
		s.put(alice, "k", "beside a stand-in")
		s.await("it stands in", 5*second, func() bool { return s.isSeated(x) })
		s.FillDisk(x, 30*second)
		for range 25 {
			s.put(alice, "k", "still served")
			s.Wait(second)
		}
		if ran := s.storedCopy(x).Ran().Index; ran > 0 {
			s.Fatalf("it has the records at entry %d", ran)
		}
		s.await("it has them, once there is room", 60*second, func() bool {
			s.put(alice, "k", "later")
			return s.storedCopy(x).Ran().Index > 0
		})
	})
}
