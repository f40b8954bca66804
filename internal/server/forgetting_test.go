package server

import (
	"testing"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
)

// The rogue forks across a partition that outlasts `absence`. On the near side seat 2 is replaced, and a write is
// confirmed. Then a server that signed that move loses its disk, and comes back on the far side, where nobody knows of the move.
func TestServerThatForgetsAMoveHidesNoConfirmedWrite(t *testing.T) {
	knownbug.Open(t, "L27", "in 3 of 3 cases")
	t.Parallel()
	var stale []string
	for name, comeBack := range map[string]func(far *union, old *storage.Memory){
		"the arbiter, empty": func(far *union, _ *storage.Memory) {
			rival := far.withholdMove()
			far.start(far.outside(), storage.NewMemory(), 2)
			far.deliver(far.seats[0], far.outside(), &frame.ApprovalAsk{Move: *rival})
		},
		"the replica that stayed, empty":          func(far *union, _ *storage.Memory) { far.start(far.seats[1], storage.NewMemory(), 2) },
		"the replica that stayed, on an old disk": func(far *union, old *storage.Memory) { far.start(far.seats[1], old, 2) },
	} {
		near, far := sideOfPartition(t, 1), sideOfPartition(t, 2)
		old := near.backup(1)
		near.awaitMove(1)
		near.startClient(11)
		near.put(theKey, newer)
		near.confirm()

		comeBack(far, old)
		far.run(promised)
		far.startClient(12)
		read, err := far.try(readOfTheKey)
		if far.run(promised); err != nil {
			continue
		}
		if _, confirmed := far.session.Confirmation(read); confirmed && string(read.Value) != newer {
			stale = append(stale, name)
		}
	}
	if len(stale) > 0 {
		t.Fatalf("a confirmed read misses a confirmed write in %d of 3 cases: %q", len(stale), stale)
	}
}
