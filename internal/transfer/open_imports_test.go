package transfer_test

import (
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
)

func TestAFullImportThatIsRepeatedAfterAQuietDayLeavesTheSeriesInPlace(t *testing.T) {
	knownbug.Open(t, "H2524", "in order")
	to := start(t, 1, only("c1", ""))
	paths := start(t, 1).series("a/", records{"a/x": "1"}, records{"b/outside": "1"}, records{"a/x": "2"})
	for _, i := range []int{0, 1, 0, 2} {
		if _, err := to.load(paths[i]); err != nil {
			t.Fatal(err)
		}
	}
}
