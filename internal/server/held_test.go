package server

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/internal/storage"
)

// Seat 1 replays and commits every reply. But seat 2 has restarted, so seat 1 holds its confirmations back until it
// sees what that one has committed. Before it does, the leader loses its disk, and its next stream continues no other.
func TestReadsThatAWitnessHasCommittedOutlastTheirLeadersDisk(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.confirm()
	u.losePower(2, 2)
	u.part(1, 2)
	for i := range 40 {
		u.put(fmt.Sprint("key", i), truth)
		u.get()
		u.run(pingEvery)
	}
	u.intercept = nil
	u.loseDisk(0, storage.NewMemory(), 3)
	u.confirm()
}
