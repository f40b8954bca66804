package server

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// A successor fetches records on the stayers' word. The rogue leader, which at first speaks for both, has it fetch those of other runs, which use the same
// revisions for other keys and values, and the empty root, by turns. None of that may be left once it has the seat.
func TestStayerCannotPlantRecordsOnASuccessor(t *testing.T) {
	u, spare := movingUnion(t)
	var others []*union
	for n := range 2 {
		other := bootUnion(t, shortRetention, firstSeeds)
		for i := range 1 + n {
			other.put(fmt.Sprint(theKey, "'"[:i]), falsehood)
		}
		other.writeMuch()
		others = append(others, other)
	}
	const enough = 30
	rogue, random, parts := u.rogue(0).signer.Member, rand.New(rand.NewPCG(1, 0)), 0
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if invite, ok := f.(*frame.Invite); ok && (from == rogue || parts < enough) {
			v := others[random.IntN(2)].view(0)
			if invite.Index, invite.Root = v.RootIndex<<random.IntN(2), v.Root; parts < enough && random.IntN(4) == 0 {
				invite.Root = trie.Empty
			}
		}
		ask, asks := f.(*frame.SnapshotAsk)
		for _, other := range others {
			if asks && to == rogue && storage.WantedRoot(ask.Want) == other.view(0).Root {
				parts++
				u.answer(rogue, from, &frame.SnapshotPart{Part: storage.Supply(other.node(0).Disk, 0, ask.Want)})
				return true
			}
		}
		return is[*frame.Progress](f) && to == rogue && parts < enough
	})
	u.switchOff(2)
	u.expectSeat(2, spare)
	u.await(promised, "it has its history", func() bool { return u.node(2).Status(0).Recovering == 0 })
	for revision := range u.view(2).RootIndex {
		want, _ := storage.Version(u.node(1).Disk, 0, revision)
		if got, _ := storage.Version(u.node(2).Disk, 0, revision); string(got) != string(want) {
			t.Fatalf("after %d false parts, the version at revision %d differs", parts, revision)
		}
	}
	u.switchOff(0)
	u.shard(2).logEvent(replica.Depose, 0)
	u.await(patience, "the successor leads", func() bool { return u.view(1).Lead == 2 })
	if u.expectTruth(); parts < enough {
		t.Fatalf("the rogue has supplied only %d parts", parts)
	}
}

// The rogue keeps every copy of a write that its client has signed anew, through two waivers, and sends them all again and again.
func TestCopiesOfAWriteFromBetweenWaiversApplyOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		u, random := newUnion(t, longRetention), rand.New(rand.NewPCG(seed, 0))
		copies, deaf := map[uint64]*frame.Requests{}, true
		var kept []*frame.Requests
		u.lose(func(from, to charter.ID, f frame.Frame) bool {
			var call *frame.Call
			switch f := f.(type) {
			case *frame.Requests:
				call = &f.Calls[0]
			case *frame.Relay:
				call = &f.Call
			}
			if call != nil && call.Request.Op == replica.Put && copies[call.Request.Seq] == nil {
				copies[call.Request.Seq] = &frame.Requests{Calls: []frame.Call{*call}}
				kept = append(kept, copies[call.Request.Seq])
			}
			ch := challengeIn(f)
			withheld := call != nil && call.Request.Seq >= replica.FirstSeq(u.charter.Roster(0)) || ch != nil && ch.Origin == u.client
			return deaf && withheld
		})
		var failure error
		ended := false
		u.session.Start(session.Op{Kind: replica.Put, Key: []byte("once"), Value: []byte("v")}, 5*promised, func(_ *session.Result, err error) { ended, failure = true, err })
		replay := func() {
			for _, id := range u.seats {
				u.deliver(u.client, id, kept[random.IntN(len(kept))])
			}
		}
		for range 2 {
			u.run(time.Duration(1+random.IntN(8)) * time.Second)
			if random.IntN(3) == 0 {
				replay()
			}
			u.charter = chartertest.Amended(u.charter, u.charter.Waiver(0, u.seats))
			u.deliver(u.seats[0], u.seats[1], &frame.News{Amendments: u.charter.Amendments(0)})
			u.run(time.Duration(random.IntN(12000)) * time.Millisecond)
		}
		u.every(100*time.Millisecond, replay)
		deaf = false
		u.await(5*promised, "the call has ended", func() bool { return ended })
		u.run(patience)
		r := u.do(session.Op{Kind: replica.Get, Key: []byte("once")})
		if r.Version > 1 || failure == nil && r.Version != 1 {
			t.Fatalf("with seed %d, %d copies have written the key %d times, and the call ended with %v", seed, len(kept), r.Version, failure)
		}
	}
}
