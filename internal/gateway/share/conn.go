package share

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A Conn is a connection with a place in a pool, and the account of what it holds.
type Conn struct {
	net.Conn
	pool *Pool

	// These change under mu, but the pool reads them without it.
	held   atomic.Int64 // bytes
	inHand atomic.Int64 // calls that wait for the gateway, and not for the caller
	unread atomic.Int64 // since when its caller has taken none of the replies that wait; 0 if none does
	active atomic.Int64 // when a call last ended, or the connection began to hold bytes
	calls  atomic.Int64 // that have ever begun

	mu          sync.Mutex
	caller      *caller // changes under the pool's lock too
	closed      bool
	settlements int // how often it has given back all that its claims held

	name string // set before the first call
}

// SetName records the name in the caller's certificate.
func (c *Conn) SetName(name string) { c.name = name }

// Name returns that name, or "" if there is none.
func (c *Conn) Name() string { return c.name }

// Identify joins the connection with all others of a name. It comes before the first claim.
func (c *Conn) Identify(name string) {
	p := c.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.remove(c) {
		return
	}
	if p.callers[name] == nil {
		p.callers[name] = &caller{name: name}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.caller = p.callers[name]
	c.caller.conns++
	p.conns[c] = struct{}{}
}

func (c *Conn) add(bytes int64) {
	c.held.Add(bytes)
	c.caller.held.Add(bytes)
	c.pool.free.Add(-bytes)
}

func (c *Conn) touch() { c.active.Store(int64(c.pool.now())) }

// Begin says that the gateway has a call in hand. End must follow.
func (c *Conn) Begin() {
	c.calls.Add(1)
	c.Resume()
}

// Resume says that a call which has waited for its caller is in hand again. End must follow.
func (c *Conn) Resume() { c.inHand.Add(1) }

// End says that the gateway has an answer, or must wait for the caller.
func (c *Conn) End() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.touch()
	c.inHand.Add(-1)
	c.settle()
}

// Owes says whether replies wait for the caller to take them, and whether it has just taken any. It is for one goroutine.
func (c *Conn) Owes(replies, hasTaken bool) {
	if !replies {
		c.unread.Store(0)
	} else if hasTaken || c.unread.Load() == 0 {
		c.unread.Store(int64(c.pool.now()))
	}
}

// hasStalled reports whether it has long been up to the caller to go on. An open watch is always in hand.
func (c *Conn) hasStalled(now time.Duration) bool {
	if since := time.Duration(c.unread.Load()); since != 0 && now-since > stallAfter {
		return true
	}
	return c.inHand.Load() == 0 && now-time.Duration(c.active.Load()) > stallAfter
}

// settle frees all that a closed connection held, once its calls have ended. Until then they
// still count, or a caller could queue any number by hanging up.
func (c *Conn) settle() {
	if c.closed && c.inHand.Load() == 0 {
		c.add(-c.held.Load())
		c.settlements++
	}
}

// Close closes the connection, and gives up its place.
func (c *Conn) Close() error {
	c.pool.mu.Lock()
	c.pool.remove(c)
	c.pool.mu.Unlock()
	c.mu.Lock()
	c.closed = true
	c.settle()
	c.mu.Unlock()
	return c.Conn.Close()
}
