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
const saveEvery, saveBytes = time.Second, 1 << 20

// A highWaterFile keeps how far the client has seen each shard get. It is nil for a client with no directory.
type highWaterFile struct {
	dir    *dir
	dueAt  time.Time
	saving chan struct{} // full while a goroutine does that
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

// tick saves the marks in the background, if that is due.
func (f *highWaterFile) tick(s *session.Session) {
	if f == nil || time.Now().Before(f.dueAt) || !signal(f.saving) {
		return
	}
	content := s.TakeHighWater()
	if content == nil {
		<-f.saving
		return
	}
	f.dueAt = time.Now().Add(saveEvery * time.Duration(1+len(content)/saveBytes))
	go func() {
		f.dir.check(f.save(content))
		<-f.saving
	}()
}

func (f *highWaterFile) save(content []byte) error {
	if content == nil {
		return nil
	}
	return replaceFile(f.path(), f.path()+".new", content)
}

// close saves the marks of a session that has stopped.
func (f *highWaterFile) close(s *session.Session) error {
	if f == nil {
		return nil
	}
	f.saving <- struct{}{}
	return f.save(s.TakeHighWater())
}
