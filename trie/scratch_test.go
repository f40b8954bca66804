package trie

import (
	"testing"

	"pgregory.net/rapid"
)

func TestScratchAgreesWithAStateThatKeepsEveryRootAndHoldsOnlyTheLast(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stored := must(Open(nil))
		root := must(stored.Advance(Empty, drawChanges(t)))
		scratch := &Scratch{Stored: stored.(*opened)}
		for range 8 {
			changes := drawChanges(t)
			next := must(scratch.Advance(root, changes))
			if root = must(stored.Advance(root, changes)); next != root {
				t.Fatal("the roots differ")
			}
		}
		scratch.Shrink()
		reader := RecordOpened(stored)
		for i := range 120 {
			if must(scratch.Get(root, testKey(i))) != must(reader.Get(root, testKey(i))) {
				t.Fatalf("key %d differs", i)
			}
		}
		if len(scratch.added) > len(reader.ProofNodes()) {
			t.Fatalf("it holds %d nodes of a trie that has %d", len(scratch.added), len(reader.ProofNodes()))
		}
	})
}
