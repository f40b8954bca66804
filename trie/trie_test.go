package trie

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/wire"
)

// testKey gives ordinary keys, and keys ground to share 5 or 62 nibbles.
func testKey(i int) wire.Hash {
	key := wire.Sum(fmt.Append(nil, i))
	switch i % 3 {
	case 1:
		key[0], key[1], key[2] = 0xab, 0xcd, key[2]&15
	case 2:
		key = wire.Hash{31: byte(i)}
	}
	return key
}

func sorted(m map[wire.Hash]Item) []Item { return slices.SortedFunc(maps.Values(m), Compare) }

func drawChanges(t *rapid.T) []Item {
	changes, deletes := map[wire.Hash]Item{}, rapid.IntRange(0, 4).Draw(t, "deletes")
	first := rapid.IntRange(0, 90).Draw(t, "first")
	for i := range rapid.IntRange(0, 90).Draw(t, "count") {
		c := Item{Key: testKey((first + i) % 120)}
		if rapid.IntRange(0, 3).Draw(t, "kind") >= deletes {
			c.Value = make([]byte, rapid.SampledFrom([]int{1, 2, MaxValue}).Draw(t, "size"))
		}
		changes[c.Key] = c
	}
	return sorted(changes)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// definedRoot follows the package comment, and shares no logic with Apply.
func definedRoot(items []Item, depth int) wire.Hash {
	if len(items) == 0 {
		return Empty
	}
	if len(items) <= 16 {
		return wire.Sum(wire.AppendList([]byte{'L'}, items, (*Item).Append))
	}
	b := []byte{'B', 0, 0}
	for i, digit := range []byte("0123456789abcdef") {
		part := slices.DeleteFunc(slices.Clone(items), func(c Item) bool { return c.Key.String()[depth] != digit })
		if hash := definedRoot(part, depth+1); hash != Empty {
			b[2-i/8] |= 1 << (i % 8)
			b = wire.AppendCount(append(b, hash[:]...), len(part))
		}
	}
	return wire.Sum(b)
}

func TestRootDependsOnContentsAlone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, root, model := must(Open(nil)), Empty, map[wire.Hash]Item{}
		history := map[wire.Hash]map[wire.Hash]Item{}
		for range 5 {
			changes := drawChanges(t)
			for _, c := range changes {
				if model[c.Key] = c; c.Value == nil {
					delete(model, c.Key)
				}
			}
			if root = must(s.Advance(root, changes)); root != definedRoot(sorted(model), 0) {
				t.Fatalf("wrong root for %d items", len(model))
			}
			history[root] = maps.Clone(model)
		}
		for root, model := range history {
			for i := range 120 {
				if got := must(s.Get(root, testKey(i))); !bytes.Equal(got.Value, model[testKey(i)].Value) {
					t.Fatalf("key %d: got %+v", i, got)
				}
			}
		}
	})
}

func TestProofNodesAreEnoughAndAllNeeded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		full := must(Open(nil))
		start := must(full.Advance(Empty, drawChanges(t)))
		steps, key := [][]Item{drawChanges(t), drawChanges(t)}, testKey(rapid.IntRange(0, 119).Draw(t, "key"))
		replay := func(s State) (root wire.Hash, err error) {
			root = start
			for _, changes := range steps {
				if _, err = s.Get(root, key); err != nil {
					return root, err
				}
				if root, err = s.Advance(root, changes); err != nil {
					return root, err
				}
			}
			return root, nil
		}
		r := RecordOpened(full)
		want, proofNodes := must(replay(r)), r.ProofNodes()
		if got := must(replay(must(Open(proofNodes)))); got != want {
			t.Fatal("the proof nodes give another root")
		}
		if len(proofNodes) == 0 {
			return
		}
		i := rapid.IntRange(0, len(proofNodes)-1).Draw(t, "proof node")
		if _, err := replay(must(Open(slices.Delete(slices.Clone(proofNodes), i, i+1)))); !errors.Is(err, ErrMissing) {
			t.Fatalf("without proof node %d: %v", i, err)
		}
	})
}

// The reference bounds a proof by this sum.
func TestCostsBoundTheProofNodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		full := must(Open(nil))
		root := must(full.Advance(Empty, drawChanges(t)))
		changes := drawChanges(t)
		changes = changes[:min(len(changes), rapid.IntRange(1, 90).Draw(t, "most"))]
		r, cost := RecordOpened(full), 0
		for _, c := range changes {
			found := must(r.Get(root, c.Key))
			if cost += found.Cost; c.Value == nil && found.Value != nil {
				cost += MaxNodeSize
			}
		}
		must(r.Advance(root, changes))
		if size := len(bytes.Join(r.ProofNodes(), nil)); size > cost {
			t.Fatalf("%d bytes of proof nodes at a cost of %d", size, cost)
		}
	})
}

func numbered(n int) []Item {
	items := make([]Item, n)
	for i := range items {
		items[i] = Item{Key: wire.Sum(fmt.Append(nil, i)), Value: fmt.Append(nil, i)}
	}
	slices.SortFunc(items, Compare)
	return items
}

// The root of a fixed set of items pins the format.
func TestGoldenRoot(t *testing.T) {
	const want = "8b7e70648c47607e7a42551d22044f23c9f673b3f677b39b99a8540c28538080"
	if got := must(must(Open(nil)).Advance(Empty, numbered(1000))); got.String() != want {
		t.Fatalf("root %s, want %s", got, want)
	}
}

func TestEveryCorruptByteIsNoticed(t *testing.T) {
	full, items := must(Open(nil)), numbered(400)
	root, r := must(full.Advance(Empty, items)), RecordOpened(full)
	must(r.Get(root, items[7].Key))
	for i, proofNode := range r.ProofNodes() {
		for j := range proofNode {
			proofNode[j] ^= 1
			if s, err := Open(r.ProofNodes()); err == nil {
				if _, err := s.Get(root, items[7].Key); !errors.Is(err, ErrMissing) {
					t.Fatalf("proof node %d, byte %d: %v", i, j, err)
				}
			}
			proofNode[j] ^= 1
		}
	}
}

func TestGroundKeysOpenSmall(t *testing.T) {
	items := make([]Item, 256)
	for i := range items {
		items[i] = Item{Key: wire.Hash{31: byte(i)}, Value: []byte{1}}
	}
	full := must(Open(nil))
	root, r := must(full.Advance(Empty, items)), RecordOpened(full)
	must(r.Get(root, items[0].Key))
	if size := len(bytes.Join(r.ProofNodes(), nil)); size > 4096 {
		t.Fatalf("the longest possible path opens in %d bytes", size)
	}
}

func TestHostileNodes(t *testing.T) {
	leaf := func(items ...Item) *Node { return &Node{Items: items} }
	item := func(first byte) Item { return Item{Key: wire.Hash{first}, Value: []byte{1}} }
	// over puts a branch above nodes[0], which it counts as count items.
	over := func(count uint64, nodes ...*Node) []*Node {
		children := &[Fanout]Ref{{Hash: nodes[0].Hash(), Count: count}, {Hash: wire.Hash{1}, Count: 16}}
		return append([]*Node{{Children: children}}, nodes...)
	}
	deep := over(1, leaf(item(0)))
	for i := range uint64(MaxDepth + 1) {
		deep = over(17+16*i, deep...)
	}
	for name, c := range map[string]struct {
		nodes []*Node
		want  error
	}{
		"empty leaf":     {[]*Node{leaf()}, wire.ErrMalformed},
		"large leaf":     {[]*Node{leaf(numbered(17)...)}, wire.ErrMalformed},
		"unsorted":       {[]*Node{leaf(item(2), item(1))}, wire.ErrMalformed},
		"repeated key":   {[]*Node{leaf(item(1), item(1))}, wire.ErrMalformed},
		"absent item":    {[]*Node{leaf(Item{})}, wire.ErrMalformed},
		"small branch":   {[]*Node{{Children: &[Fanout]Ref{{Hash: wire.Hash{1}, Count: 16}}}}, wire.ErrMalformed},
		"count of zero":  {over(0, leaf(item(0))), wire.ErrMalformed},
		"count too high": {over(1<<63, leaf(item(0))), wire.ErrMalformed},
		"false count":    {over(2, leaf(item(0))), ErrShape},
		"misplaced":      {over(2, leaf(item(0), item(0x10))), ErrShape},
		"too deep":       {deep, ErrShape},
	} {
		var proofNodes [][]byte
		for _, n := range c.nodes {
			proofNodes = append(proofNodes, n.Append(nil))
		}
		s, err := Open(proofNodes)
		advanceErr := err
		if err == nil {
			_, err = s.Get(c.nodes[0].Hash(), wire.Hash{})
			_, advanceErr = s.Advance(c.nodes[0].Hash(), []Item{{}})
		}
		if !errors.Is(err, c.want) || !errors.Is(advanceErr, c.want) {
			t.Errorf("%s: got %v and %v, want %v", name, err, advanceErr, c.want)
		}
	}
}

func TestUnsortedChangesAreRefused(t *testing.T) {
	c := numbered(2)
	for _, changes := range [][]Item{{c[1], c[0]}, {c[0], c[0]}} {
		if _, err := must(Open(nil)).Advance(Empty, changes); err == nil {
			t.Error("accepted")
		}
	}
}

// FuzzOpen hangs one arbitrary node under every child of another.
func FuzzOpen(f *testing.F) {
	branch := (&Node{Children: &[Fanout]Ref{{Hash: wire.Hash{1}, Count: 2}, 9: {Hash: wire.Hash{2}, Count: 15}}}).Append(nil)
	f.Add(branch, (&Node{Items: numbered(2)}).Append(nil), []byte{0})
	f.Add(branch, branch, []byte{0x90})
	f.Fuzz(func(t *testing.T, top, below, key []byte) {
		n, err := Decode(top)
		if err != nil {
			return
		}
		if !bytes.Equal(n.Append(nil), top) || len(top) > MaxNodeSize {
			t.Fatal("a second encoding was accepted")
		}
		for i := 0; n.Children != nil && i < Fanout; i++ {
			if !n.Children[i].IsEmpty() {
				n.Children[i].Hash = wire.Sum(below)
			}
		}
		s, err := Open([][]byte{n.Append(nil), below})
		if err != nil {
			return
		}
		for size := range 2 {
			c := Item{Value: make([]byte, size)}
			copy(c.Key[:], key)
			if root, err := s.Advance(n.Hash(), []Item{c}); err == nil {
				if got, err := s.Get(root, c.Key); err != nil || len(got.Value) != size {
					t.Fatalf("after a change: %+v, %v", got, err)
				}
			}
		}
	})
}
