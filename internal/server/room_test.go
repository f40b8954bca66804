package server

import (
	"encoding/binary"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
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
	if u.node(1).docket.State(u.seats[0]) != dispute.Suspected {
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

// A witness replays only a few incarnations of a server. The one that makes way for another
// must stay out, whatever is disputed in it, or it would displace the newcomer in turn.
func TestDisputedIncarnationMakesWayForAnother(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	rogue, fooled := u.seats[0], u.seats[1]
	for seed := range uint64(2) {
		u.start(rogue, storage.NewMemory(), 7+seed)
		for range 10 {
			u.shard(0).prompt(replica.Rehail, 1)
		}
		batch, err := u.node(0).Seal()
		u.must(err)
		for _, out := range batch.Frames {
			if p, ok := out.Frame.(*frame.Parcel); ok && out.To.Member == fooled {
				other := u.forge(0, u.node(0).incarnation, 1, frame.Item{Entry: []byte("not what the feed says")})
				other.Feeds = p.Feeds
				u.deliver(rogue, fooled, other)
			}
		}
		for u.node(1).Audit() {
		}
	}

	// The witness learns of the next from a tip and its full form alone.
	u.start(rogue, storage.NewMemory(), 9)
	head := u.head(0)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		e, ok := f.(*frame.Evidence)
		if !ok {
			_, parcel := f.(*frame.Parcel)
			return parcel && (from == rogue || to == rogue)
		}
		ch, ok := e.Item.(*evidence.Challenge)
		return ok && ch.Audit != nil && ch.Audit.Target.Stream != head.Stream
	}
	u.deliver(u.client, fooled, &frame.Tip{Authenticator: head})
	u.await(promised, "the newest is audited", func() bool { return u.node(1).witness.Passed(head.Stream, head.Position) })
}
