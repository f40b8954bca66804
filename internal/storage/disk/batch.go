package disk

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A log file is a run of batches, an end mark, and then zeros or whatever the file held before:
//
//	batch  = header, writes
//	header = salt[8] follows[8] length[4] checksum of the writes[4] checksum of the header[4]
//	write  = 1 key value | 2 key | 3 lo hi         set, delete, delete a range; each with its length
//	       | kind shard number 0                   delete a bulk row
//	       | kind shard number size+1 value checksum[4]
//	       | 4 kind shard number size+1 address    a bulk row whose value and checksum are in an annex
//
// follows is the address at which the batch before it ends. The salt is a secret
// of the disk, so no client can store a value that looks like a batch, and the
// header's checksum covers the batch's own address too, so no batch from a file's earlier
// life can pass for one of this.
//
// The size of a file does not say where the log ends (files.go has the reason). So each
// batch is written with an end mark after it, which the next overwrites. That is a header
// with no writes, which follows what its batch follows.
const (
	headerSize   = 28
	checksumSize = 4

	opSet         = 1
	opDelete      = 2
	opDeleteRange = 3
	opAnnex       = 4

	// MaxBatch bounds the bytes of one Commit, so that an offset in a file fits an address.
	MaxBatch = 1 << 30
)

type salt [8]byte

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum binds bytes to a number, so that good bytes in the wrong place fail too.
func checksum(n uint64, b []byte) uint32 { return crc32.Update(uint32(n^n>>32), castagnoli, b) }

func (k BulkKey) checksum(value []byte) uint32 {
	return checksum(k.series*0x9e3779b97f4a7c15+k.Number, value)
}

// A batch is the bytes of one Commit, and their place in the log.
type batch struct {
	at, follows address
	bytes       []byte

	annexAt address
	annex   []byte // nil if it has no row there
}

func (b *batch) end() address { return b.at + address(len(b.bytes)) }

func (b *batch) addOrdinary(op byte, fields ...[]byte) {
	b.bytes = append(b.bytes, op)
	for _, field := range fields {
		b.bytes = append(binary.AppendUvarint(b.bytes, uint64(len(field))), field...)
	}
}

// addBulk adds a value of that size, or a deletion.
func (b *batch) addBulk(k BulkKey, size int32, value []byte) extent {
	e := extent{when: b.end(), size: size, last: byte(k.Number)}
	if b.bytes = appendBulkHead(b.bytes, k, size); size != deleted {
		e.at = b.end()
		b.bytes = appendChecked(b.bytes, k, value)
	}
	return e
}

func appendBulkHead(b []byte, k BulkKey, size int32) []byte {
	b = binary.AppendUvarint(append(b, k.Kind()), uint64(uint32(k.series)))
	return binary.AppendUvarint(binary.AppendUvarint(b, k.Number), uint64(size+1))
}

// readBulkHead reads what follows the kind.
func readBulkHead(kind byte, when address, in *varints) (BulkKey, extent) {
	k := BulkOf(kind, uint32(in.Uint()), in.Uint())
	return k, extent{when: when, size: int32(in.Uint() - 1), last: byte(k.Number)}
}

// from returns the batch's bytes from an address on, in the log or the annex. It is nil if the batch is, or lacks that address.
func (b *batch) from(at address) []byte {
	switch {
	case b == nil:
	case b.at <= at && at < b.end():
		return b.bytes[at-b.at:]
	case b.annexAt <= at && at < b.annexEnd():
		return b.annex[at-b.annexAt:]
	}
	return nil
}

func appendChecked(b []byte, k BulkKey, value []byte) []byte {
	return binary.LittleEndian.AppendUint32(append(b, value...), k.checksum(value))
}

// reserveTrailer makes room for what withTrailer adds, while the batch is still its owner's alone.
func (b *batch) reserveTrailer() { b.bytes = slices.Grow(b.bytes, headerSize+blockSize) }

// withTrailer returns the finished batch, its end mark, and zeros to the end of a block. To write
// part of a block that it has not cached, the operating system would first read it.
func (b *batch) withTrailer(s salt) []byte {
	all := append(b.bytes, make([]byte, headerSize+(-(b.end()+headerSize))%blockSize)...)
	mark := batch{at: b.end(), follows: b.follows, bytes: all[len(b.bytes):][:headerSize]}
	b.finish(s)
	mark.finish(s)
	return all
}

// isEndMark relies on there being no batch without a write.
func (b *batch) isEndMark() bool { return len(b.bytes) == headerSize }

// finish fills in the header.
func (b *batch) finish(s salt) {
	h := binary.LittleEndian.AppendUint64(append(b.bytes[:0], s[:]...), uint64(b.follows))
	h = binary.LittleEndian.AppendUint32(h, uint32(len(b.bytes)))
	h = binary.LittleEndian.AppendUint32(h, checksum(0, b.bytes[headerSize:]))
	binary.LittleEndian.PutUint32(b.bytes[len(h):], checksum(uint64(b.at), h))
}

// parseBatch reads the batch at the start of rest. It returns nil if there is no
// sound header, and a batch without bytes if only the body is unsound.
func parseBatch(s salt, at address, rest []byte) *batch {
	if len(rest) < headerSize || salt(rest) != s || binary.LittleEndian.Uint32(rest[24:]) != checksum(uint64(at), rest[:24]) {
		return nil
	}
	b := &batch{at: at, follows: address(binary.LittleEndian.Uint64(rest[8:]))}
	length := int(binary.LittleEndian.Uint32(rest[16:]))
	if headerSize <= length && length <= len(rest) && binary.LittleEndian.Uint32(rest[20:]) == checksum(0, rest[headerSize:length]) {
		b.bytes = rest[:length]
	}
	return b
}

// replay makes the batch's writes in a layer, and reports whether they all parse.
func (b *batch) replay(l *layer) bool {
	in := varints{Rest: b.bytes[headerSize:]}
	field := func() []byte { return in.Take(in.Uint()) }
	here := func() address { return b.end() - address(len(in.Rest)) }
	for len(in.Rest) > 0 {
		at := here()
		switch op := in.Byte(); {
		case op == opSet || op == opDelete:
			key, value := field(), []byte(nil)
			if op == opSet {
				value = field()
			}
			if len(key) == 0 {
				return false
			}
			l.setRow(at, key, value)
		case op == opDeleteRange:
			l.deleteRange(at, field(), field())
		case op == opAnnex:
			k, e := readBulkHead(in.Byte(), at, &in)
			if e.at = address(in.Uint()); bulkLength[k.Kind()] == 0 {
				return false
			}
			l.setBulk(k, e)
		case bulkLength[op] > 0:
			k, e := readBulkHead(op, at, &in)
			if e.size != deleted {
				e.at = here()
				in.Take(uint64(uint32(e.size)) + checksumSize)
			}
			l.setBulk(k, e)
		default:
			return false
		}
	}
	return !in.Failed
}
