package reference_test

import (
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// An endless state has a full part under each of the 65,536 keys of the list of unfinished transactions.
type endless struct {
	trie.State
	t     *testing.T
	parts int
}

func (e *endless) Get(root, key wire.Hash) (trie.Found, error) {
	const kindUnfinished = 7
	if trie.Nibble(&key, 0) != kindUnfinished {
		return e.State.Get(root, key)
	}
	if e.parts++; e.parts > 1<<16 {
		e.t.Fatal("it reads the parts a second time, and will go on until memory is full")
	}
	return trie.Found{Value: make([]byte, trie.MaxValue)}, nil
}

// C1704
func TestALongValueInAnInventedStateEnds(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	union := evidencetest.NewUnion(c)
	state := &endless{State: union.Shards[0].State, t: t}
	m, err := reference.Open(union.Shards[0].Checker, 0, state, union.Run(0).Checkpoint, epoch.Notarize)
	if err != nil {
		t.Fatal(err)
	}
	if m.Unfinished(); state.parts == 0 {
		t.Fatal("it has not read the list")
	}
}
