package server

import (
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
)

// The honest leader is cut off with a client and a twin of the rogue in seat 2. On the other side its seat
// moves, and a write is confirmed. It then answers a read, and the partition heals.
func TestReadFromALeaderThatWasReplacedIsNotConfirmedIfStale(t *testing.T) {
	knownbug.Open(t, "W29", "a confirmed read misses a confirmed write")
	t.Parallel()
	side := func() *union {
		u := bootUnionOf(t, 6, longRetention, firstSeeds, movesSoon)
		u.put(theKey, truth)
		u.readOften(10)
		u.rogue(2)
		return u
	}
	near, far := side(), side()
	near.switchOff(0)
	near.awaitMove(1)
	near.startClient(11)
	near.put(theKey, newer)
	near.confirm()

	delete(far.nodes, far.outside())
	far.switchOff(1)
	far.run(near.now - far.now)
	far.startClient(12)
	read := far.get()
	if string(read.Value) != truth {
		t.Fatalf("the test needs a stale read, and has %q", read.Value)
	}
	client, checker := far.session, far.checkers[far.client]
	far.takeIn(near, near.seats[1])
	far.takeIn(near, near.outside())
	far.session, far.checkers[far.client] = client, checker // this client has not exited
	far.run(promised)
	if _, confirmed := client.Confirmation(read); confirmed {
		t.Fatal("a confirmed read misses a confirmed write")
	}
	if got := far.get(); string(got.Value) != newer {
		t.Fatalf("the key has %q", got.Value)
	}
}
