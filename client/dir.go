package client

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"quayside.example/ledgerwatch/wire"
)

const (
	// maxUnwritten bounds the bytes of receipts that wait for a slow disk. Beyond it the
	// client waits too.
	maxUnwritten = 64 << 20
)

// A dir is where a client keeps evidence, a file each, and unconfirmed receipts,
// in a file for each second. Receipts are written at every tick and synced once a
// second, both in the background: a power cut loses the last of them, and the disk
// delays no reply.
type dir struct {
	path    string
	keepFor time.Duration // after which the session has given a receipt up
	logger  *slog.Logger
	lock    io.Closer
	failed  sync.Once

	// These belong to the client's goroutine.
	unwritten []byte
	opened    time.Time
	number    uint64 // of the current or next file; it is the ticket of its records
	spools    map[uint64]*spool

	// Each of these is full while a goroutine does that. The writer has the rest.
	writing, syncing chan struct{}
	written          []byte
	current          *os.File
}

type spool struct {
	records int
	written time.Time
}

// openDir also returns the IDs of the evidence files.
func openDir(path string, keepFor time.Duration, logger *slog.Logger) (*dir, []string, error) {
	d := &dir{path: path, keepFor: keepFor, logger: logger, spools: map[uint64]*spool{}}
	d.writing, d.syncing = make(chan struct{}, 1), make(chan struct{}, 1)
	for _, sub := range []string{"evidence", "receipts", shelfDir} {
		if err := os.MkdirAll(filepath.Join(path, sub), 0o700); err != nil {
			return nil, nil, fmt.Errorf("the client's directory: %w", err)
		}
	}
	var err error
	if d.lock, err = lockFile(filepath.Join(path, "lock")); err != nil {
		return nil, nil, fmt.Errorf("%s is in use by another client; give each its own directory: %w", path, err)
	}
	entries, err := os.ReadDir(filepath.Join(path, "evidence"))
	var ids []string
	for _, e := range entries {
		// One that cannot be read may be an amendment or a proof, without which the client must not start.
		_, readErr := os.ReadFile(d.evidencePath(e.Name()))
		ids, err = append(ids, e.Name()), errors.Join(err, readErr)
	}
	if err != nil {
		return nil, nil, errors.Join(err, d.lock.Close())
	}
	return d, ids, nil
}

func (d *dir) evidencePath(id string) string { return filepath.Join(d.path, "evidence", id) }

// dates returns the times of the evidence files. Without a dir there are none.
func (d *dir) dates() map[string]time.Time {
	dates := map[string]time.Time{}
	if d == nil {
		return dates
	}
	entries, err := os.ReadDir(d.evidencePath(""))
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			dates[e.Name()] = info.ModTime().UTC().Truncate(time.Second)
		}
	}
	d.check(err)
	return dates
}

func (d *dir) date(id string, at time.Time) { d.check(os.Chtimes(d.evidencePath(id), at, at)) }

func (d *dir) spoolPath(number uint64) string {
	return filepath.Join(d.path, "receipts", strconv.FormatUint(number, 10))
}

// check reports the first failure. The client goes on: what it holds is still in memory.
func (d *dir) check(err error) {
	if err != nil {
		d.failed.Do(func() {
			d.logger.Error("cannot keep receipts or evidence on disk; they will not survive a restart", "error", err)
		})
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
	}
	d.spools[d.number].records++
	if d.unwritten = wire.AppendBytes(d.unwritten, record); len(d.unwritten) > maxUnwritten {
		d.writing <- struct{}{}
		d.write(false)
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
	// While the disk is slow more receipts gather, and the file grows longer.
	if due := time.Since(d.opened) >= time.Second; (due || len(d.unwritten) > 0) && signal(d.writing) {
		d.write(due && signal(d.syncing))
	}
}

// write hands what has gathered to a goroutine, which also ends the file if that is
// the last of it. The caller has filled writing, and in that case syncing.
func (d *dir) write(last bool) {
	path, spent := d.spoolPath(d.number), []string(nil)
	if d.unwritten, d.written = d.written[:0], d.unwritten; last {
		spent = d.rotate()
	}
	go func() {
		d.check(d.appendTo(path))
		if !last {
			<-d.writing
			return
		}
		file := d.current
		d.current = nil
		<-d.writing
		d.check(finish(file, spent))
		<-d.syncing
	}()
}

func (d *dir) appendTo(path string) (err error) {
	if len(d.written) == 0 {
		return nil
	}
	if d.current == nil {
		if d.current, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
			return err
		}
	}
	_, err = d.current.Write(d.written)
	return err
}

// rotate goes on to the next file, and returns the paths that are needed no more.
func (d *dir) rotate() (spent []string) {
	if d.spools[d.number] != nil {
		d.number++
	}
	for number, s := range d.spools {
		if s.records == 0 || time.Since(s.written) > d.keepFor {
			spent = append(spent, d.spoolPath(number))
			delete(d.spools, number)
		}
	}
	d.opened = time.Now()
	return spent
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
	d.writing <- struct{}{}
	d.syncing <- struct{}{}
	d.written = d.unwritten
	err = d.appendTo(d.spoolPath(d.number))
	return errors.Join(err, finish(d.current, d.rotate()), d.lock.Close())
}

// Keep stores an evidence file, and reports whether it could.
func (d *dir) Keep(id string, content []byte) bool {
	err := replaceFile(d.evidencePath(id), filepath.Join(d.path, "evidence.new"), content)
	d.check(err)
	return err == nil
}

// Load returns an evidence file, or nil.
func (d *dir) Load(id string) []byte {
	file, err := os.ReadFile(d.evidencePath(id))
	d.check(err)
	return file
}

// replaceFile writes a file whole or not at all.
func replaceFile(path, temporary string, content []byte) error {
	file, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		_, err = file.Write(content)
		if err = errors.Join(err, finish(file, nil)); err == nil {
			err = os.Rename(temporary, path)
		}
	}
	return err
}

// Drop deletes an evidence file.
func (d *dir) Drop(id string) {
	if err := os.Remove(d.evidencePath(id)); !errors.Is(err, os.ErrNotExist) {
		d.check(err)
	}
}
