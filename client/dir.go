package client

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/wire"
)

// A dir is where a client keeps evidence, a file each, and unconfirmed receipts,
// in a file for each second. Receipts are synced once a second, in the background:
// a power cut loses the last of them, and never delays a reply.
type dir struct {
	path      string
	retention time.Duration
	logger    *slog.Logger
	lock      io.Closer

	current *os.File
	writer  *bufio.Writer
	opened  time.Time
	number  uint64 // of the current or next file; it is the ticket of its records
	spools  map[uint64]*spool
	syncing chan struct{}
	failed  bool
}

type spool struct {
	records int
	written time.Time
}

func openDir(path string, retention time.Duration, logger *slog.Logger) (*dir, [][]byte, error) {
	d := &dir{path: path, retention: retention, logger: logger, spools: map[uint64]*spool{}, syncing: make(chan struct{}, 1)}
	for _, sub := range []string{"evidence", "receipts"} {
		if err := os.MkdirAll(filepath.Join(path, sub), 0o700); err != nil {
			return nil, nil, fmt.Errorf("the client's directory: %w", err)
		}
	}
	var err error
	if d.lock, err = vfs.Default.Lock(filepath.Join(path, "lock")); err != nil {
		return nil, nil, fmt.Errorf("%s is in use by another client; give each its own directory: %w", path, err)
	}
	entries, err := os.ReadDir(filepath.Join(path, "evidence"))
	var files [][]byte
	for _, e := range entries {
		file, readErr := os.ReadFile(d.evidencePath(e.Name()))
		files, err = append(files, file), errors.Join(err, readErr)
	}
	if err != nil {
		return nil, nil, errors.Join(err, d.lock.Close())
	}
	return d, files, nil
}

func (d *dir) evidencePath(id string) string { return filepath.Join(d.path, "evidence", id) }

func (d *dir) spoolPath(number uint64) string {
	return filepath.Join(d.path, "receipts", strconv.FormatUint(number, 10))
}

// check reports the first failure. The client goes on: what it holds is still in memory.
func (d *dir) check(err error) {
	if err != nil && !d.failed {
		d.failed = true
		d.logger.Error("cannot keep receipts or evidence on disk; they will not survive a restart", "error", err)
	}
}

// recover reads the receipts of earlier runs. A torn last record is skipped.
func (d *dir) recover(hold func(record []byte, ticket uint64)) error {
	entries, err := os.ReadDir(filepath.Join(d.path, "receipts"))
	if err != nil {
		return err
	}
	for _, e := range entries {
		number, err := strconv.ParseUint(e.Name(), 10, 64)
		if err != nil {
			continue
		}
		data, err := os.ReadFile(d.spoolPath(number))
		if err != nil {
			return err
		}
		s := &spool{written: time.Now()}
		d.spools[number], d.number = s, max(d.number, number+1)
		for r := wire.NewReader(data); len(r.Rest()) > 0; {
			s.records++
			hold(r.Bytes(len(data)), number)
		}
	}
	return nil
}

// spooler is the dir as a session.Spool.
type spooler struct{ *dir }

func (d spooler) Keep(record []byte) uint64 {
	if d.spools[d.number] == nil {
		d.spools[d.number], d.opened = &spool{written: time.Now()}, time.Now()
		file, err := os.OpenFile(d.spoolPath(d.number), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if d.check(err); err == nil {
			d.current, d.writer = file, bufio.NewWriterSize(file, 64<<10)
		}
	}
	if d.spools[d.number].records++; d.current != nil {
		_, _ = d.writer.Write(wire.AppendCount(d.writer.AvailableBuffer(), len(record))) // Flush reports errors
		_, _ = d.writer.Write(record)
	}
	return d.number
}

func (d spooler) Done(ticket uint64) {
	if s := d.spools[ticket]; s != nil {
		s.records--
	}
}

func (d *dir) tick() {
	if d == nil {
		return
	}
	if d.current != nil {
		d.check(d.writer.Flush()) // so that killing the process loses next to nothing
	}
	if time.Since(d.opened) < time.Second {
		return
	}
	select {
	case d.syncing <- struct{}{}:
	default:
		return // the disk is slow, so the file grows longer
	}
	file, spent := d.rotate()
	go func() {
		defer func() { <-d.syncing }()
		if err := finish(file, spent); err != nil {
			d.logger.Error("cannot sync receipts", "error", err)
		}
	}()
}

// rotate ends the current file, and returns it with the paths that are needed no more.
func (d *dir) rotate() (file *os.File, spent []string) {
	if d.spools[d.number] != nil {
		d.number++
	}
	for number, s := range d.spools {
		if s.records == 0 || time.Since(s.written) > d.retention {
			spent = append(spent, d.spoolPath(number))
			delete(d.spools, number)
		}
	}
	file, d.current, d.opened = d.current, nil, time.Now()
	return file, spent
}

func finish(file *os.File, spent []string) (err error) {
	if file != nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	for _, path := range spent {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

func (d *dir) close() (err error) {
	if d == nil {
		return nil
	}
	if d.syncing <- struct{}{}; d.current != nil {
		err = d.writer.Flush()
	}
	return errors.Join(err, finish(d.rotate()), d.lock.Close())
}

// Keep stores an evidence file.
func (d *dir) Keep(id string, content []byte) {
	temporary := filepath.Join(d.path, "evidence.new")
	file, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		_, err = file.Write(content)
		if err = errors.Join(err, finish(file, nil)); err == nil {
			err = os.Rename(temporary, d.evidencePath(id))
		}
	}
	d.check(err)
}

// Drop deletes an evidence file.
func (d *dir) Drop(id string) {
	if err := os.Remove(d.evidencePath(id)); !errors.Is(err, os.ErrNotExist) {
		d.check(err)
	}
}
