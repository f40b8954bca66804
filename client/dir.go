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
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/wire"
)

const (
	// maxUnwritten bounds the bytes of receipts that wait for a slow disk. Beyond it the
	// client waits too.
	maxUnwritten = 64 << 20
	// retryEvery is how often receipts are written again while the disk fails.
	retryEvery = 100 * time.Millisecond
)

// A dir is where a client keeps evidence, a file each, and unconfirmed receipts,
// in a file for each second. Receipts are written and synced in the background: at once
// if a result waits for that (durable.go), and otherwise at the next tick.
type dir struct {
	path    string
	keepFor time.Duration // after which the session has given a receipt up
	logger  *slog.Logger
	lock    io.Closer
	failed  sync.Once

	// These belong to the client's goroutine.
	unwritten []byte
	records   uint64 // kept by this run
	keepAll   bool   // no file may be dropped, since what was given up is not noted
	opened    time.Time
	number    uint64 // of the current or next file; it is the ticket of its records
	spools    map[uint64]*spool

	// Each of these is full while a goroutine does that. The writer has the rest.
	writing, syncing chan struct{}
	written          []byte
	current          *os.File
	size             int64 // of what is synced in that
	abandoned        error // why it gave up, as the client was closed; nothing later counts as synced

	// The writer tells the client's goroutine how many records are synced, or why no more are.
	synced  atomic.Uint64
	failing atomic.Pointer[error]
	wrote   chan struct{}

	closing  chan struct{}
	stopOnce sync.Once
}

type spool struct {
	records int
	written time.Time
}

// openDir also returns the IDs of the evidence files.
func openDir(path string, keepFor time.Duration, logger *slog.Logger) (*dir, []string, error) {
	d := &dir{path: path, keepFor: keepFor, logger: logger, spools: map[uint64]*spool{}}
	d.writing, d.syncing = make(chan struct{}, 1), make(chan struct{}, 1)
	d.wrote, d.closing = make(chan struct{}, 1), make(chan struct{})
	d.failing.Store(new(error))
	for _, sub := range []string{"evidence", "receipts", shelfDir} {
		if err := makeDir(filepath.Join(path, sub)); err != nil {
			return nil, nil, fmt.Errorf("the client's directory: %w", err)
		}
	}
	err := syncDir(path) // an earlier run may have crashed before it could
	if err != nil {
		return nil, nil, fmt.Errorf("the client's directory: %w", err)
	}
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

// makeDir makes a directory and any that is missing above it, and syncs the name of each. A power cut could otherwise take all that is synced in them.
func makeDir(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) || parent == path {
		return os.MkdirAll(path, 0o700) // which says why it cannot be used
	}
	if err := makeDir(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDir(parent)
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

// check reports the first failure. What the client holds is still in memory.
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
	d.records++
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

func (d spooler) Failing() bool { return d.failure() != nil }

func (d *dir) tick() {
	if d == nil {
		return
	}
	// While the disk is slow more receipts gather, and the file grows longer.
	if due := d.due(); (due || len(d.unwritten) > 0) && signal(d.writing) {
		d.write(due && signal(d.syncing))
	}
}

// due reports whether it is time for the next file.
func (d *dir) due() bool { return time.Since(d.opened) >= time.Second }

// write hands what has gathered to a goroutine, which also ends the file if that is
// the last of it. The caller has filled writing, and in that case syncing.
func (d *dir) write(last bool) {
	path, records, spent := d.spoolPath(d.number), d.records, []string(nil)
	if d.unwritten, d.written = d.written[:0], d.unwritten; last {
		spent = d.rotate()
	}
	go func() {
		if !d.appendUntilSynced(path, records) {
			spent = nil
		}
		file := d.current
		if last {
			d.current, d.size = nil, 0
		}
		<-d.writing
		if signal(d.wrote); last {
			d.check(finish(file, spent))
			<-d.syncing
		}
	}()
}

// appendUntilSynced tries again for as long as the disk fails, or until the client is closed, and reports whether it succeeded.
// If not, no file may be dropped: a record is also done with when it has been written again, and the new one may be among these.
func (d *dir) appendUntilSynced(path string, records uint64) bool {
	for {
		err := d.appendTo(path)
		if d.failing.Store(&err); err == nil {
			d.synced.Store(records)
			return true
		}
		d.check(err)
		select {
		case <-d.closing:
			d.abandoned = err
			return false
		case <-time.After(retryEvery):
		}
	}
}

// failure returns why the last attempt to write receipts failed, or nil.
func (d *dir) failure() error { return *d.failing.Load() }

// appendTo writes and syncs what was handed over. It writes at the end of what is synced, and so over any attempt that failed.
func (d *dir) appendTo(path string) error {
	if len(d.written) == 0 || d.abandoned != nil {
		return d.abandoned
	}
	if d.current == nil {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		} else if err := syncDir(filepath.Dir(path)); err != nil {
			return errors.Join(err, file.Close())
		}
		d.current = file
	}
	_, err := d.current.WriteAt(d.written, d.size)
	if err = errors.Join(err, d.current.Sync()); err == nil {
		d.size += int64(len(d.written))
	}
	return err
}

// rotate goes on to the next file, and returns the paths that are needed no more.
func (d *dir) rotate() (spent []string) {
	if d.spools[d.number] != nil {
		d.number++
	}
	for number, s := range d.spools {
		if over := s.records == 0 || time.Since(s.written) > d.keepFor; over && !d.keepAll {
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

// stopRetrying lets a writer whose disk fails give up.
func (d *dir) stopRetrying() {
	if d != nil {
		d.stopOnce.Do(func() { close(d.closing) })
	}
}

func (d *dir) close() error {
	if d == nil {
		return nil
	}
	d.stopRetrying()
	d.writing <- struct{}{}
	d.syncing <- struct{}{}
	d.written = d.unwritten
	var spent []string
	if d.appendUntilSynced(d.spoolPath(d.number), d.records) {
		spent = d.rotate()
	}
	return errors.Join(d.failure(), finish(d.current, spent), d.lock.Close())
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

// replaceFile writes a file whole or not at all, and returns once it would survive a power cut.
func replaceFile(path, temporary string, content []byte) error {
	file, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		_, err = file.Write(content)
		if err = errors.Join(err, finish(file, nil)); err == nil {
			err = os.Rename(temporary, path)
		}
	}
	if err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

// Drop deletes an evidence file.
func (d *dir) Drop(id string) {
	if err := os.Remove(d.evidencePath(id)); !errors.Is(err, os.ErrNotExist) {
		d.check(err)
	}
}
