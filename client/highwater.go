package client

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"quayside.example/ledgerwatch/internal/session"
)

// A Rollback is a shard that has gone back behind a revision which this client was told of. The client refuses
// to use it until the firms sign a waiver for it, or a proof against one of the Signers explains the loss.
type Rollback = session.Rollback

// The high-water marks are saved once in saveEvery, and that much less often for each saveBytes that they take.
// In between, their changes are in the spool.
const saveEvery, saveBytes = time.Second, 1 << 20

// A highWaterFile keeps how far the client has seen each shard get. It is nil for a client with no directory.
type highWaterFile struct {
	dir     *dir
	dueAt   time.Time
	unsaved []uint64 // the tickets of the changes that were spooled since the marks were last taken
	covered []uint64 // and of those from before

	saving  chan struct{} // full while a goroutine does that, which then has content
	content []byte        // nil once it is saved
}

func (f *highWaterFile) path() string { return filepath.Join(f.dir.path, "high-water") }

// openHighWater returns a directory's file, and its content or nil.
func openHighWater(d *dir) (*highWaterFile, []byte, error) {
	f := &highWaterFile{dir: d, saving: make(chan struct{}, 1)}
	content, err := os.ReadFile(f.path())
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return f, content, err
}

// changesTag begins a record of the spool that has changes to the marks. One of receipts begins with a server's number, which is not 0.
const changesTag = 0

// spoolChanges puts the marks that have changed beside the receipts, so that one sync keeps both.
func (f *highWaterFile) spoolChanges(s *session.Session) {
	if changes := s.TakeHighWaterChanges(); changes != nil {
		f.unsaved = append(f.unsaved, spooler{f.dir}.Keep(append([]byte{changesTag}, changes...)))
	}
}

// recoverChanges reports whether a record of an earlier run is one of changes, and if so gives it to the session.
func (f *highWaterFile) recoverChanges(s *session.Session, record []byte, ticket uint64) bool {
	if len(record) == 0 || record[0] != changesTag {
		return false
	}
	_ = s.RecoverHighWater(record[1:]) // one that is torn was never synced, so no result rests on it
	f.unsaved = append(f.unsaved, ticket)
	return true
}

// tick saves the marks in the background, if that is due.
func (f *highWaterFile) tick(s *session.Session) {
	if f == nil || time.Now().Before(f.dueAt) || !signal(f.saving) {
		return
	}
	if !f.take(s) {
		<-f.saving
		return
	}
	f.dueAt = time.Now().Add(saveEvery * time.Duration(1+len(f.content)/saveBytes))
	go func() {
		f.dir.check(f.save())
		<-f.saving
	}()
}

// take makes ready for the next save, and reports whether one is needed. The caller has filled saving.
func (f *highWaterFile) take(s *session.Session) bool {
	f.dropSaved()
	if content := s.TakeHighWater(); content != nil {
		f.content = content
	}
	f.covered, f.unsaved = append(f.covered, f.unsaved...), nil
	return f.content != nil
}

// dropSaved lets the spool go of the changes that the file has.
func (f *highWaterFile) dropSaved() {
	if f.content != nil {
		return
	}
	for _, ticket := range f.covered {
		spooler{f.dir}.Done(ticket)
	}
	f.covered = f.covered[:0]
}

func (f *highWaterFile) save() error {
	err := replaceFile(f.path(), f.path()+".new", f.content)
	if err == nil {
		f.content = nil
	}
	return err
}

// close saves the marks of a session that has stopped.
func (f *highWaterFile) close(s *session.Session) (err error) {
	if f.saving <- struct{}{}; f.take(s) {
		err = f.save()
	}
	f.dropSaved()
	return err
}
