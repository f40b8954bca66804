package charter_test

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
)

func TestKeysArePlacedByTheirFirstTag(t *testing.T) {
	for key, want := range map[string]string{
		"{a}": "a", "x/{a}/y": "a", "{a}{b}": "a", "{}{b}": "b", "}{a}": "a", "{{a}}": "{a", "a": "", "{}": "", "{a": "", "a}": "", "": "",
	} {
		if got := charter.Tag([]byte(key)); string(got) != want || want != "" && charter.Place([]byte(key)) != charter.Place([]byte("z{"+want+"}")) {
			t.Errorf("%q has the tag %q, or is not placed by it", key, got)
		}
	}
	// Every stored key depends on this: printf 'place f1/trade' | sha256sum
	if got := charter.Place([]byte("f1/trade")); got != 0x79157b751a219579 {
		t.Errorf("the place of a key changed: %x", got)
	}
}

func TestRangesCoverEveryPlaceOnce(t *testing.T) {
	for _, shards := range []int{1, 2, 3, 7, 64, 2000} {
		c, _ := chartertest.New(4, 4, 0, shards)
		before := charter.Shard(shards - 1) // the place before 0 is the last
		for s := range charter.Shard(shards) {
			first, _ := bits.Div64(uint64(s), uint64(shards-1), uint64(shards)) // s × 2⁶⁴ ÷ shards, rounded up
			if c.ShardAt(first) != s || c.ShardAt(first-1) != before {
				t.Fatalf("shard %d of %d does not begin at %x", s, shards, first)
			}
			before = s
		}
	}
}

func TestKeysSpreadEvenlyAndAreRoutedWithoutAllocating(t *testing.T) {
	c, _ := chartertest.New(4, 4, 0, 10)
	counts := make([]int, c.Shards())
	for i := range 100_000 {
		counts[c.ShardOf(fmt.Appendf(nil, "trade/%d", i))]++
	}
	if slices.Min(counts) < 9500 || slices.Max(counts) > 10500 {
		t.Errorf("the shards have %v keys", counts)
	}
	key := []byte("trade/1")
	if n := testing.AllocsPerRun(10, func() { c.Candidates(c.ShardOf(key)) }); n != 0 {
		t.Errorf("routing allocates %v times", n)
	}
}
