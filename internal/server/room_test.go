package server

import (
	"encoding/binary"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/witness"
)

// Seat 0 invents incarnations until its witnesses must put its real history out of memory.
func TestInventedIncarnationsShedNoHistory(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	receipt := u.receipt()
	old := receipt.Authenticator
	u.start(u.seats[0], u.backup(0), 7)
	u.expectHealth()
	u.run(forgotten)

	var invented chain.Incarnation
	invent := func(n int) {
		for range n {
			binary.BigEndian.PutUint64(invented[:], binary.BigEndian.Uint64(invented[:])+1)
			u.deliver(u.seats[0], u.seats[1], u.forge(0, invented, 100, frame.Item{}))
		}
	}
	invent(1200)
	if u.node(1).docket.State(u.seats[0]) != witness.Suspected {
		t.Fatal("a server that has used up its room is trusted")
	}
	u.everyMoment = func() { invent(5) }
	u.await(promised, "the real stream leaves memory", func() bool { return !u.node(1).witness.Studied(&old) })
	u.everyMoment = nil
	u.expectHealth() // it admits losing them all, as after so many wipes an honest server would

	if !u.node(1).witness.BearsOut(receipt) {
		t.Fatal("the witness has forgotten a reply")
	}
	fork := u.forge(0, old.Stream.Incarnation, old.Position, frame.Item{Entry: []byte("another history")})
	u.deliver(u.client, u.seats[1], &frame.Tip{Authenticator: fork.Seal.Authenticator(0)})
	u.expectProof()
}
