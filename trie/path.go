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
	return int(key[depth*Bits/8]>>(8-Bits-depth*Bits%8)) & (Fanout - 1)
}

// Child returns the path one nibble longer.
func (p Path) Child(i int) Path {
	b, used := &p.Prefix[p.Depth*Bits/8], p.Depth*Bits%8
	*b = *b&^(0xff>>used) | byte(i)<<(8-Bits-used)
	p.Depth++
	return p
}

// Holds reports whether key belongs in the subtree at p.
func (p Path) Holds(key *wire.Hash) bool {
	whole, part := p.Depth*Bits/8, p.Depth*Bits%8
	return bytes.Equal(p.Prefix[:whole], key[:whole]) && (part == 0 || (p.Prefix[whole]^key[whole])>>(8-part) == 0)
}

// Split divides sorted records that all belong at p among its children.
func (p Path) Split(list []Record) (parts [Fanout][]Record) {
	for len(list) > 0 {
		i, n := Nibble(&list[0].Key, p.Depth), 1
		for n < len(list) && Nibble(&list[n].Key, p.Depth) == i {
			n++
		}
		parts[i], list = list[:n:n], list[n:]
	}
	return parts
}
