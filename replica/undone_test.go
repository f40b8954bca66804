package replica_test

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A tailKeeper notes the indexes of the writes that are given up.
type tailKeeper struct {
	trie.State
	gaveUp []uint64
}

func (k *tailKeeper) GaveUp(index uint64, _ replica.Request)        { k.gaveUp = append(k.gaveUp, index) }
func (*tailKeeper) Appended(uint64, replica.Request)                {}
func (*tailKeeper) Versioned(_, _ uint64, _ []byte)                 {}
func (*tailKeeper) Strode(uint64, replica.Stride, replica.PrintRow) {}
func (*tailKeeper) Rooted(uint64, wire.Hash, replica.Link) error    { return nil }
func (*tailKeeper) Discarded() error                                { return nil }
func (*tailKeeper) GaveWay([]byte) error                            { return nil }
func (*tailKeeper) FellBack() error                                 { return nil }

// Seat 1 acknowledges a write. The rogue then brings it a snapshot of its other branch, in the same term.
func TestAWriteThatASnapshotOfTheSameTermUndoesIsGivenUp(t *testing.T) {
	a := newArena(t)
	rogue, twin, follower := a.Servers[0], a.Servers[0].Clone(), a.Servers[1]
	undone, term := a.result(rogue, a.Put(a.key, "undone"), 2).Index, follower.Term()
	a.Servers[0] = twin
	for range 6 * replica.RootEvery {
		a.result(twin, a.Put([]byte("other"), "x"), 1)
	}
	twin.LogEvent(replica.Tick, 0)
	a.Settle()
	keeper := &tailKeeper{State: a.State}
	a.State = keeper
	follower.LogEvent(replica.Install, 0)
	if a.State = keeper.State; follower.Installed() == 0 || follower.Term() != term {
		t.Fatal("it has installed no snapshot in that term")
	}
	if !slices.Equal(keeper.gaveUp, []uint64{undone}) {
		t.Fatalf("the write at %d is undone, and those at %v are given up", undone, keeper.gaveUp)
	}
	a.reads("old")
}
