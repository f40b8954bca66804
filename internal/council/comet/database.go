package comet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/syndtr/goleveldb/leveldb/storage"

	"quayside.example/ledgerwatch/internal/durable"
)

// A database reads as empty once it is closed. The library does not wait for its gossip to stop,
// and that panics if it cannot read a block.
type database struct {
	dbm.DB
	mu     sync.RWMutex
	closed bool
}

// openDatabase opens the one in a term's folder, and first makes it if there is none.
func openDatabase(dir string) (*database, error) {
	path := filepath.Join(dir, "blocks.db")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := makeDatabase(path); err != nil {
			return nil, err
		}
	}
	rows, err := openFolder(path)
	return &database{DB: rows}, err
}

func openFolder(path string) (*levelDB, error) {
	files, err := storage.OpenFile(path, false)
	if err != nil {
		return nil, err
	}
	return openLevelDB(files, func() error { return durable.SyncDir(path) })
}

// makeDatabase gives an empty database its name only once it is whole. LevelDB refuses to open one that it was killed while making.
func makeDatabase(path string) error {
	unfinished := filepath.Join(filepath.Dir(path), "unfinished.db")
	if err := os.RemoveAll(unfinished); err != nil {
		return err
	}
	files, err := openFolder(unfinished)
	if err != nil {
		return err
	}
	if err := errors.Join(files.Close(), durable.SyncDir(unfinished)); err != nil {
		return err
	}
	return durable.Rename(unfinished, path)
}

func (d *database) Get(key []byte) ([]byte, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.closed {
		return nil, nil
	}
	return d.DB.Get(key)
}

func (d *database) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	return d.DB.Close()
}
