package epoch_test

import (
	"math"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/epoch"
)

func TestARogueCannotPutAReceiptsStampBelowTheHonestOnes(t *testing.T) {
	for _, c := range []struct{ first, second, rogue, want uint64 }{
		{50, 60, 1, 50}, {50, 60, 55, 55}, {50, 60, math.MaxUint64, 60}, {50, 60, 0, 60},
		{50, 0, 1, 50}, {50, 0, 70, 70}, {50, 0, 0, 0}, {0, 0, 1, 0}, {0, 0, 0, 0},
	} {
		var v epoch.Vouches
		for turn := range v {
			for i, stamp := range []uint64{c.first, c.second, c.rogue} {
				v[(i+turn)%len(v)].By.Seal = &chain.Seal{Stamp: stamp}
			}
			if got := v.Stamp(); got != c.want {
				t.Errorf("%+v gives %d", c, got)
			}
		}
	}
}
