package comet

import (
	"sync"

	dbm "github.com/cometbft/cometbft-db"
)

// A database reads as empty once it is closed. The library does not wait for its gossip to stop,
// and that panics if it cannot read a block.
type database struct {
	dbm.DB
	mu     sync.RWMutex
	closed bool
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
