// Package merkle commits to a list with one hash, and shows that an element is in it.
//
//	leaf = SHA-256(0x00 body)
//	node = SHA-256(0x01 left right)
//	path = list of siblings, from the leaf up; then a number whose bit i says that sibling i is on the left
package merkle

import (
	"math/bits"
	"slices"

	"quayside.example/ledgerwatch/wire"
)

// MaxPath is the greatest number of siblings in a [Path].
const MaxPath = 32

const leafTag, nodeTag = 0, 1

// Leaf returns the Merkle leaf for body.
func Leaf(body []byte) wire.Hash {
	var buf [640]byte // enough for most versions
	return wire.Sum(append(append(buf[:0], leafTag), body...))
}

func node(left, right wire.Hash) wire.Hash {
	var b [65]byte
	b[0] = nodeTag
	copy(b[1:], left[:])
	copy(b[33:], right[:])
	return wire.Sum(b[:])
}

// A Path leads from a leaf up to a root.
type Path struct {
	Siblings []wire.Hash
	Lefts    uint64 // bit i is set if Siblings[i] is the left child
}

// Root returns the root that the path reaches from leaf.
func (p *Path) Root(leaf wire.Hash) wire.Hash {
	for i, sibling := range p.Siblings {
		if p.Lefts>>i&1 == 1 {
			leaf = node(sibling, leaf)
		} else {
			leaf = node(leaf, sibling)
		}
	}
	return leaf
}

// Append appends the path's encoding.
func (p *Path) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendHashes(b, p.Siblings), p.Lefts)
}

// Read decodes the path.
func (p *Path) Read(r *wire.Reader) {
	p.Siblings = r.Hashes(MaxPath)
	p.Lefts = r.UintBelow(1 << len(p.Siblings))
}

// ReadRoot decodes a path, and returns only the root that it reaches from leaf.
func ReadRoot(r *wire.Reader, leaf wire.Hash) wire.Hash {
	var room [MaxPath]wire.Hash
	p := Path{Siblings: room[:r.Count(MaxPath)]}
	for i := range p.Siblings {
		r.Fill(p.Siblings[i][:])
	}
	p.Lefts = r.UintBelow(1 << len(p.Siblings))
	return p.Root(leaf)
}

// A Tree is a Merkle tree that pairs neighbours level by level; an odd one out
// moves up unchanged.
type Tree struct {
	leaves int
	hashes []wire.Hash // every level in turn, leaves first
}

// NewTree returns the tree over one or more leaves.
func NewTree(leaves []wire.Hash) (t Tree) {
	t.Rebuild(leaves)
	return t
}

// Rebuild is [NewTree] in the memory of a tree that is no longer needed.
func (t *Tree) Rebuild(leaves []wire.Hash) {
	*t = grow(append(slices.Grow(t.hashes[:0], treeSize(len(leaves))), leaves...))
}

// Over returns the tree over the leaves of one or more bodies.
func Over(bodies [][]byte) Tree {
	hashes := make([]wire.Hash, len(bodies), treeSize(len(bodies)))
	for i, body := range bodies {
		hashes[i] = Leaf(body)
	}
	return grow(hashes)
}

// grow appends the upper levels to the leaves.
func grow(hashes []wire.Hash) Tree {
	leaves := len(hashes)
	for level := hashes; len(level) > 1; {
		start := len(hashes)
		for ; len(level) > 1; level = level[2:] {
			hashes = append(hashes, node(level[0], level[1]))
		}
		hashes = append(hashes, level...)
		level = hashes[start:]
	}
	return Tree{leaves: leaves, hashes: hashes}
}

// treeSize is enough hashes for any tree.
func treeSize(leaves int) int { return 2*leaves - 1 + height(leaves) }

// height is the length of the longest path in a tree.
func height(leaves int) int { return bits.Len(uint(leaves - 1)) }

// Root returns the tree's root.
func (t Tree) Root() wire.Hash { return t.hashes[len(t.hashes)-1] }

// Path returns the path from leaf i to the root.
func (t Tree) Path(i int) Path { return t.PathBelow(i, Path{}) }

// PathBelow returns the path from leaf i to the root, and on along upper.
func (t Tree) PathBelow(i int, upper Path) Path {
	var p Path
	if n := height(t.leaves) + len(upper.Siblings); n > 0 {
		p.Siblings = make([]wire.Hash, 0, n)
	}
	for start, width := 0, t.leaves; width > 1; start, width, i = start+width, (width+1)/2, i/2 {
		if i^1 < width {
			p.Lefts |= uint64(i&1) << len(p.Siblings)
			p.Siblings = append(p.Siblings, t.hashes[start+(i^1)])
		}
	}
	return Path{Siblings: append(p.Siblings, upper.Siblings...), Lefts: p.Lefts | upper.Lefts<<len(p.Siblings)}
}
