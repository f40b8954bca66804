package client

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
)

// Config describes a client.
type Config struct {
	Charter *charter.Charter
	Key     *keys.Private // of one of the charter's clients
	// Dir keeps unconfirmed receipts, evidence, and how far each shard has got, across restarts, for one
	// process at a time. Each result waits for a sync there, and none is given while that disk fails.
	// If it is empty they are kept in memory only.
	Dir string
	// Routes optionally names a JSON file that maps servers' names to the addresses
	// to dial in place of the charter's.
	Routes string
	// Watch polls the servers in turn, each at least every 7 s, for [Client.Status] and for evidence.
	// It is off by default, as a client that only reads and writes needs no such traffic. Turn it on to monitor the union, as gateways do.
	// Its cost alone was not measured (journal/gossip.md).
	Watch bool
	// Beside is optionally another client of the union in this process. A server signs
	// its replies to all clients at once, so they need verify each signature only once.
	// It is unset by default, as it helps only a process with several clients: set it there. Its gain alone was not measured
	// (journal/client-cost.md).
	Beside *Client
	Logger *slog.Logger
}

// A Client is a connection to a union. It is safe for concurrent use.
type Client struct {
	dates *datedStore
	loop  *loop.Loop
	dir   *dir
	water *highWaterFile

	mu       sync.Mutex
	started  []started // operations that the client's goroutine has not taken yet
	closed   bool
	wake     chan struct{}
	stop     chan struct{}
	stopped  chan struct{}
	batching bool // so an operation that is started need wake nobody

	// These belong to the client's goroutine.
	session   *session.Session
	intervals loop.Pace
	interval  time.Duration // 0 while each operation is sent at once
	batchedAt time.Duration
	busyUntil time.Duration // when batching stops, unless many operations are under way by then
	spare     []started
	ticker    *time.Ticker // stopped while the client batches
	tickedAt  time.Duration
	doubts    doubts
	held      []heldResult // oldest first
	waiters   []func() (done bool)
}

var errClosed = fmt.Errorf("%w: the client is closed", ErrRefused)

// ReadConfig returns a Config with the charter and the client's key from the files
// that `ledgerwatch charter` and `ledgerwatch keygen` write. The charter is the [StartingCharter].
func ReadConfig(charterFile, keyFile string) (cfg Config, err error) {
	file, err := os.ReadFile(charterFile)
	if err != nil {
		return cfg, fmt.Errorf("cannot read the charter: %w", err)
	}
	draft, err := charter.ParseDraft(file)
	if err == nil {
		cfg.Charter, err = draft.Charter()
	}
	if err != nil {
		return cfg, fmt.Errorf("%s: %w", charterFile, err)
	}
	if cfg.Key, err = keyfile.Read(keyFile); err == nil {
		cfg.Charter = StartingCharter(draft, cfg.Charter, cfg.Key)
	}
	return cfg, err
}

// Open returns a client. It connects to servers as it needs them.
func Open(cfg Config) (*Client, error) {
	logger := cmp.Or(cfg.Logger, slog.Default())
	if m := cfg.Charter.Owner(cfg.Key); m == nil || m.Server {
		return nil, session.ErrNotClient
	}
	var beside *chain.Checker
	if cfg.Beside != nil && cfg.Beside.Charter().Union() == cfg.Charter.Union() {
		beside = cfg.Beside.loop.Checker
	}
	c := &Client{wake: make(chan struct{}, 1), stop: make(chan struct{}), stopped: make(chan struct{})}
	c.intervals = loop.Pace{Shortest: shortestInterval, Longest: longestInterval}
	sc := session.Config{Key: cfg.Key, Logger: logger, Clock: time.Now, Watch: cfg.Watch}
	var err error
	if cfg.Dir != "" {
		limits := cfg.Charter.Limits() // a receipt waits for a witness that is away until another may stand in
		if c.dir, sc.Kept, err = openDir(cfg.Dir, limits.Retention+limits.Grace, logger); err != nil {
			return nil, err
		}
		sc.Spool, sc.Shelf = spooler{c.dir}, notingShelf{shelf{c.dir}, c}
		if c.water, sc.HighWater, err = openHighWater(c.dir); err != nil {
			return nil, errors.Join(err, c.dir.close())
		}
	}
	c.dates = &datedStore{dir: c.dir, unsaved: dispute.MemoryStore{}, since: c.dir.dates()}
	sc.Store = c.dates
	c.loop, err = loop.Open(loop.Config{
		Charter: cfg.Charter, Key: cfg.Key, Routes: cfg.Routes, Logger: logger, Beside: beside,
		Closed: func(peer transport.Peer) { c.session.Closed(peer.Member) },
	})
	if err != nil {
		return nil, errors.Join(err, c.dir.close())
	}
	sc.Checker, sc.Host = c.loop.Checker, c.loop
	if c.session, err = session.New(sc); err == nil && c.dir != nil {
		err = c.recoverReceipts()
	} else if errors.Is(err, session.ErrHighWater) {
		err = fmt.Errorf("%s: %w: check the directory and the charter, or delete that file to go on without it", c.water.path(), err)
	}
	if err != nil {
		return nil, errors.Join(err, c.loop.Close(), c.dir.close())
	}
	c.dates.holds = func(id string) bool { item, _ := c.session.Disputes().Find(id); return item != nil }
	c.session.OnStatus, c.ticker = c.checkWaiters, time.NewTicker(session.TickEvery)
	go c.run()
	return c, nil
}

// recoverReceipts has the session take over those that earlier runs left unconfirmed.
func (c *Client) recoverReceipts() error {
	c.doubts = readDoubts(c.dir)
	labels, err := shelf{c.dir}.labels()
	for _, label := range labels {
		c.session.RecoverBundle(label)
	}
	return errors.Join(err, c.dir.recover(func(record []byte, ticket uint64) {
		if !c.water.recoverChanges(c.session, record, ticket) {
			c.session.Recover(record, ticket)
		}
	}))
}

// Charter returns the charter with every amendment and move that the client has
// heard of. A client that is opened with newer amendments spreads them.
func (c *Client) Charter() *charter.Charter { return c.loop.Checker.Charter() }

// Learn takes over the amendments and moves of another copy of the union's charter,
// and spreads them.
func (c *Client) Learn(other *charter.Charter) (err error) {
	if other.Union() != c.Charter().Union() {
		return fmt.Errorf("%w: that is the charter of another union", ErrInvalid)
	}
	if !c.call(func() { err = c.session.Learn(other) }) {
		return errClosed
	}
	return err
}

// Close fails the operations that are under way, and disconnects.
func (c *Client) Close() error {
	c.mu.Lock()
	again := c.closed
	c.closed = true
	c.mu.Unlock()
	if again {
		return nil
	}
	close(c.stop)
	c.dir.stopRetrying()
	<-c.stopped
	return errors.Join(c.closeDoubts(), c.loop.Close(), c.closeDir())
}
