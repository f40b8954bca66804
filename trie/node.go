// Package trie commits to a shard's state with one hash, the root, and opens
// parts of that commitment to a verifier. It does no I/O. The state is a set of
// items, each a hashed key and a small value whose meaning is package reference's.
//
// # Shape
//
// Items are placed by the nibbles of their hashed keys, high nibble first.
// The items that share a path form a subtree. A subtree of 1 to 16 items is
// a leaf; a larger one is a branch with a child for each next nibble in use. So
// the shape, and with it the root, depends on the contents alone.
//
// Grinding keys cannot widen a node. It can only lengthen a path, by a branch
// of 36 bytes or so for every sixteenfold increase in work.
//
// # Encoding
//
// In the shapes of package wire:
//
//	item   = key[32] value (a string of 1 to 256 bytes)
//	leaf   = 'L' list of 1 to 16 items, by ascending key
//	branch = 'B' present[2] then, for each child present: hash[32] count
//
// Bit i of present, read big-endian, says that child i exists. A count is the
// number of items under that child; it lets a deletion see whether a branch
// has shrunk to a leaf without opening its other children. A node's hash is the
// SHA-256 of its encoding. The root is the top node's hash, or [Empty].
package trie

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/wire"
)

const (
	// Fanout is the number of children that a branch can have.
	Fanout = 16
	// LeafSize is the most items that a leaf holds.
	LeafSize = 16
	// MaxDepth is the most nibbles in a node's path. Only 16 keys share 63
	// nibbles, so a node at that depth is a leaf.
	MaxDepth = 63
	// MaxValue is the most bytes in an item's value.
	MaxValue = 256
	// MaxNodeSize bounds a node's encoding. A full leaf is the largest.
	MaxNodeSize = leafHead + LeafSize*(itemHead+MaxValue)

	leafHead      = 2                    // the tag and the count
	itemHead      = len(wire.Hash{}) + 2 // the key and the value's length, at most
	maxBranchSize = 3 + Fanout*(len(wire.Hash{})+8)

	maxCount  = 1 << 56 // keeps sums of counts far from overflow
	leafTag   = 'L'
	branchTag = 'B'
)

// Empty is the root of the trie without items: all zeros.
var Empty wire.Hash

var (
	// ErrMissing is wrapped when a root or a node is not available.
	ErrMissing = errors.New("state is not available")
	// ErrShape is wrapped when a node cannot stand where its parent puts it. No
	// honest server computes such a root.
	ErrShape = errors.New("not the shape of a trie")
)

// An Item is what the state holds under one key. Nobody changes its value's bytes.
type Item struct {
	Key   wire.Hash
	Value []byte // empty only in a list of changes, where it removes the item
	// Notes are a store's, on where it keeps what the value names. They are never hashed, and stay with the item for as long as its value does.
	Notes [3]uint64
}

// Append appends the item's encoding.
func (c *Item) Append(b []byte) []byte { return wire.AppendBytes(append(b, c.Key[:]...), c.Value) }

// Read decodes an item, whose value shares the reader's memory.
func (c *Item) Read(r *wire.Reader) { *c = Item{Key: r.Hash(), Value: r.Bytes(MaxValue)} }

// Compare orders items by key.
func Compare(a, b Item) int { return bytes.Compare(a.Key[:], b.Key[:]) }

func ascending(list []Item) bool {
	for i := 1; i < len(list); i++ {
		if bytes.Compare(list[i-1].Key[:], list[i].Key[:]) >= 0 {
			return false
		}
	}
	return true
}

// A Ref names a subtree. The zero Ref is the empty one.
type Ref struct {
	Hash  wire.Hash
	Count uint64 // items in the subtree; not needed in the Ref of a root
	// Place and Hint say where a store keeps the node. They are never hashed.
	Place, Hint uint64
}

// IsEmpty reports whether the subtree has no items.
func (r Ref) IsEmpty() bool { return r.Hash == Empty }

// A Node is a leaf or a branch. What has been hashed of it never changes.
type Node struct {
	Items    []Item       // of a leaf
	Children *[Fanout]Ref // of a branch; nil in a leaf
	Count    uint64       // items at or under this node
}

// Append appends the node's encoding.
func (n *Node) Append(b []byte) []byte {
	if n.Children == nil {
		b = wire.AppendCount(append(b, leafTag), len(n.Items))
		for i := range n.Items {
			b = n.Items[i].Append(b)
		}
		return b
	}
	b = append(b, branchTag, 0, 0)
	at, present := len(b)-2, uint16(0)
	for i := range n.Children {
		if child := &n.Children[i]; !child.IsEmpty() {
			present |= 1 << i
			b = wire.AppendUint(append(b, child.Hash[:]...), child.Count)
		}
	}
	binary.BigEndian.PutUint16(b[at:], present)
	return b
}

// sizeBound is at least the length of the node's encoding.
func (n *Node) sizeBound() int {
	if n.Children != nil {
		return maxBranchSize
	}
	size := leafHead
	for i := range n.Items {
		size += itemHead + len(n.Items[i].Value)
	}
	return size
}

// Hash returns the digest of the node's encoding.
func (n *Node) Hash() wire.Hash {
	var buf [MaxNodeSize]byte
	return wire.Sum(n.Append(buf[:0]))
}

// Read decodes a node and checks all that does not depend on where it stands.
func (n *Node) Read(r *wire.Reader) {
	*n = Node{}
	switch r.Byte() {
	case leafTag:
		n.Items = wire.ReadList(r, LeafSize, func(c *Item, r *wire.Reader) {
			if c.Read(r); len(c.Value) == 0 {
				r.Fail("an absent item in a leaf")
			}
		})
		if n.Count = uint64(len(n.Items)); n.Count == 0 || !ascending(n.Items) {
			r.Fail("a leaf that is empty or out of order")
		}
	case branchTag:
		present := uint16(r.Byte())<<8 | uint16(r.Byte())
		n.Children = new([Fanout]Ref)
		for i := range n.Children {
			if present&(1<<i) == 0 {
				continue
			}
			child := Ref{Hash: r.Hash(), Count: r.UintBelow(maxCount)}
			if child.IsEmpty() || child.Count == 0 {
				r.Fail("an empty child")
			}
			n.Children[i] = child
			n.Count += child.Count
		}
		if n.Count <= LeafSize {
			r.Fail("a branch that should be a leaf")
		}
	default:
		r.Fail("neither a leaf nor a branch")
	}
}

// Decode returns the node that b encodes, which keeps b.
func Decode(b []byte) (*Node, error) {
	n, r := new(Node), wire.NewReader(b)
	n.Read(r)
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("trie node: %w", err)
	}
	return n, nil
}

// Check reports whether a decoded node may stand at a path under ref.
func (n *Node) Check(ref Ref, at Path) error {
	switch {
	case at.Depth > 0 && n.Count != ref.Count:
		return fmt.Errorf("%w: node %s has %d items where its parent counts %d", ErrShape, ref.Hash.Short(), n.Count, ref.Count)
	case n.Children != nil && at.Depth >= MaxDepth:
		return fmt.Errorf("%w: branch %s is too deep", ErrShape, ref.Hash.Short())
	// A leaf is sorted, so its ends speak for the items between them.
	case n.Children == nil && !(at.Holds(&n.Items[0].Key) && at.Holds(&n.Items[len(n.Items)-1].Key)):
		return fmt.Errorf("%w: leaf %s holds a key of another path", ErrShape, ref.Hash.Short())
	}
	return nil
}
