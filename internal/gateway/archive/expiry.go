package archive

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"quayside.example/ledgerwatch/wire"
)

// Receipts expire by the archive's age: the time for which it has been open, in all. The wall
// clock only sorts them into days, so no wrong reading of it can delete any.

// expiryKey is that of the one row that is not a receipt's. It comes after every day.
var expiryKey = dayKey(math.MaxUint32)

// leeway is how far a day's end is put ahead of the age, so that the row is seldom written.
const leeway = time.Minute

// An expiry knows when each day's receipts have been kept for long enough. Its row is
//
//	age, and then for each day that has receipts: day, end
type expiry struct {
	keepFor time.Duration
	uptime  func() time.Duration // since the archive was opened

	mu      sync.Mutex
	earlier time.Duration            // the age when it was opened
	ends    map[uint32]time.Duration // by day: an age after which none of its receipts was added
}

func (e *expiry) age() time.Duration { return e.earlier + e.uptime() }

func (e *expiry) load(db *pebble.DB) error {
	row, closer, err := db.Get(expiryKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	r := wire.NewReader(row)
	for e.earlier = time.Duration(r.Uint()); len(r.Rest()) > 0 && r.Err() == nil; {
		day := r.Uint32()
		e.ends[day] = time.Duration(r.Uint())
	}
	if r.Done() != nil {
		return fmt.Errorf("the row of their ages is damaged: %w", r.Err())
	}
	return nil
}

func (e *expiry) encode() []byte {
	row := wire.AppendUint(nil, uint64(e.age()))
	for _, day := range slices.Sorted(maps.Keys(e.ends)) {
		row = wire.AppendUint(wire.AppendUint(row, day), uint64(e.ends[day]))
	}
	return row
}

// touch notes in a batch that a day is about to get a receipt, and deletes the days that have expired.
func (e *expiry) touch(batch *pebble.Batch, day uint32) {
	age := e.age()
	if age < e.ends[day] {
		return
	}
	e.ends[day] = age + leeway
	for other, end := range e.ends {
		if age-end > e.keepFor {
			_ = batch.DeleteRange(dayKey(other), dayKey(other+1), nil) // a batch in memory does not fail
			delete(e.ends, other)
		}
	}
	_ = batch.Set(expiryKey, e.encode(), nil)
}
