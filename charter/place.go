package charter

import (
	"bytes"
	"encoding/binary"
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
