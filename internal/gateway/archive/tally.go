package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/internal/storage/disk"
)

// Pebble takes damage near the end of its log or manifest for a crash, and drops what it cannot read. So each batch adds its
// number of receipts to one row, whose sum then falls short if any batch is lost, and a file beside the database has the true sum.

// tallyKey comes after expiryKey, where no search looks.
var tallyKey = append(slices.Clone(expiryKey), 't')

const (
	tallyName = "tally" // the file, which has the sum twice
	countSize = 8
)

func appendCount(b []byte, n uint64) []byte { return binary.BigEndian.AppendUint64(b, n) }

// summing merges lists of counts. It has the name of Pebble's own merger, which joins the lists and so leaves their sum unchanged.
var summing = &pebble.Merger{Name: pebble.DefaultMerger.Name, Merge: func(_, counts []byte) (pebble.ValueMerger, error) {
	s := new(sum)
	return s, s.MergeNewer(counts)
}}

// A sum is a [pebble.ValueMerger].
type sum uint64

func (s *sum) MergeNewer(counts []byte) error {
	for ; len(counts) >= countSize; counts = counts[countSize:] {
		*s += sum(binary.BigEndian.Uint64(counts))
	}
	return nil
}

func (s *sum) MergeOlder(counts []byte) error { return s.MergeNewer(counts) }

func (s *sum) Finish(bool) ([]byte, io.Closer, error) { return appendCount(nil, uint64(*s)), nil, nil }

// A tally is the number of receipts that were ever added.
type tally struct {
	count  uint64
	file   vfs.File
	logger pebble.Logger
}

// openTallied opens a database, unless that has lost receipts. It then changes nothing.
func openTallied(dir string, o *pebble.Options) (*pebble.DB, *tally, error) {
	path := o.FS.PathJoin(dir, tallyName)
	if err := checkTally(dir, path, o); err != nil {
		return nil, nil, err
	}
	db, err := pebble.Open(dir, o)
	if err != nil {
		return nil, nil, err
	}
	t := &tally{logger: o.Logger}
	if t.count, err = countIn(db); err == nil {
		t.file, err = o.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, nil, errors.Join(err, db.Close())
	}
	if err := errors.Join(t.save(), disk.SyncDir(o.FS, dir)); err != nil {
		return nil, nil, errors.Join(err, db.Close(), t.file.Close())
	}
	return db, t, nil
}

// checkTally only reads, since an ordinary open deletes the files that a damaged manifest no longer names.
func checkTally(dir, path string, o *pebble.Options) error {
	const remedy = "check the disk, and keep a copy of the folder; to go on with the receipts that are left, delete "
	saved, err := readTally(o.FS, path)
	want := binary.BigEndian.Uint64(saved[:])
	switch {
	case err != nil:
		return err
	case want != binary.BigEndian.Uint64(saved[countSize:]):
		return errors.New("their tally is damaged: " + remedy + path)
	case want == 0:
		return nil
	}
	o = o.Clone()
	o.ReadOnly, o.EventListener = true, &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // the read fails too
	db, err := pebble.Open(dir, o)
	if err != nil {
		return err
	}
	found, err := countIn(db)
	if err == nil && found < want {
		err = fmt.Errorf("damage has lost %d of them: %s%s", want-found, remedy, path)
	} else if err == nil {
		if err = catchFooter(func() error { return checkBlobs(db, o.FS, dir) }); err != nil {
			err = fmt.Errorf("damage has lost some of them (%w): %s%s", err, remedy, path)
		}
	}
	return errors.Join(err, db.Close())
}

// readTally returns zeros if the file has not been written yet.
func readTally(from vfs.FS, path string) (saved [2 * countSize]byte, err error) {
	file, err := from.Open(path)
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(saved[:], 0)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		err = nil
	}
	return saved, err
}

func countIn(db *pebble.DB) (uint64, error) {
	row, closer, err := db.Get(tallyKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var s sum
	err = errors.Join(s.MergeNewer(row), closer.Close())
	return uint64(s), err
}

// commit syncs a batch of so many receipts, and only then counts them, so that no crash looks like damage.
func (t *tally) commit(batch *pebble.Batch, receipts int) error {
	_ = batch.Merge(tallyKey, appendCount(nil, uint64(receipts)), nil) // a batch in memory does not fail
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	t.count += uint64(receipts)
	if err := t.save(); err != nil {
		t.logger.Fatalf("%v", err)
	}
	return nil
}

// save writes within one sector, which no power cut tears.
func (t *tally) save() error {
	_, err := t.file.WriteAt(appendCount(appendCount(nil, t.count), t.count), 0)
	return errors.Join(err, t.file.SyncData())
}
