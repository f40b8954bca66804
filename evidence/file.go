// Package evidence defines what can be shown against a server, or in its defence,
// and gives the verdict on each. Only this code convicts (R8), whoever runs it.
//
// There are two kinds of proof and no more (R10). A [Fork] shows two signed hashes
// at one position of one stream. A deviation is a signed [Segment] in which the
// reference does something else. Every byte that bears on either verdict is bound
// by the accused's signature or by the charter; anything missing makes the proof
// invalid, never the server guilty.
//
// A [Receipt], a [Challenge], an [Answer], a [Loss] and a [History] are genuine or not, but
// prove no guilt.
//
// A file is the text "ledgerwatch evidence 2\n", the union's hash, one byte for
// the kind, and then the item in the encoding of package wire. If seats of the
// item's shard have moved, the list of those moves may follow, so that the charter
// alone is still enough to judge it.
package evidence

import (
	"bytes"
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

const magic = "ledgerwatch evidence 2\n"

// MaxFile bounds an evidence file. Any item fits in it, with the longest list of moves: see [MaxSegment].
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
	KindHistory
)

// String returns the kind's name, as the gateway lists it.
func (k Kind) String() string {
	if k < KindFork || k > KindHistory {
		return "unknown"
	}
	return [...]string{"fork", "deviation", "receipt", "challenge", "answer", "loss", "history"}[k-1]
}

// An Item is what a file holds: a *Fork, a *Segment (as a deviation), a *Receipt,
// a *Challenge, an *Answer, a *Loss or a *History.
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

// KindOf returns what a file claims to hold, or 0.
func KindOf(file []byte) Kind {
	if at := len(magic) + len(wire.Hash{}); len(file) > at && bytes.HasPrefix(file, []byte(magic)) {
		return Kind(file[at])
	}
	return 0
}

// maxMoves bounds the moves in a file.
const maxMoves = 1 << 12

// File is Encode with the moves of the item's shard, for a reader who may lack them.
// If there are too many it takes the oldest, so that a file which could be judged once always can.
func File(c *charter.Charter, item Item) []byte {
	file := Encode(c.Union(), item)
	if moves := c.Moves(shardOf(item)); len(moves) > 0 {
		file = wire.AppendList(file, moves[:min(len(moves), maxMoves)], (*charter.Move).Append)
	}
	return file
}

// shardOf returns the shard that an item is about, or else one that no union has.
func shardOf(item Item) charter.Shard {
	switch item := item.(type) {
	case *Fork:
		return item.A.To.Stream.Shard
	case *Segment:
		return item.End.Stream.Shard
	case *Receipt:
		return item.Authenticator.Stream.Shard
	case *Challenge:
		return item.Shard
	case *Loss:
		return item.Stream.Shard
	case *History:
		if item.Receipt != nil {
			return shardOf(item.Receipt)
		}
	case *Answer:
		switch {
		case item.Logged != nil:
			return item.Logged.Stream.Shard
		case item.Segment != nil:
			return shardOf(item.Segment)
		case item.Loss != nil:
			return shardOf(item.Loss)
		case len(item.Releases) > 0:
			return item.Releases[0].Stream.Shard
		}
	}
	return charter.MaxShards
}

// Open returns the item in a file, and the charter with the file's moves. It checks
// the signatures on those moves, and no other.
func Open(c *charter.Charter, file []byte) (Item, *charter.Charter, error) {
	item, moves, err := decode(c.Union(), file)
	if err != nil {
		return nil, nil, err
	}
	c, err = c.Moved(moves...)
	// Those that the charter passes over count too, or damage would show with one copy of it and not another.
	for i := 0; i < len(moves) && err == nil; i++ {
		err = c.CheckApproved(&moves[i])
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the file is damaged, or needs amendments that this charter lacks: %w", err)
	}
	return item, c, nil
}

// Decode returns the item in a file of that union. It checks no signature.
func Decode(union wire.Hash, file []byte) (Item, error) {
	item, _, err := decode(union, file)
	return item, err
}

func decode(union wire.Hash, file []byte) (item Item, moves []charter.Move, err error) {
	body, ok := bytes.CutPrefix(file, []byte(magic))
	if !ok {
		return nil, nil, errors.New("this is not a Ledgerwatch evidence file")
	}
	if len(file) > MaxFile {
		return nil, nil, errors.New("the file is larger than any evidence can be")
	}
	r := wire.NewReader(body)
	if other := r.Hash(); r.Err() == nil && other != union {
		return nil, nil, fmt.Errorf("the file is from union %s, but the charter is of union %s", other.Short(), union.Short())
	}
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
	case KindHistory:
		item = new(History)
	default:
		return nil, nil, errors.New("the file is damaged: it is of no known kind")
	}
	if item.Read(r); len(r.Rest()) > 0 {
		if moves = wire.ReadList(r, maxMoves, (*charter.Move).Read); len(moves) == 0 {
			r.Fail("bytes after the end")
		}
	}
	if r.Done() != nil {
		return nil, nil, fmt.Errorf("the file is damaged: %w", r.Err())
	}
	return item, moves, nil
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
