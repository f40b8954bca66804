package storage

import (
	"bytes"
	"encoding/binary"
	"errors"

	"quayside.example/ledgerwatch/charter"
)

// Nearly all of a server's bytes are in a few kinds of row whose keys end in a
// number that counts up. These bulk rows stay where the log has them. The index
// holds only their extents, and in one page for all the keys that differ in their
// last byte alone, so it sees a few large rows where there were many small ones.

// bulkLength gives the length of a bulk key by its first byte. A shorter key with
// that byte is an ordinary one, and there is none longer.
var bulkLength = [256]int{RowVerified: 9, RowDigests: 13, RowNewDigests: 13, rowSeals: 9, rowPiece: 13, rowNode: 9, rowValue: 13, rowVersion: 13}

// bulkKinds lists those first bytes.
var bulkKinds = [...]byte{rowPiece, rowValue, rowVersion, rowNode, rowSeals, RowVerified, RowDigests, RowNewDigests}

func isBulk(key []byte) bool { return len(key) > 0 && len(key) == bulkLength[key[0]] }

// A bulkKey is a bulk row's key, taken apart.
type bulkKey struct {
	series uint64 // the first byte, above the shard if there is one
	number uint64
}

// bulkOf takes shard 0 for a kind of row that has none.
func bulkOf(kind byte, shard charter.Shard, number uint64) bulkKey {
	return bulkKey{uint64(kind)<<32 | uint64(shard), number}
}

func parseBulk(key []byte) bulkKey {
	k := bulkKey{uint64(key[0]) << 32, lastNumber(key)}
	if len(key) == 13 {
		k.series |= uint64(binary.BigEndian.Uint32(key[1:]))
	}
	return k
}

func (k bulkKey) kind() byte { return byte(k.series >> 32) }

func (k bulkKey) append(b []byte) []byte {
	if b = append(b, k.kind()); bulkLength[k.kind()] == 13 {
		b = binary.BigEndian.AppendUint32(b, uint32(k.series))
	}
	return numbered(b, k.number)
}

// with returns the key on the same page that ends in a byte. A page goes by the
// name of its first key.
func (k bulkKey) with(last byte) bulkKey { return bulkKey{k.series, k.number&^0xff | uint64(last)} }

// pageAround returns the page that a bound of a range falls within, if any.
func pageAround(bound []byte) (page bulkKey, ok bool) {
	if len(bound) == 0 || bulkLength[bound[0]] == 0 || len(bound) < bulkLength[bound[0]] {
		return page, false
	}
	return parseBulk(bound[:bulkLength[bound[0]]]).with(0), true
}

func within(key, lo, hi []byte) bool {
	return bytes.Compare(lo, key) <= 0 && bytes.Compare(key, hi) < 0
}

// An extent says where the value of one of a page's keys is.
type extent struct {
	at   address
	size int32 // or deleted
	last byte  // of the key
}

const deleted = -1

// A page holds the extents of its keys. Those with no address are absent.
type page [256]extent

func (p *page) note(e extent) {
	if p[e.last] = e; e.size == deleted {
		p[e.last].at = 0
	}
}

// live appends the extents of the keys that are present.
func (p *page) live(list []extent) []extent {
	for _, e := range p {
		if e.at != 0 {
			list = append(list, e)
		}
	}
	return list
}

// appendExtents encodes changes to a page:
//
//	count, then for each: last byte, size+1 and, unless deleted, the step from the previous address
//
// A stored page is any number of these, and the later wins. So Pebble's merge,
// which concatenates, changes a page without reading it.
func appendExtents(b []byte, list []extent) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	var previous address
	for _, e := range list {
		if b = binary.AppendUvarint(append(b, e.last), uint64(e.size+1)); e.size != deleted {
			b, previous = binary.AppendVarint(b, int64(e.at-previous)), e.at
		}
	}
	return b
}

var errPage = errors.New("a page of the index is malformed")

// eachExtent visits the changes in a stored page, oldest first.
func eachExtent(b []byte, visit func(extent)) error {
	in := varints{rest: b}
	for len(in.rest) > 0 {
		var previous address
		for count := in.uint(); count > 0 && !in.failed; count-- {
			e := extent{last: in.byte(), size: int32(in.uint() - 1)}
			if e.size != deleted {
				step := in.uint()
				previous += address(step>>1 ^ -(step & 1))
				e.at = previous
			}
			if in.failed || e.size < deleted {
				return errPage
			}
			visit(e)
		}
	}
	if in.failed {
		return errPage
	}
	return nil
}
