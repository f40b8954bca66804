package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
)

// Promises that no design can keep in full. Each test demands the promise, and so is expected to fail. The journal has the arguments.

// A shard serves while two replicas run, reach each other and have their disks: journal/bug-p14-crash-while-another-is-down.md.
func TestShardServesAfterACrashWhileAnotherReplicaIsDown(t *testing.T) {
	knownbug.Open(t, "P14", "two replicas have their disks and reach each other, and do not serve")
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOff(2)
	u.losePower(1, 2)
	if !u.servesWithin(promised, readTheKey) {
		t.Fatalf("two replicas have their disks and reach each other, and do not serve\n%s", u)
	}
	u.expectTruth()
}

// However many disks are lost, a shard refuses rather than deny an acknowledged write: journal/bug-p16-two-old-disks.md.
func TestTwoOldDisksGiveANewClientNoOldValue(t *testing.T) {
	knownbug.Open(t, "P16", "although a newer value was acknowledged")
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	u.switchOffOutsider()
	u.cutOff(2)
	u.run(patience)
	first, second := u.backup(0), u.backup(1)
	u.put(theKey, "newer")
	u.start(u.seats[0], first, 2)
	u.start(u.seats[1], second, 3)
	u.startClient(4) // which has seen nothing
	u.intercept = nil
	if result, err := u.try(readOfTheKey); err == nil && string(result.Value) != "newer" {
		t.Fatalf("the client reads %q, although a newer value was acknowledged\n%s", result.Value, u)
	}
}

// Among connected servers every receipt is checked within a minute: journal/bug-p29-witness-that-confirms-nothing.md.
func TestWitnessThatConfirmsNothingHoldsUpNoReceipt(t *testing.T) {
	knownbug.Open(t, "P29", "in vain until every receipt is settled")
	t.Parallel()
	u := newUnion(t, longRetention)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[2] && is[*frame.Verdicts](f) })
	u.put(theKey, "paid")
	u.confirm()
}
