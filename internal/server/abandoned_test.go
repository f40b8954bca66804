package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
)

// startOnAbandonedRestore has the firms sign a restore, and not use it. The three holders go down in turn, and their successors confirm a write.
// The holders then return. The first has whatever a member with some key takes from the file with the restore.
func startOnAbandonedRestore(t *testing.T, keyOf func(*union) *keys.Private) {
	u := paidUnion(t, 7, movesSoon)
	restored := chartertest.Amended(u.charter, charter.Change{Kind: charter.Restore, Term: time.Unix(1e9, 0).UTC().Format(time.RFC3339)})
	file, home := restored.Draft(), u.seats
	file.Unpublished = 1
	var disks [charter.Seats]*storage.Memory
	for seat := range replica.Seat(charter.Seats) {
		disks[seat] = u.stop(seat)
		stayer := u.node((seat + 1) % charter.Seats)
		u.await(promised, "the seat has moved", func() bool { return stayer.charter().Seats(0)[seat] != home[seat] })
		u.seats = stayer.charter().Seats(0)
		u.run(2 * patience)
	}
	u.put(theKey, newer)
	u.confirm()
	u.checkers[home[0]] = chain.NewChecker(client.StartingCharter(file, restored, keyOf(u)))
	u.nodes[home[0]] = u.newNode(home[0], disks[0], 2)
	u.start(home[1], disks[1], 2)
	u.start(home[2], disks[2], 2)
	u.run(2 * patience)
	u.expectNoConfirmedMiss()
}

func TestClientThatStartsOnAnAbandonedRestoreLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	startOnAbandonedRestore(t, func(u *union) *keys.Private { return u.keys[u.client] })
}

func TestServerThatStartsOnAnAbandonedRestoreLosesNoConfirmedWrite(t *testing.T) {
	knownbug.Open(t, "L173", "a confirmed read misses a confirmed write")
	t.Parallel()
	startOnAbandonedRestore(t, func(u *union) *keys.Private { return u.keys[u.charter.Home(0)[0]] })
}
