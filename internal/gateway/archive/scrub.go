package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// The scrubber reads scrubBytes at a time, and then rests scrubRest times as long as that took.
	scrubBytes, scrubRest = 1 << 20, 9
	// scrubEvery is the pause between its passes.
	scrubEvery = day
)

// Fault says that damage has lost a receipt, or is empty.
func (a *Archive) Fault() string {
	if fault := a.fault.Load(); fault != nil {
		return *fault
	}
	return ""
}

// read repairs what damage a read meets, and notes any that is left.
func (a *Archive) read(read func() error) error {
	err := a.files.retry(read)
	if pebble.IsCorruptionError(err) || errors.Is(err, errFooter) {
		a.noteDamage(err)
	}
	return err
}

// noteDamage keeps the first error for good. The gateway serves on, since a restart would mend nothing.
func (a *Archive) noteDamage(err error) {
	fault := fmt.Sprintf("some kept receipts cannot be read (%.200v): check the disk, and keep any backup of the gateway's folder", err)
	if a.fault.CompareAndSwap(nil, &fault) {
		a.files.logger.Error(fault)
	}
}

// scrub reads every receipt, again and again, since a start reads only the newest and a dispute may come after years.
// It begins with the oldest day.
func (a *Archive) scrub(ctx context.Context) {
	for from := []byte(nil); ; {
		began := time.Now()
		var next []byte
		err := a.files.retry(func() (err error) {
			next, err = a.readFrom(from)
			return err
		})
		rest := scrubRest * time.Since(began)
		if err != nil {
			a.noteDamage(err)
		}
		if from = next; next == nil {
			rest = scrubEvery
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(rest):
		}
	}
}

// readFrom reads some receipts, and returns the key of the next. That is nil at the end, and after an error.
func (a *Archive) readFrom(from []byte) (next []byte, err error) {
	rows, err := a.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: expiryKey})
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, rows.Close()) }()
	for read, isValid := 0, rows.First(); isValid; isValid = rows.Next() {
		if read >= scrubBytes {
			return slices.Clone(rows.Key()), nil
		}
		value, err := rows.ValueAndErr()
		if err != nil {
			return nil, err
		}
		read += len(value)
	}
	return nil, nil
}
