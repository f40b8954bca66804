package reference

import (
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A long value is cut into items of [trie.MaxValue] bytes, up to one that is shorter or absent. Their keys share
// the first eight bytes, so a proof needs the path to them only once.

// partCost is what each item after the first adds to a proof, with its share of the branches above it.
const partCost = trie.MaxValue + 128

// maxParts is how many keys a long value has. Only an invented state root fills them all.
const maxParts = 1 << 16

func partKey(key wire.Hash, n int) wire.Hash {
	key[8] ^= byte(n >> 8)
	key[9] ^= byte(n)
	return key
}

func joinParts(part func(n int) []byte) (value []byte) {
	for n := 0; len(value) == n*trie.MaxValue && n < maxParts; n++ {
		value = append(value, part(n)...)
	}
	return value
}

func (s *state) peekLong(key wire.Hash) []byte {
	return joinParts(func(n int) []byte {
		part, err := s.peek(partKey(key, n))
		s.fail(err)
		return part
	})
}

func (s *state) getLong(key wire.Hash) []byte {
	return joinParts(func(n int) []byte { return s.getPart(key, n) })
}

func (s *state) getPart(key wire.Hash, n int) []byte {
	most := s.cost + partCost
	part := s.get(partKey(key, n))
	if n > 0 {
		s.cost = min(s.cost, most)
	}
	return part
}

// setLong replaces a long value, or removes it if the new one is empty.
func (s *state) setLong(key wire.Hash, value []byte) {
	for n := 0; len(s.getPart(key, n)) > 0 || len(value) > 0; n++ {
		size := min(len(value), trie.MaxValue)
		if size == 0 {
			s.remove(partKey(key, n))
		} else {
			s.set(partKey(key, n), value[:size])
		}
		value = value[size:]
	}
}
