package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/internal/lab/sim"
)

// x stands in, then y, and then x again. The last entries of x's first turn lie beyond its receipts of that turn, and only y has the next.
func TestAServerThatHasStoodInTwiceGivesTheEndOfItsFirstTurn(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.Wait(5 * second) // so that the ledger is truncated
		s.Kill(c)
		s.Kill(servers[5:]...)
		s.put(alice, "k", "older")
		s.Wait(2 * second)
		s.Kill(x)
		s.put(alice, "k", "old")
		s.Start(x)
		s.Wait(5 * second)
		s.Kill(y)
		s.put(alice, "k", "new")
		s.wipe(a, b)
		s.Start(servers...)
		s.Wait(10 * second)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}
