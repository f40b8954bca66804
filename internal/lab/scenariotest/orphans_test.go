package scenariotest

import (
	"fmt"
	"testing"
)

// L3143: the newest backup has the records, and no old version. An older one has all up to its own time.
func TestRefillsKeepTheVersionsBelowAHoleThatARestoreHasLeft(t *testing.T) {
	playFills(t, func(s *scene) {
		const keys = 300 // more than one want names
		for i := range 2 * keys {
			s.put(alice, fmt.Sprint("short", i%keys), "x")
		}
		s.overwrite("long", 10)
		older := s.backUp(b)
		s.overwrite("busy", 5)
		s.Tamper(loseWantsOfVersions)
		s.wipe(a)
		s.Wait(10 * second)
		newest := s.backUp(a)
		s.wipe(servers...)
		s.Tamper(nil)
		s.StartOn(a, newest)
		s.StartOn(b, older)
		s.Wait(10 * second)
		s.recoverAsAdvised()
		s.awaitWhole(a, b, c)
		s.refill(c, b, a)
		s.expectVersions("long", 10, a, b, c)
		s.expectVersions("short0", 2, a, b, c)
		s.expectVersions(fmt.Sprint("short", keys-1), 2, a, b, c)
	})
}
