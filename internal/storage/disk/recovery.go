package disk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// recover replays the batches that the index lacks. It never adds to an old
// file: the log goes on in a new one, whose first batch says where the old ended.
func (d *fileDisk) recover(logger *slog.Logger) error {
	if err := d.files.list(); err != nil {
		return err
	}
	sizes := d.files.sizes()
	seen, err := d.readMark(len(sizes) == 0)
	if err != nil {
		return err
	}
	from := d.indexed
	if from.offset() > sizes[from.file()] {
		return Damage("the log ends before %v, which the index has seen", from)
	}
	if err := d.checkLength(sizes); err != nil {
		return err
	}
	// After a kill, what is about to be believed may still be only in memory.
	if err := SyncDir(d.files.fs, d.files.dir); err != nil {
		return CannotWrite("the log", err)
	}
	d.committed, d.synced = from, from
	var torn address
	var last *batch
	for _, number := range slices.Sorted(maps.Keys(sizes)) {
		if !isLog(number) || number < from.file() {
			continue
		}
		if err := d.files.amend(number, vfs.File.SyncData); err != nil {
			return CannotWrite("the log", err)
		}
		at := max(from, startOf(number))
		rest := make([]byte, sizes[number]-at.offset())
		if err := d.files.read(at, rest); err != nil {
			return err
		}
		var clean bool
		if last, clean, err = d.replay(at, rest, last); err != nil {
			return err
		}
		if torn = 0; len(rest) > 0 && !clean {
			torn = max(at, d.committed)
		}
	}
	if seen > 0 && seen >= d.committed {
		return Damage("the log is broken at %v, in a batch that the index has seen", d.committed)
	}
	// After a failed sync, Linux goes on showing bytes that it will never write.
	if last != nil {
		if err := d.files.amend(last.at.file(), func(f vfs.File) error { return writeAndSync(f, last.at, last.bytes) }); err != nil {
			return CannotWrite("the log", err)
		}
	}
	if torn != 0 {
		logger.Warn("the log ends in a torn batch, as after a power failure; it is left out", "at", torn.String())
	}
	d.next = d.files.unusedLog()
	d.freeze()
	if err := d.collector.scrubber.resume(&reading{index: d.index}); err != nil {
		return d.cannotRead(err)
	}
	return d.collector.keepScrubDue()
}

// readMark returns the last write that the index has seen. On a new disk it makes the mark.
func (d *fileDisk) readMark(noFiles bool) (seen address, err error) {
	mark, closer, err := d.index.Get(markKey)
	switch {
	case err == nil && len(mark) != 24:
		return 0, errors.Join(Damage("the index's mark is malformed"), closer.Close())
	case err == nil:
		d.salt, d.indexed, seen = salt(mark), address(lastNumber(mark[:16])), address(lastNumber(mark))
		return seen, closer.Close()
	case !errors.Is(err, pebble.ErrNotFound):
		return 0, d.cannotRead(err)
	case !noFiles || d.index.Metrics().Total().TablesCount > 0:
		return 0, Damage("unless another version of this program wrote it, the index is lost")
	}
	_, _ = rand.Read(d.salt[:]) // it never fails
	if err := d.absorb(newLayer()); err != nil {
		return 0, err
	}
	return 0, d.flushIndex()
}

// replay takes the batches in the rest of a file that continue the log. It returns
// the last that has been taken, and whether its end mark is the last thing that was written.
//
// A batch is written only when the one before it is durable. So a sound header
// that follows anything but the last good batch shows that a durable batch has
// been damaged or lost, where a torn one would have had nothing after it. An end mark
// does not stop the search for one: if the device lost a write, the mark under it is still there.
func (d *fileDisk) replay(at address, rest []byte, last *batch) (_ *batch, clean bool, _ error) {
	for len(rest) > 0 {
		b, skip := parseBatch(d.salt, at, rest), len(rest)
		switch {
		case b != nil && b.isEndMark() && at == d.committed:
			clean, skip = true, headerSize
		case b != nil && b.follows != d.committed:
			return nil, false, Damage("the log is broken between %v and %v", d.committed, at)
		case b != nil && b.isEndMark(): // of a torn batch
			clean, skip = false, headerSize
		case b != nil && b.bytes != nil:
			if !b.replay(d.top) {
				return nil, false, Damage("the batch at %v is malformed", at)
			}
			last, skip, d.committed, d.synced = b, len(b.bytes), b.end(), b.end()
			if d.top.bytes += int64(skip); d.topIsFull() {
				d.freeze()
				if err := d.catchUp(); err != nil {
					return nil, false, err
				}
			}
		default:
			if i := bytes.Index(rest[1:], d.salt[:]); i >= 0 {
				skip = 1 + i
			}
		}
		at, rest = at+address(skip), rest[skip:]
	}
	return last, clean, nil
}
