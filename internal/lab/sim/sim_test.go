package sim

import (
	"strings"
	"testing"
)

// The protocol does not yet keep the promises. In each of these runs one firm that
// follows no script does harm, no honest disk is lost, and no proof comes of it.
func TestTheRogueFindsHoles(t *testing.T) {
	for seed, harm := range map[uint64]string{202: "split brain", 804: "split brain", 2322: "split brain", 986: "erased write", 1166: "erased write"} {
		r := Run(seed, Options{})
		if r.Broken == nil || !strings.Contains(r.Broken.Detail, harm) {
			t.Errorf("seed %d has no %s: %v", seed, harm, r.Broken)
		}
		for what := range r.Counts {
			if strings.HasPrefix(what, "rogues proven") || strings.HasPrefix(what, "lost disks") || what == "amendments: waive-voucher" {
				t.Errorf("seed %d has %s", seed, what)
			}
		}
	}
}

func TestSameSeedSameTrace(t *testing.T) {
	seen := map[uint64]bool{}
	for _, seed := range []uint64{1, 2, 3, 5, 7, 8, 9} {
		first, second := Run(seed, Options{}), Run(seed, Options{Log: new(strings.Builder), Frames: true})
		if first.Trace != second.Trace || seen[first.Trace] {
			t.Errorf("seed %d gave the traces %x and %x, which must be equal and unlike any other seed's", seed, first.Trace, second.Trace)
		}
		seen[first.Trace] = true
	}
}
