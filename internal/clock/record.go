package clock

import (
	"bytes"
	"errors"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Record is what a keeper has on its disk. That of a new councillor is zero. Its encoding is a hash of the rest, and then
//
//	state list reserve
type Record struct {
	State   State
	List    int
	Reserve reference.Time
}

// Lost stands for the record of a councillor that has had one, and lost it. It starts only above the others, even under their first list.
var Lost = Record{State: Joining, List: -1}

// Encode returns the record's bytes.
func (r Record) Encode() []byte {
	b := wire.AppendUint(wire.AppendCount(wire.AppendUint(nil, uint64(r.State)), r.List), uint64(r.Reserve))
	sum := wire.Sum(b)
	return append(sum[:], b...)
}

// ParseRecord undoes [Record.Encode].
func ParseRecord(b []byte) (Record, error) {
	var sum wire.Hash
	if len(b) > len(sum) {
		sum = wire.Sum(b[len(sum):])
	}
	fields, ok := bytes.CutPrefix(b, sum[:])
	if !ok {
		return Record{}, errors.New("it does not match its hash")
	}
	r := wire.NewReader(fields)
	record := Record{State(r.UintBelow(uint64(Left) + 1)), int(r.UintBelow(1 << 31)), reference.Time(r.UintBelow(uint64(Limit)))}
	return record, r.Done()
}
