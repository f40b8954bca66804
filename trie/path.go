package trie

import (
	"bytes"

	"quayside.example/ledgerwatch/wire"
)

// A Path leads from the root to a subtree. The zero Path is the root's.
type Path struct {
	Prefix wire.Hash // only its first Depth nibbles count
	Depth  int
}

// Nibble returns the child that leads to key from a branch at the given depth.
func Nibble(key *wire.Hash, depth int) int {
	if depth%2 == 0 {
		return int(key[depth/2] >> 4)
	}
	return int(key[depth/2] & 15)
}

// Child returns the path one nibble longer.
func (p Path) Child(i int) Path {
	b := &p.Prefix[p.Depth/2]
	if p.Depth%2 == 0 {
		*b = byte(i) << 4
	} else {
		*b = *b&0xf0 | byte(i)
	}
	p.Depth++
	return p
}

// Holds reports whether key belongs in the subtree at p.
func (p Path) Holds(key *wire.Hash) bool {
	whole := p.Depth / 2
	return bytes.Equal(p.Prefix[:whole], key[:whole]) && (p.Depth%2 == 0 || p.Prefix[whole]>>4 == key[whole]>>4)
}

// Split divides sorted items that all belong at p among its children.
func (p Path) Split(list []Item) (parts [Fanout][]Item) {
	for len(list) > 0 {
		i, n := Nibble(&list[0].Key, p.Depth), 1
		for n < len(list) && Nibble(&list[n].Key, p.Depth) == i {
			n++
		}
		parts[i], list = list[:n:n], list[n:]
	}
	return parts
}
