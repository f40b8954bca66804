package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"
)

// Nearly all of a server's bytes are in a few kinds of row whose keys end in a
// number that counts up. These bulk rows stay where the log has them. The index
// holds only their extents, and in one page for all the keys that differ in their
// last byte alone, so it sees a few large rows where there were many small ones.

// bulkLength gives the length of a bulk key by its first byte. A shorter key with
// that byte is an ordinary one, and there is none longer.
var bulkLength = [256]int{'a': 9, 'b': 13, 'c': 13, 'h': 13, 'v': 13, 'w': 13}

// bulkKinds lists those first bytes.
var bulkKinds = [...]byte{'c', 'v', 'w', 'b', 'a', 'h'}

func isBulk(key []byte) bool { return len(key) > 0 && len(key) == bulkLength[key[0]] }

// A BulkKey is a bulk row's key, taken apart.
type BulkKey struct {
	series uint64 // the first byte, above the shard if there is one
	Number uint64
}

// BulkOf takes shard 0 for a kind of row that has none.
func BulkOf(kind byte, shard uint32, number uint64) BulkKey {
	return BulkKey{uint64(kind)<<32 | uint64(shard), number}
}

func parseBulk(key []byte) BulkKey {
	k := BulkKey{uint64(key[0]) << 32, lastNumber(key)}
	if len(key) == 13 {
		k.series |= uint64(binary.BigEndian.Uint32(key[1:]))
	}
	return k
}

// Kind returns the key's first byte.
func (k BulkKey) Kind() byte { return byte(k.series >> 32) }

// Append appends the key.
func (k BulkKey) Append(b []byte) []byte {
	if b = append(b, k.Kind()); bulkLength[k.Kind()] == 13 {
		b = binary.BigEndian.AppendUint32(b, uint32(k.series))
	}
	return numbered(b, k.Number)
}

func (k BulkKey) compare(other BulkKey) int {
	return cmp.Or(cmp.Compare(k.series, other.series), cmp.Compare(k.Number, other.Number))
}

// with returns the key on the same page that ends in a byte. A page goes by the
// name of its first key.
func (k BulkKey) with(last byte) BulkKey { return BulkKey{k.series, k.Number&^0xff | uint64(last)} }

// pageAround returns the page that a bound of a range falls within, if any.
func pageAround(bound []byte) (page BulkKey, ok bool) {
	if len(bound) == 0 || bulkLength[bound[0]] == 0 || len(bound) < bulkLength[bound[0]] {
		return page, false
	}
	return parseBulk(bound[:bulkLength[bound[0]]]).with(0), true
}

func numbered(key []byte, n uint64) []byte { return binary.BigEndian.AppendUint64(key, n) }

// lastNumber returns the number that a key ends in.
func lastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func within(key, lo, hi []byte) bool {
	return bytes.Compare(lo, key) <= 0 && bytes.Compare(key, hi) < 0
}

// An extent says where the value of one of a page's keys is.
type extent struct {
	at   address
	when address // of the write in the log, which tells its order; 0 once it is in the index
	size int32   // or deleted
	last byte    // of the key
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

// A stored page is any number of chunks, and the later wins. So Pebble's merge, which
// concatenates, changes a page without reading it.
//
//	chunk = count, widths[1], base, each key's last byte, then for each: size+1, address less base
//
// Within a chunk those two have fixed widths, so a key is found without decoding the others.
type chunk struct {
	lasts, fields           []byte
	base                    address
	sizeWidth, addressWidth int
}

func widthOf(n uint64) int { return (bits.Len64(n) + 7) / 8 }

// appendExtents encodes changes to a page as one chunk.
func appendExtents(b []byte, list []extent) []byte {
	var top address
	base, largest := noLimit, int32(deleted)
	for _, e := range list {
		if e.size != deleted {
			base, top, largest = min(base, e.at), max(top, e.at), max(largest, e.size)
		}
	}
	base = min(base, top)
	sizeWidth, addressWidth := widthOf(uint64(largest+1)), widthOf(uint64(top-base))
	b = append(binary.AppendUvarint(b, uint64(len(list))), byte(sizeWidth<<4|addressWidth))
	b = binary.AppendUvarint(b, uint64(base))
	for _, e := range list {
		b = append(b, e.last)
	}
	for _, e := range list {
		b = binary.LittleEndian.AppendUint64(b, uint64(e.size+1))[:len(b)+sizeWidth]
		b = binary.LittleEndian.AppendUint64(b, uint64(e.at-base))[:len(b)+addressWidth]
	}
	return b
}

var errPage = errors.New("a page of the index is malformed")

// eachChunk visits the chunks of a stored page, oldest first.
func eachChunk(stored []byte, visit func(chunk)) error {
	for in := (varints{Rest: stored}); len(in.Rest) > 0; {
		count, widths := in.Uint(), int(in.Byte())
		c := chunk{base: address(in.Uint()), lasts: in.Take(count), sizeWidth: widths >> 4, addressWidth: widths & 15}
		c.fields = in.Take(uint64(len(c.lasts) * (c.sizeWidth + c.addressWidth)))
		if in.Failed || c.sizeWidth > 4 || c.addressWidth > 8 {
			return errPage
		}
		visit(c)
	}
	return nil
}

func (c *chunk) extent(i int) extent {
	fields := c.fields[i*(c.sizeWidth+c.addressWidth):]
	e := extent{last: c.lasts[i], size: int32(littleEndian(fields, c.sizeWidth)) - 1}
	if e.size != deleted {
		e.at = c.base + address(littleEndian(fields[c.sizeWidth:], c.addressWidth))
	}
	return e
}

func littleEndian(b []byte, width int) uint64 {
	if len(b) < 8 {
		var whole [8]byte
		b = append(whole[:0], b...)[:8]
	}
	return binary.LittleEndian.Uint64(b) & (1<<(8*width) - 1)
}

// findExtent returns what a stored page has for the key that ends in a byte.
func findExtent(stored []byte, last byte) (found extent, err error) {
	err = eachChunk(stored, func(c chunk) {
		if i := bytes.LastIndexByte(c.lasts, last); i >= 0 {
			found = c.extent(i)
		}
	})
	return found, err
}

// read applies the changes in a stored page.
func (p *page) read(stored []byte) error {
	return eachChunk(stored, func(c chunk) {
		for i := range c.lasts {
			p.note(c.extent(i))
		}
	})
}
