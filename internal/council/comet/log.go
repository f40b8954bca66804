// Package comet is the council's log: CometBFT's consensus, without its node, network stack,
// mempool, block sync, state sync or RPC.
//
// Each term is a chain of its own, with fixed validators, in a folder of its own. So to prune
// is to delete a folder, and the library never changes its validators or starts from a snapshot.
// A block has at most one transaction: the value, compressed with S2.
//
// A message between councillors is
//
//	term, number, kind, and for one of the library's channels its protocol buffer
//
// where the numbers of a link rise by one, so that a loss shows (link.go).
// Safety rests on signer.go, wal.go and damage.go. The library sees no block that screen.go has not checked.
package comet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// Config says whose log it is. Its functions are called from several goroutines.
type Config struct {
	Dir    string
	Key    *keys.Private
	Union  wire.Hash
	Logger *slog.Logger
	// Send does not wait. Messages arrive in order, but may be lost.
	Send    func(to charter.ID, message []byte)
	Propose func(term uint64, room int) []byte
	Decide  func(councillor.Value)
}

// A Log is a [councillor.Log]. It is safe for concurrent use.
type Log struct {
	cfg      Config
	begun    chan councillor.Term // the newest term that Run has not seen
	failed   chan error
	wanted   atomic.Bool
	abstains atomic.Bool  // as of the chain's last beat
	syncTime atomic.Int64 // a time.Duration
	wake     chan struct{}
	heard    sync.Map // a charter.ID to the time.Time of its last message

	mu    sync.RWMutex // held for reading while a message is handed to the chain
	chain *chain       // or nil
}

// New returns a log, which does nothing until it is run.
func New(cfg Config) *Log {
	return &Log{cfg: cfg, begun: make(chan councillor.Term, 1), failed: make(chan error, 1), wake: make(chan struct{}, 1)}
}

// Found gives a log's folder that of the first term, if it has none. From then on it always has one.
func Found(dir string) error {
	if isLost, err := IsLost(dir); !isLost {
		return err
	}
	return durable.MkdirAll(filepath.Join(dir, "0"), 0o700)
}

// IsLost reports whether a log's folder has that of no term.
func IsLost(dir string) (bool, error) {
	terms, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return len(terms) == 0, nil
}

// Begin implements [councillor.Log]. Calls must not overlap.
func (l *Log) Begin(t councillor.Term) {
	select {
	case <-l.begun:
	default:
	}
	l.begun <- t
}

// Want implements [councillor.Log].
func (l *Log) Want(wanted bool) {
	if was := l.wanted.Swap(wanted); wanted && !was {
		offer(l.wake, struct{}{})
	}
}

// SetSyncTime says how long a sync on this disk takes. A log that was idle has no measure of its own, and would give up on the first proposer.
func (l *Log) SetSyncTime(d time.Duration) { l.syncTime.Store(int64(d)) }

// Abstains implements [councillor.Log].
func (l *Log) Abstains() bool { return l.abstains.Load() }

// Receive takes a message from another councillor. It may wait for the library.
func (l *Log) Receive(from charter.ID, message []byte) {
	l.heard.Store(from, time.Now())
	r := wire.NewReader(message)
	term, number, kind := r.Uint(), r.Uint(), r.Byte()
	l.mu.RLock()
	defer l.mu.RUnlock()
	if c := l.chain; r.Err() == nil && c != nil && c.term.Number == term && c.links[from] != nil {
		c.links[from].receive(number, kind, r.Rest())
	}
}

// Lost says that a councillor's process is gone, so that nobody waits for its proposal.
func (l *Log) Lost(id charter.ID) { l.heard.Store(id, time.Time{}) }

func (l *Log) isSilent(id charter.ID) bool {
	last, known := l.heard.Load(id)
	return known && time.Since(last.(time.Time)) > silentAfter
}

// Run takes part in each term until ctx ends, or the library or its disk fails.
func (l *Log) Run(ctx context.Context) (err error) {
	defer func() { err = cmp.Or(err, l.leave()) }()
	beats := time.NewTicker(beatEvery)
	defer beats.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case err = <-l.failed:
		case t := <-l.begun:
			err = l.enter(t)
		case <-l.wake:
			if l.chain != nil {
				err = l.chain.nudge()
			}
		case <-beats.C:
			if l.chain != nil {
				l.chain.beat()
			}
		}
	}
	return fmt.Errorf("the council's log in %s has failed: %w", l.cfg.Dir, err)
}

func (l *Log) enter(t councillor.Term) error {
	if l.chain != nil && l.chain.term.Number == t.Number {
		l.chain.signer.abstainThrough(int64(t.Decided))
		return nil
	}
	if err := l.leave(); err != nil {
		return err
	}
	dir := filepath.Join(l.cfg.Dir, strconv.FormatUint(t.Number, 10))
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := l.prune(t.Number); err != nil {
		return err
	}
	if !slices.ContainsFunc(t.Councillors, l.isSelf) {
		return nil
	}
	for _, m := range t.Councillors {
		l.heard.LoadOrStore(m.ID, time.Now())
	}
	c, err := startChain(l, t, dir)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.chain = c
	l.mu.Unlock()
	c.beat()
	return nil
}

func (l *Log) isSelf(m *charter.Member) bool { return m.Key.Bytes() == l.cfg.Key.Public().Bytes() }

func (l *Log) leave() error {
	l.mu.Lock()
	c := l.chain
	l.chain = nil
	l.mu.Unlock()
	if c == nil {
		return nil
	}
	return c.stop()
}

// prune deletes the folders of the terms before one.
func (l *Log) prune(before uint64) error {
	folders, err := os.ReadDir(l.cfg.Dir)
	for _, folder := range folders {
		if term, other := strconv.ParseUint(folder.Name(), 10, 64); other == nil && term < before {
			err = cmp.Or(err, os.RemoveAll(filepath.Join(l.cfg.Dir, folder.Name())))
		}
	}
	return err
}

// offer leaves v in a channel of capacity one, unless that is full.
func offer[T any](c chan T, v T) {
	select {
	case c <- v:
	default:
	}
}
