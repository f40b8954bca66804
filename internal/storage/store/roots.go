package store

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A root is a checkpoint, with what the copy needs to know of the state there. The zero root is the empty state.
type root struct {
	reference.Point
	ref   trie.Ref
	clock reference.Time
}

func (t *root) checkpoint() reference.Checkpoint {
	return reference.Checkpoint{Index: t.Index, Root: t.ref.Hash}
}

func (t *root) append(b []byte) []byte {
	return wire.AppendUint(appendRef(t.Append(b), t.ref), t.clock)
}

func (t *root) read(r *wire.Reader) {
	t.Read(r)
	t.ref, t.clock = readRef(r), reference.Time(r.Uint())
}

func (c *Copy) newestRoot() *root {
	if len(c.closed) == 0 {
		return &c.stored
	}
	return &c.closed[len(c.closed)-1].root
}

func (c *Copy) storeRoot(t root) {
	c.stored, c.storedExpiry = t, nil
	c.noteExpiry(c.versionsWant()) // the horizon has moved
	c.set(rowRoot, t.Index, t.append(nil))
	c.touch()
}

// rootAt returns the checkpoint at an index, if its records can be read, be it stored or not.
func (c *Copy) rootAt(index uint64) (t root, ok bool) {
	for _, s := range c.closed {
		if s.root.Index == index {
			return s.root, true
		}
	}
	switch {
	case index == c.stored.Index:
		return c.stored, true
	case index == 0:
		return root{}, c.oldest == 0
	}
	row := c.get(rowRoot, index)
	ok = row != nil && c.decode("a checkpoint", row, t.read)
	return t, ok
}

// Nodes returns the trie of a checkpoint that the copy has reached and has not truncated, or else nil. The
// source takes a Ref with only a hash for the root, as [trie.NewRecorder] needs. It belongs to the Store's
// goroutine, and fails with [trie.ErrMissing] once the checkpoint is gone.
func (c *Copy) Nodes(at reference.Checkpoint) trie.Source {
	t, ok := c.rootAt(at.Index)
	if !ok || t.checkpoint() != at {
		return nil
	}
	return &keptTrie{c, c.life, t}
}

type keptTrie struct {
	copy *Copy
	life uint64
	root root
}

func (k *keptTrie) Load(ref trie.Ref) (*trie.Node, error) {
	if now, _ := k.copy.rootAt(k.root.Index); now != k.root || k.copy.life != k.life {
		return nil, fmt.Errorf("%w: the checkpoint at entry %d is no longer kept", trie.ErrMissing, k.root.Index)
	}
	if ref.Place == 0 {
		if ref.Hash != k.root.ref.Hash {
			return nil, fmt.Errorf("%w: %s is not the root at entry %d", trie.ErrMissing, ref.Hash.Short(), k.root.Index)
		}
		ref = k.root.ref
	}
	return source{k.copy}.Load(ref)
}

// Truncated returns the index of the checkpoint before which the ledger has been dropped, or 0.
func (c *Copy) Truncated() uint64 { return c.oldest }

// rootsAtOnce bounds the checkpoints that one call of Truncate passes.
const rootsAtOnce = 1024

// Truncate drops the ledger and the checkpoints before the newest checkpoint that a kept [Final] names, that is stored, and
// whose clock is before a time. [Store.Maintain] then frees their rows, and the values that only they needed.
func (c *Copy) Truncate(before reference.Time) {
	limit := min(c.stored.Index, c.final.Checkpoint.Index)
	if c.oldest >= limit || before <= c.nextRootClock || c.diverged {
		return
	}
	var floor root
	var passed []root
	c.scanFrom(rowRoot, c.oldest+1, func(row []byte) bool {
		var t root
		c.decode("a checkpoint", row, t.read)
		c.nextRootClock = t.clock
		if t.Index > limit || t.clock >= before {
			return false
		}
		// A challenge is answered from a root that a receipt names. So no other may be the oldest.
		// Nor may one that entries which were set aside pass by, as those are replayed from an earlier root.
		if f, _ := c.FinalAfter(t.Index - 1); f.Checkpoint.Index == t.Index && !c.isBypassed(t.Point) {
			floor = t
		}
		passed = append(passed, t)
		return floor.Index == 0 || len(passed) < rootsAtOnce
	})
	if floor.Index == 0 {
		return
	}
	for _, t := range passed {
		if t.Index <= floor.Index {
			c.remove(rowRoot, c.oldest)
			c.oldest = t.Index
		}
	}
	i, _ := c.locate(floor.Index)
	for j := range c.line[:i+1] {
		if m := &c.line[j].settled; m.index != 0 && m.index < floor.Index {
			c.remove(rowFinal, m.index)
			*m = mark{}
		}
	}
	c.line = slices.Delete(c.line, 0, i)
	c.line[0].after = floor.Point
	c.touch()
}
