// Package archive keeps receipts on disk, and finds them by key.
//
// It is a Pebble database whose rows are
//
//	day[4] key's digest[32] inverted revision[8] time[8]  ->  op time[8] receipt
//
// A write of a transaction has 128 added to its op, and its key in place of the receipt. That is kept once, in a row whose digest and op are zero.
//
// The day comes first so that a day's rows expire with one deletion, and so that today's are never
// merged with older ones. A search therefore looks once in each day that is kept. The time is in
// the key too, since after a restore a revision may be written again. One more row says when each day expires (expiry.go),
// and another counts all that was ever added (tally.go). Parity repairs damage to the files (repair.go).
package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/openfiles"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/wire"
)

const (
	day      = 24 * time.Hour
	daySize  = 4
	headSize = 1 + 8 // of a row's value
)

// The bytes that stand for a write's kind.
var opNames = [...]string{2: "put", 3: "delete", 4: "add"}

const inTxn = 128

// A Receipt is that of one of a gateway's writes.
type Receipt struct {
	Key      []byte // Find and Since set it only for a write of a transaction
	Revision uint64
	Op       string    // put, delete or add
	Time     time.Time // by the gateway's clock
	Receipt  []byte    // Since leaves out that of a transaction
	// InTxn says that the write is part of a transaction. Those of one must be added one after another, with the same time and receipt.
	InTxn bool
}

// An Archive is safe for concurrent use.
type Archive struct {
	expiry expiry
	tally  *tally // the expiry's lock guards it

	mu sync.RWMutex // a search may outlive the gateway's patience
	db *pebble.DB   // nil once closed

	files     *repairer
	stopScrub func() // and waits
	fault     atomic.Pointer[string]
}

// Open opens the archive in a directory, and makes one if there is none.
// A receipt is deleted within a day after it has been kept for that long, while others are added. Time for which the archive is closed does not count.
func Open(dir string, keepFor time.Duration, logger *slog.Logger) (*Archive, error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("cannot keep receipts: %w", err)
	}
	return open(vfs.Default, dir, keepFor, logger)
}

func open(fs vfs.FS, dir string, keepFor time.Duration, logger *slog.Logger) (*Archive, error) {
	a := &Archive{files: &repairer{FS: disk.Ordered(fs), dir: dir, logger: logger}}
	options := &pebble.Options{FS: a.files, Logger: pebbleLog{logger}, FormatMajorVersion: pebble.FormatValueSeparation, MemTableSize: 32 << 20, MaxOpenFiles: MostFiles()}
	// Keys come in random order, so a row is merged many times. This leaves the receipt itself where it is.
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: 100, RewriteMinimumAge: day, TargetGarbageRatio: 0.5}
	}
	options.Merger = summing
	// Pebble would try a flush again for ever, and meanwhile hold up every commit.
	options.EventListener = &pebble.EventListener{BackgroundError: func(err error) {
		if !a.files.excuses(err) {
			options.Logger.Fatalf("%v", err)
		}
	}}
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) { a.files.repair(info.Path) } // Pebble would end the process
	finished, err := a.files.paths(isTableOrBlob)
	if err != nil {
		return nil, fmt.Errorf("cannot list the receipts in %s: %w", dir, err)
	}
	db, tally, err := openTallied(dir, options)
	for err != nil && a.files.repairAny() {
		db, tally, err = openTallied(dir, options)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot open the receipts in %s: %w", dir, err)
	}
	opened := time.Now()
	a.db, a.tally = db, tally
	a.expiry = expiry{keepFor: keepFor, uptime: func() time.Duration { return time.Since(opened) }, ends: map[uint32]time.Duration{}}
	if err := a.files.retry(func() error { return a.expiry.load(db) }); err != nil {
		return nil, errors.Join(fmt.Errorf("cannot read the receipts in %s: %w", dir, err), db.Close(), tally.file.Close())
	}
	var scrubber sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	scrubber.Go(func() {
		if err := a.files.protect(ctx, finished); err != nil {
			logger.Error("cannot write the parity of some kept receipts; check the disk", "error", err)
		}
		a.scrub(ctx)
	})
	a.stopScrub = func() {
		cancel()
		scrubber.Wait()
	}
	return a, nil
}

// Close closes the archive. It first writes the newest receipts from memory, as their log has no parity and may have been damaged.
func (a *Archive) Close() error { return errors.Join(a.db.Flush(), a.close()) }

func (a *Archive) close() error {
	a.stopScrub()
	a.mu.Lock()
	defer a.mu.Unlock()
	db := a.db
	a.db = nil
	a.expiry.mu.Lock()
	defer a.expiry.mu.Unlock()
	return errors.Join(db.Set(expiryKey, a.expiry.encode(), pebble.Sync), db.Close(), a.tally.file.Close(), a.files.finish())
}

func dayOf(t time.Time) uint32 {
	return uint32(min(max(t.Unix(), 0)/int64(day/time.Second), math.MaxUint32-1))
}

func dayKey(day uint32) []byte { return binary.BigEndian.AppendUint32(nil, day) }

func rowKey(day uint32, key wire.Hash, revision uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dayKey(day), key[:]...), ^revision)
}

func (r *Receipt) rowKey(key wire.Hash) []byte {
	return binary.BigEndian.AppendUint64(rowKey(dayOf(r.Time), key, r.Revision), uint64(r.Time.UnixMilli()))
}

// Add stores entries, and syncs them.
func (a *Archive) Add(entries []Receipt) error {
	a.expiry.mu.Lock()
	defer a.expiry.mu.Unlock()
	batch := a.db.NewBatch()
	defer batch.Close()
	var value []byte
	set := func(e *Receipt, digest wire.Hash, op byte, rest []byte) {
		value = append(binary.BigEndian.AppendUint64(append(value[:0], op), uint64(e.Time.UnixMilli())), rest...)
		_ = batch.Set(e.rowKey(digest), value, nil) // a batch in memory does not fail
	}
	for i := range entries {
		e := &entries[i]
		a.expiry.touch(batch, dayOf(e.Time))
		op := byte(slices.Index(opNames[:], e.Op))
		if !e.InTxn {
			set(e, wire.Sum(e.Key), op, e.Receipt)
			continue
		}
		if set(e, wire.Sum(e.Key), op|inTxn, e.Key); i == 0 || entries[i-1].Revision != e.Revision {
			set(e, wire.Hash{}, 0, e.Receipt)
		}
	}
	return a.tally.commit(batch, len(entries))
}

// Find returns up to limit of a key's entries below a revision, the highest first.
func (a *Archive) Find(key []byte, before uint64, limit int) (found []Receipt, err error) {
	err = a.read(func() (err error) {
		found, err = a.find(key, before, limit)
		return err
	})
	return found, err
}

func (a *Archive) find(key []byte, before uint64, limit int) (found []Receipt, err error) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.db == nil {
		return nil, errClosed
	} else if before == 0 {
		return nil, nil
	}
	rows, err := a.db.NewIter(&pebble.IterOptions{UpperBound: expiryKey})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	digest := wire.Sum(key)
	for day := uint32(0); rows.SeekGE(dayKey(day)); day++ {
		day = binary.BigEndian.Uint32(rows.Key())
		first := rowKey(day, digest, before-1)
		prefix := first[:daySize+len(digest)]
		rows.SeekGE(first)
		for n := 0; n < limit && rows.Valid() && bytes.HasPrefix(rows.Key(), prefix); n++ {
			kept, err := receiptAt(rows)
			if err != nil {
				return nil, err
			}
			found = append(found, kept)
			rows.Next()
		}
		if rows.Error() != nil {
			return nil, rows.Error()
		}
		// A clock can go back, so a later day need not have the higher revisions.
		slices.SortFunc(found, func(a, b Receipt) int { return cmp.Compare(b.Revision, a.Revision) })
		found = found[:min(len(found), limit)]
	}
	for i := range found {
		if found[i].InTxn {
			if found[i].Receipt, err = txnReceipt(rows, &found[i]); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

func txnReceipt(rows *pebble.Iterator, write *Receipt) ([]byte, error) {
	if key := write.rowKey(wire.Hash{}); !rows.SeekGE(key) || !bytes.Equal(rows.Key(), key) {
		return nil, cmp.Or(rows.Error(), errors.New("a transaction's receipt is missing"))
	}
	kept, err := receiptAt(rows)
	return kept.Receipt, err
}

// Since returns up to limit of the receipts from a time on, starting from a row's key, and the key of the row after those.
func (a *Archive) Since(t time.Time, from []byte, limit int) (found []Receipt, next []byte, err error) {
	err = a.read(func() (err error) {
		found, next, err = a.since(t, from, limit)
		return err
	})
	return found, next, err
}

func (a *Archive) since(t time.Time, from []byte, limit int) (found []Receipt, next []byte, err error) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.db == nil {
		return nil, nil, errClosed
	}
	rows, err := a.db.NewIter(&pebble.IterOptions{LowerBound: dayKey(dayOf(t)), UpperBound: expiryKey})
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	for rows.SeekGE(from); rows.Valid(); rows.Next() {
		if len(found) == limit {
			return found, slices.Clone(rows.Key()), nil
		}
		key := rows.Key()
		if isWrite := wire.Hash(key[daySize:]) != (wire.Hash{}); !isWrite || int64(binary.BigEndian.Uint64(key[len(key)-8:])) < t.UnixMilli() {
			continue
		}
		kept, err := receiptAt(rows)
		if err != nil {
			return nil, nil, err
		}
		found = append(found, kept)
	}
	return found, nil, rows.Error()
}

var errClosed = errors.New("the archive is closed")

func receiptAt(row *pebble.Iterator) (Receipt, error) {
	value, err := row.ValueAndErr()
	if err != nil {
		return Receipt{}, err
	}
	kept := Receipt{
		Revision: ^binary.BigEndian.Uint64(row.Key()[daySize+len(wire.Hash{}):]), Op: opNames[value[0]&^inTxn], InTxn: value[0]&inTxn != 0,
		Time: time.UnixMilli(int64(binary.BigEndian.Uint64(value[1:]))).UTC(), Receipt: slices.Clone(value[headSize:]),
	}
	if kept.InTxn {
		kept.Key, kept.Receipt = kept.Receipt, nil
	}
	return kept, nil
}

type pebbleLog struct{ *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return. Pebble calls it when a commit cannot be written or synced.
func (l pebbleLog) Fatalf(format string, args ...any) {
	l.Error("cannot keep receipts; check the disk and its free space, and restart", "error", fmt.Sprintf(format, args...))
	os.Exit(1)
}

// MostFiles returns about how many files an archive keeps open.
func MostFiles() int {
	const pebblesLeast, pebblesUsual = 74, 1000
	return min(max(openfiles.Share(4), pebblesLeast), pebblesUsual)
}
