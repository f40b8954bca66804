package councillor_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// trickle proposes one shard's epoch after another, and returns how many blocks that took. A block takes 50 ms.
func (k *council) trickle(from, to charter.Shard) uint64 {
	before := k.seats[0].Height()
	for _, e := range k.atHome(from, to, 1) {
		k.tell(e.Leader(), k.proposal(e))
		k.now += 50 * time.Millisecond
		k.step()
		k.deliver()
	}
	return k.seats[0].Height() - before
}

func TestALongTrickleOfProposalsSharesBlocks(t *testing.T) {
	k := newCouncil(t, 4, 48)
	if blocks := k.trickle(0, 8); blocks != 8 {
		t.Errorf("the first 8 proposals took %d blocks, so some have waited", blocks)
	}
	if blocks := k.trickle(8, 48); blocks > 15 {
		t.Errorf("40 more took %d blocks", blocks)
	}
	k.run(2)
	for _, e := range k.atHome(0, 48, 1) {
		if !k.isDecided(e) {
			t.Errorf("shard %d still waits", e.Shard)
		}
	}
}
