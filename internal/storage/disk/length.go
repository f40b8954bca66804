package disk

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// lengthFile says how long the log's newest file is known to be. No power cut makes a file shorter than it was when synced,
// but from the log alone a file that has lost its end looks like one with a torn batch.
//
//	length = address[8] checksum[4]
//
// It is written after the sync that makes it true, so any version of it is a floor, and one that is torn or missing is passed over.
const lengthFile = "log-length"

// lengthSyncEvery spares a log that grows with each batch a second sync for each.
const lengthSyncEvery = time.Second

// A length belongs to the goroutine that appends to the log.
type length struct {
	file            vfs.File // nil until it is first written
	written, synced address
	syncedAt        time.Time
	syncs           sync.WaitGroup // of the one that may be under way beside the log's
}

func encodeLength(s salt, end address) []byte {
	b := binary.LittleEndian.AppendUint64(nil, uint64(end))
	return binary.LittleEndian.AppendUint32(b, checksum(uint64(end), s[:]))
}

// noteLength is called when a file of the log has been synced. Only a file's first batch waits until its length is durable too.
func (d *fileDisk) noteLength(number uint32) (err error) {
	l, end := &d.length, startOf(number)+address(d.files.log.size)
	if l.file == nil {
		if l.file, err = d.files.fs.OpenReadWrite(d.files.fs.PathJoin(d.files.dir, lengthFile), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if err := SyncDir(d.files.fs, d.files.dir); err != nil {
			return err
		}
	}
	if end != l.written {
		if _, err := l.file.WriteAt(encodeLength(d.salt, end), 0); err != nil {
			return err
		}
		l.written = end
	}
	isNewFile := number != l.synced.file()
	if end == l.synced || !isNewFile && time.Since(l.syncedAt) < lengthSyncEvery {
		return nil
	}
	l.syncs.Wait()
	if l.synced, l.syncedAt = end, time.Now(); isNewFile {
		return l.file.SyncData()
	}
	l.syncs.Go(func() {
		if err := l.file.SyncData(); err != nil {
			_ = d.fail(CannotWrite("the log", err))
		}
	})
	return nil
}

// checkLength refuses a log whose newest file is shorter than it has been, unless the index has all of that file.
func (d *fileDisk) checkLength(sizes map[uint32]int64) error {
	f, err := d.files.fs.Open(d.files.fs.PathJoin(d.files.dir, lengthFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var b [12]byte
	_, err = io.ReadFull(f, b[:])
	end := address(binary.LittleEndian.Uint64(b[:]))
	isSound := err == nil && b == [12]byte(encodeLength(d.salt, end))
	if isSound && end.file() >= d.indexed.file() && sizes[end.file()] < end.offset() {
		return errors.Join(Damage("%s has %d bytes, and had %d", fileName(end.file()), sizes[end.file()], end.offset()), f.Close())
	}
	return f.Close()
}

func (l *length) close() error {
	if l.file == nil {
		return nil
	}
	l.syncs.Wait()
	return l.file.Close()
}
