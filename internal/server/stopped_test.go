package server

import (
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
)

// One server is down, and the other two have restarted, so the shard waits. A client goes on calling it.
func TestLogOfAStoppedShardStaysFlat(t *testing.T) {
	knownbug.Open(t, "H32", "the log has grown")
	u := bootUnionOf(t, 5, shortRetention, firstSeeds, noMoves)
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	u.put(theKey, truth)
	u.switchOff(2)
	u.losePower(0, 2)
	u.losePower(1, 2)
	after := func(calls int) uint64 {
		for range calls {
			u.expectNoRead()
		}
		return u.node(0).Status(0).LogBytes
	}
	if early, late := after(6), after(18); late > 2*early {
		t.Fatalf("the log has grown from %d bytes after three times grace to %d after twelve", early, late)
	}
}
