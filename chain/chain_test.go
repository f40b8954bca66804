package chain_test

import (
	"crypto/sha256"
	"math/bits"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

var (
	union, private = chartertest.New(4, 4, 1, 300)
	server         = signer(1)
	held           = union.ShardsOf(server.Member)
	incarnation    = chain.Incarnation{1, 2, 3}
)

func signer(id charter.ID) chain.Signer {
	return chain.Signer{Member: id, Union: union.Union(), Key: private[id]}
}

func hash(n int) wire.Hash { return wire.Sum(wire.AppendCount(nil, n)) }

// TestFormat follows the package comment by hand, as another implementation would.
func TestFormat(t *testing.T) {
	sum := func(parts ...[]byte) []byte {
		h := sha256.Sum256(slices.Concat(parts...))
		return h[:]
	}
	prev, digest, left, right := hash(1), hash(2), hash(3), hash(4)
	link := sum([]byte{2}, prev[:], []byte{0, 0, 0, 0, 0, 0, 1, 2}, digest[:])
	if got := (chain.Head{Position: 257, Hash: prev}).Next(digest); got != (chain.Head{Position: 258, Hash: wire.Hash(link)}) {
		t.Errorf("the next head is %v, not %x", got, link)
	}
	leaf := sum([]byte{0, byte(held[0]), 7, 0x82, 0x02}, link)
	root := sum([]byte{1}, sum([]byte{1}, left[:], leaf), right[:])
	a := chain.Authenticator{
		Stream: chain.Stream{Server: 1, Incarnation: incarnation, Shard: held[0], Number: 7}, Position: 258, Prev: prev, Digest: digest,
		Path:      chain.Path{Siblings: []wire.Hash{left, right}, Lefts: 0b01},
		Signature: server.Sign(keys.ForSeal, wire.Hash(sum([]byte{1}, incarnation[:], root))),
	}
	if err := a.Check(chain.NewChecker(union)); err != nil {
		t.Error(err)
	}
}

func TestAHeadCommitsToItsWholeHistory(t *testing.T) {
	head := func(entries []int) (h chain.Head) {
		for _, entry := range entries {
			h = h.Next(hash(entry))
		}
		return h
	}
	history := rapid.SliceOfN(rapid.IntRange(0, 1), 0, 4) // few enough that equal and nearly equal ones are common
	rapid.Check(t, func(t *rapid.T) {
		a, b := history.Draw(t, "a"), history.Draw(t, "b")
		if (head(a).Hash == head(b).Hash) != slices.Equal(a, b) || head(a).Position != uint64(len(a)) {
			t.Fatalf("the heads are %v and %v", head(a), head(b))
		}
	})
}

func TestEveryLeafHasItsOwnPathToTheRoot(t *testing.T) {
	var leaves []wire.Hash
	roots := map[wire.Hash]bool{}
	for n := 1; n <= 70; n++ {
		leaves = append(leaves, hash(n))
		tree := chain.NewTree(leaves)
		if roots[tree.Root()] || !slices.Equal(tree.Leaves(), leaves) {
			t.Fatalf("the tree of %d leaves repeats a root or changes its leaves", n)
		}
		roots[tree.Root()] = true
		for i, leaf := range leaves {
			path := tree.Path(i)
			if path.Root(leaf) != tree.Root() || len(path.Siblings) > bits.Len(uint(n-1)) {
				t.Fatalf("leaf %d of %d: the path of %d siblings is wrong", i, n, len(path.Siblings))
			}
			if n > 1 && path.Root(leaves[(i+1)%n]) == tree.Root() {
				t.Fatalf("leaf %d of %d: its path serves its neighbour too", i, n)
			}
		}
	}
}

func TestALeafCannotPassForANode(t *testing.T) {
	left, right := hash(1), hash(2)
	if chain.Leaf(slices.Concat(left[:], right[:])) == chain.NewTree([]wire.Hash{left, right}).Root() {
		t.Error("a leaf and a node hash alike")
	}
}

func TestThenJoinsPathsAndSharesNoMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func(name string) chain.Path {
			siblings := rapid.SliceOfN(rapid.Map(rapid.IntRange(0, 99), hash), 0, chain.MaxPath/2).Draw(t, name)
			return chain.Path{Siblings: slices.Grow(siblings, chain.MaxPath), Lefts: rapid.Uint64Max(1<<len(siblings)-1).Draw(t, "lefts")}
		}
		lower, upper := draw("lower"), draw("upper")
		joined := lower.Then(upper)
		lower.Then(draw("another"))
		if joined.Root(hash(0)) != upper.Root(lower.Root(hash(0))) {
			t.Fatal("the joined path leads elsewhere")
		}
	})
}
