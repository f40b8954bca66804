package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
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
	// Dir keeps unconfirmed receipts and evidence across restarts, for one process at
	// a time. If it is empty they are kept in memory only.
	Dir string
	// Routes optionally names a JSON file that maps servers' names to the addresses
	// to dial in place of the charter's.
	Routes string
	// Watch polls the servers in turn, each at least every 7 s, for [Client.Status] and for evidence.
	Watch bool
	// Beside is optionally another client of the union in this process. A server signs
	// its replies to all clients at once, so they need verify each signature only once.
	Beside *Client
	Logger *slog.Logger
}

// A Client is a connection to a union. It is safe for concurrent use.
type Client struct {
	loop *loop.Loop
	dir  *dir

	mu      sync.Mutex
	started []started // operations that the client's goroutine has not taken yet
	closed  bool
	wake    chan struct{}
	stop    chan struct{}
	stopped chan struct{}
	beat    chan struct{} // closed at the next beat; nil if there is to be none

	// These belong to the client's goroutine.
	session  *session.Session
	busyFor  int // beats more; 0 while each operation is sent at once
	spare    []started
	ticker   *time.Ticker // stopped while there are beats
	tickedAt time.Duration
	missed   int // receipts given up, as far as Confirm has said
	waiters  []func() (done bool)
}

type started struct {
	op      Op
	timeout time.Duration
	done    func(*Result, error)
}

// maxStarted bounds the operations that wait for the client's goroutine.
const maxStarted = 1 << 16

var errClosed = fmt.Errorf("%w: the client is closed", ErrRefused)

// ReadConfig returns a Config with the charter and the client's key from the files
// that `ledgerwatch charter` and `ledgerwatch keygen` write.
func ReadConfig(charterFile, keyFile string) (cfg Config, err error) {
	file, err := os.ReadFile(charterFile)
	if err != nil {
		return cfg, fmt.Errorf("cannot read the charter: %w", err)
	}
	if cfg.Charter, err = charter.Parse(file); err != nil {
		return cfg, fmt.Errorf("%s: %w", charterFile, err)
	}
	cfg.Key, err = keyfile.Read(keyFile)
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
	sc := session.Config{Key: cfg.Key, Logger: logger, Started: time.Now(), Watch: cfg.Watch}
	var err error
	if cfg.Dir != "" {
		limits := cfg.Charter.Limits() // a receipt waits for a witness that is away until another may stand in
		if c.dir, sc.Files, err = openDir(cfg.Dir, limits.Retention+limits.Grace, logger); err != nil {
			return nil, err
		}
		sc.Spool, sc.Shelf = spooler{c.dir}, c.dir
	}
	c.loop, err = loop.Open(loop.Config{
		Charter: cfg.Charter, Key: cfg.Key, Routes: cfg.Routes, Logger: logger, Beside: beside,
		Closed: func(peer transport.Peer) { c.session.Closed(peer.Member) },
	})
	if err != nil {
		return nil, errors.Join(err, c.dir.close())
	}
	sc.Checker, sc.Host = c.loop.Checker, c.loop
	if c.session, err = session.New(sc); err == nil && c.dir != nil {
		err = c.dir.recover(c.session.Recover)
	}
	if err != nil {
		return nil, errors.Join(err, c.loop.Close(), c.dir.close())
	}
	c.session.OnStatus, c.ticker = c.checkWaiters, time.NewTicker(session.TickEvery)
	go c.run()
	return c, nil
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
	<-c.stopped
	return errors.Join(c.loop.Close(), c.dir.close())
}

// run is the client's one goroutine, which owns the session.
func (c *Client) run() {
	defer close(c.stopped)
	defer c.announceBeat(false)
	defer c.ticker.Stop()
	for handle := c.session.Handle; ; {
		select {
		case <-c.wake:
			c.take()
		case e := <-c.loop.Events:
			if e.Beat && c.busyFor > 0 {
				c.runBeat(e)
			} else {
				e.Run(handle)
			}
		case <-c.ticker.C:
			c.tick()
		case <-c.stop:
			c.take()
			c.session.Abandon()
			return
		}
		if c.busyFor == 0 && !c.session.Idle() {
			c.flush()
		}
	}
}

func (c *Client) tick() {
	c.tickedAt = c.loop.Now()
	c.session.Tick()
	c.checkWaiters()
	c.dir.tick()
}

// take hands the session the operations that were started.
func (c *Client) take() {
	c.mu.Lock()
	batch := c.started
	c.started = c.spare[:0]
	c.mu.Unlock()
	for _, s := range batch {
		c.session.Start(s.op, s.timeout, s.done)
	}
	clear(batch)
	c.spare = batch
}

// signal fills a channel of capacity one, and reports whether it was empty.
func signal(c chan struct{}) bool {
	select {
	case c <- struct{}{}:
		return true
	default:
		return false
	}
}

// Start begins an operation and returns at once. It retries for up to timeout,
// and calls done exactly once, usually on the client's own goroutine: done must be
// quick, and may call nothing of the client's but Start.
func (c *Client) Start(op Op, timeout time.Duration, done func(*Result, error)) {
	err := op.Check()
	first := false
	if err == nil {
		c.mu.Lock()
		switch {
		case c.closed:
			err = errClosed
		case len(c.started) >= maxStarted:
			err = fmt.Errorf("%w: the client is overloaded; send fewer operations", ErrRefused)
		default:
			c.started = append(c.started, started{op, timeout, done})
			first = len(c.started) == 1 && c.beat == nil
		}
		c.mu.Unlock()
	}
	if err != nil {
		done(nil, err)
	} else if first {
		signal(c.wake)
	}
}

// call runs f on the client's goroutine, and reports whether it did.
func (c *Client) call(f func()) bool {
	done := make(chan struct{})
	if !c.loop.Post(loop.Event{Call: func() { f(); close(done) }}) {
		return false
	}
	select {
	case <-done:
		return true
	case <-c.stopped:
		return false
	}
}

// await runs begin on the client's goroutine, and then ready every so often until
// that is true or ctx ends. Neither runs after await has returned.
func (c *Client) await(ctx context.Context, begin func(), ready func() bool) error {
	done, abandoned := make(chan struct{}), false
	waiter := func() bool {
		if !abandoned && !ready() {
			return false
		}
		close(done)
		return true
	}
	if !c.call(func() { begin(); c.waiters = append(c.waiters, waiter) }) {
		return errClosed
	}
	select {
	case <-done:
		return nil
	case <-c.stopped:
		return errClosed
	case <-ctx.Done():
		c.call(func() { abandoned = true })
		return ctx.Err()
	}
}

func (c *Client) checkWaiters() {
	kept := c.waiters[:0]
	for _, waiter := range c.waiters {
		if !waiter() {
			kept = append(kept, waiter)
		}
	}
	c.waiters = kept
}
