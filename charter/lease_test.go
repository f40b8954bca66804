package charter_test

import (
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
)

// H2700. Once a quorum has shown a `recover`, the rest and the rogues can still answer a server that lacks it.
func TestALeaseTakesAsFewCouncillorsAsIsSafe(t *testing.T) {
	for firms := 4; firms <= 32; firms++ {
		c, _ := chartertest.New(firms, firms, 1, 1)
		rogues := (firms - 1) / 3
		if misleading := firms - c.Quorum() + rogues; c.LeaseQuorum() != misleading+1 {
			t.Errorf("a lease takes %d of %d councillors, and %d can renew a stale one", c.LeaseQuorum(), firms, misleading)
		}
		// This is how journal/leases.md puts it.
		if spared := []int{2, 0, 1}[firms%3]; c.LeaseQuorum() != c.Quorum()-spared {
			t.Errorf("of %d councillors a lease takes %d, and a decision %d", firms, c.LeaseQuorum(), c.Quorum())
		}
	}
}
