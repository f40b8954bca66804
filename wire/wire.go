// Package wire is the one accepted encoding of everything that Ledgerwatch
// hashes or signs.
//
// There are three shapes. A number is an unsigned LEB128 varint in its shortest
// form. A fixed field (a byte, a hash, a signature) is its bytes. A string is
// its length as a number, then its bytes. A list is its length as a number, then
// its elements. A [Reader] refuses every other spelling, so equal values have
// equal bytes, and it allocates nothing that the input has not paid for.
package wire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// ErrMalformed is wrapped by every error of a [Reader].
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends a number.
func AppendUint[T ~uint32 | ~uint64](b []byte, v T) []byte {
	return binary.AppendUvarint(b, uint64(v))
}

// AppendInt appends a signed number, as the number 2v if it is not negative, and otherwise -2v-1.
func AppendInt(b []byte, v int64) []byte { return binary.AppendVarint(b, v) }

// AppendCount appends the length of a list or string.
func AppendCount(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }

// AppendBytes appends a string.
func AppendBytes(b, s []byte) []byte { return append(AppendCount(b, len(s)), s...) }

// AppendBool appends the byte 1 or 0.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendList appends a list, using each to append one element.
func AppendList[T any](b []byte, list []T, each func(*T, []byte) []byte) []byte {
	b = AppendCount(b, len(list))
	for i := range list {
		b = each(&list[i], b)
	}
	return b
}

// AppendStrings appends a list of strings.
func AppendStrings(b []byte, list [][]byte) []byte {
	b = AppendCount(b, len(list))
	for _, s := range list {
		b = AppendBytes(b, s)
	}
	return b
}

// A Reader decodes a buffer from the front. After its first error it returns
// zero values, so a decoder reads every field and checks [Reader.Done] once.
// The slices that it returns share the buffer's memory.
type Reader struct {
	rest []byte
	err  error

	rules int
}

// NewReader returns a Reader of b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// NoteRules records that the input has a part which programs from before some rules take for damage.
func (r *Reader) NoteRules(rules int) { r.rules = max(r.rules, rules) }

// Rules returns the newest that any part has noted, or 0.
func (r *Reader) Rules() int { return r.rules }

// Fail records that the input is malformed, unless an error came earlier.
func (r *Reader) Fail(reason string) {
	if r.err == nil {
		r.err = malformed(reason)
	}
	r.rest = nil
}

func malformed(reason string) error { return fmt.Errorf("%w: %s", ErrMalformed, reason) }

// errNumber is made once, since the rules read an absent item as zeros for every write.
var errNumber = malformed("a number that is cut short, too large or padded")

// Err returns the first error so far.
func (r *Reader) Err() error { return r.err }

// Done returns the first error, and counts unread bytes as one.
func (r *Reader) Done() error {
	if len(r.rest) != 0 {
		r.Fail("bytes after the end")
	}
	return r.err
}

// Rest returns the unread bytes without consuming them.
func (r *Reader) Rest() []byte { return r.rest }

// Fixed reads n bytes. It returns nil if there are fewer.
func (r *Reader) Fixed(n int) []byte {
	if n > len(r.rest) {
		r.Fail("cut short")
		return nil
	}
	s := r.rest[:n:n]
	r.rest = r.rest[n:]
	return s
}

// Fill reads len(dst) bytes into dst.
func (r *Reader) Fill(dst []byte) { copy(dst, r.Fixed(len(dst))) }

// Hash reads a hash.
func (r *Reader) Hash() (h Hash) {
	r.Fill(h[:])
	return h
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if s := r.Fixed(1); s != nil {
		return s[0]
	}
	return 0
}

// Bool reads the byte 1 or 0.
func (r *Reader) Bool() bool {
	v := r.Byte()
	if v > 1 {
		r.Fail("a flag that is neither 0 nor 1")
	}
	return v == 1
}

// Uint reads a number.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || (n > 1 && r.rest[n-1] == 0) {
		r.rest, r.err = nil, cmp.Or(r.err, errNumber)
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int reads a signed number.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// UintBelow reads a number that must be less than limit.
func (r *Reader) UintBelow(limit uint64) uint64 {
	v := r.Uint()
	if v >= limit {
		r.Fail("a number out of range")
		return 0
	}
	return v
}

// Uint32 reads a number that must fit 32 bits.
func (r *Reader) Uint32() uint32 { return uint32(r.UintBelow(math.MaxUint32 + 1)) }

// Count reads the length of a list or string of at most limit elements. Each
// element takes at least a byte, so the input's size bounds it too.
func (r *Reader) Count(limit int) int {
	n := r.Uint()
	if n > uint64(limit) || n > uint64(len(r.rest)) {
		r.Fail("a length out of range")
		return 0
	}
	return int(n)
}

// Bytes reads a string of at most limit bytes.
func (r *Reader) Bytes(limit int) []byte { return r.Fixed(r.Count(limit)) }

// Strings reads a list of at most count strings of at most size bytes each.
func (r *Reader) Strings(count, size int) [][]byte {
	return ReadList(r, count, func(s *[]byte, r *Reader) { *s = r.Bytes(size) })
}

// ReadList reads a list of at most limit elements, using each to read one. An
// empty list is nil.
func ReadList[T any](r *Reader, limit int, each func(*T, *Reader)) []T {
	n := r.Count(limit)
	if n == 0 {
		return nil
	}
	// A claimed length is believed only as far as elements really decode.
	list := make([]T, 0, min(n, 256))
	for range n {
		var zero T
		list = append(list, zero)
		if each(&list[len(list)-1], r); r.err != nil {
			return nil
		}
	}
	return list
}
