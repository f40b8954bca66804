package charter

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"quayside.example/ledgerwatch/wire"
)

// Tag returns what is between the braces of a key's first {tag} that is not empty, or nil if it has none.
// A tag runs from an opening brace to the next closing one.
func Tag(key []byte) []byte {
	for {
		_, rest, _ := bytes.Cut(key, []byte("{"))
		tag, rest, closed := bytes.Cut(rest, []byte("}"))
		if !closed {
			return nil
		}
		if len(tag) > 0 {
			return tag
		}
		key = rest
	}
}

// Place returns the number that decides a key's shard: the first eight bytes, big-endian, of the hash of
// "place " and the key's [Tag], or the whole key if it has none. So keys with one tag always share a shard.
// The word makes it independent of the hash on which a shard's trie branches, which so stays uniform.
func Place(key []byte) uint64 {
	if tag := Tag(key); tag != nil {
		key = tag
	}
	var buf [256]byte
	sum := wire.Sum(append(append(buf[:0], "place "...), key...))
	return binary.BigEndian.Uint64(sum[:])
}

// ShardOf returns the shard that owns a key's place.
func (c *Charter) ShardOf(key []byte) Shard { return c.ShardAt(Place(key)) }

// ShardAt returns the shard that owns a place. The shards divide all places into equal ranges, in order.
func (c *Charter) ShardAt(place uint64) Shard {
	s, _ := bits.Mul64(place, uint64(c.shards))
	return Shard(s)
}

// Range returns the first and last places that a shard owns. If there is no such shard, first is above last.
func (c *Charter) Range(s Shard) (first, last uint64) {
	switch {
	case !c.has(s):
		return 1, 0
	case !c.has(s + 1):
		return c.firstPlace(s), math.MaxUint64
	}
	return c.firstPlace(s), c.firstPlace(s+1) - 1
}

// firstPlace is s × 2⁶⁴ ÷ shards, rounded up.
func (c *Charter) firstPlace(s Shard) uint64 {
	place, _ := bits.Div64(uint64(s), uint64(c.shards-1), uint64(c.shards))
	return place
}
