// Package evidence defines what can be shown against a server, or in its defence,
// and gives the verdict on each. Only this code convicts (R8), whoever runs it.
//
// There are two kinds of proof and no more (R10). A [Fork] shows two signed hashes
// at one position of one stream. A deviation is a signed [Segment] in which the
// reference does something else. Every byte that bears on either verdict is bound
// by the accused's signature or by the charter; anything missing makes the proof
// invalid, never the server guilty.
//
// A [Receipt], a [Challenge], an [Answer] and a [Loss] are genuine or not, but
// prove no guilt.
//
// A file is the text "ledgerwatch evidence 1\n", the union's hash, one byte for
// the kind, and then the item in the encoding of package wire.
package evidence

import (
	"bytes"
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/wire"
)

const magic = "ledgerwatch evidence 1\n"

// MaxFile bounds an evidence file. The reference's checkpoints keep real ones
// well below it.
const MaxFile = 24 << 20

// A Kind says what a file holds.
type Kind byte

// The kinds of file.
const (
	KindFork Kind = 1 + iota
	KindDeviation
	KindReceipt
	KindChallenge
	KindAnswer
	KindLoss
)

// String returns the kind's name, as the gateway lists it.
func (k Kind) String() string {
	if k < KindFork || k > KindLoss {
		return "unknown"
	}
	return [...]string{"fork", "deviation", "receipt", "challenge", "answer", "loss"}[k-1]
}

// An Item is what a file holds: a *Fork, a *Segment (as a deviation), a *Receipt,
// a *Challenge, an *Answer or a *Loss.
type Item interface {
	Kind() Kind
	Append(b []byte) []byte
	Read(r *wire.Reader)
}

// Encode returns the file that holds an item.
func Encode(union wire.Hash, item Item) []byte {
	b := append([]byte(magic), union[:]...)
	return item.Append(append(b, byte(item.Kind())))
}

// Decode returns the item in a file of that union. It checks no signature.
func Decode(union wire.Hash, file []byte) (Item, error) {
	body, ok := bytes.CutPrefix(file, []byte(magic))
	if !ok {
		return nil, errors.New("this is not a Ledgerwatch evidence file")
	}
	if len(file) > MaxFile {
		return nil, errors.New("the file is larger than any evidence can be")
	}
	r := wire.NewReader(body)
	if other := r.Hash(); r.Err() == nil && other != union {
		return nil, fmt.Errorf("the file is from union %s, but the charter is of union %s", other.Short(), union.Short())
	}
	var item Item
	switch Kind(r.Byte()) {
	case KindFork:
		item = new(Fork)
	case KindDeviation:
		item = new(Segment)
	case KindReceipt:
		item = new(Receipt)
	case KindChallenge:
		item = new(Challenge)
	case KindAnswer:
		item = new(Answer)
	case KindLoss:
		item = new(Loss)
	default:
		return nil, errors.New("the file is damaged: it is of no known kind")
	}
	if item.Read(r); r.Done() != nil {
		return nil, fmt.Errorf("the file is damaged: %w", r.Err())
	}
	return item, nil
}

// appendOptional and readOptional encode a pointer as a flag and then its value.
func appendOptional[T any](b []byte, v *T, each func(*T, []byte) []byte) []byte {
	if b = wire.AppendBool(b, v != nil); v == nil {
		return b
	}
	return each(v, b)
}

func readOptional[T any](r *wire.Reader, each func(*T, *wire.Reader)) *T {
	if !r.Bool() {
		return nil
	}
	v := new(T)
	each(v, r)
	return v
}
