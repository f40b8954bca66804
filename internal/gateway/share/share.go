// Package share divides a gateway's connections and memory among its callers, so that one
// badly behaved program cannot use up what the others need.
//
// A caller is whoever holds one certificate. Without certificates programs cannot be told
// apart, so each connection is a caller, and the rules must hold against a program that opens thousands:
//
//   - A new connection always gets a place. If none is free, the caller with the most connections
//     loses one. An idle one goes before one with a call in hand. Of idle ones, the most numerous [habit] goes first,
//     since a program that leaks them treats them all alike. Then it is the one that was served longest ago.
//   - A caller may hold as many bytes as it leaves free. Alone it can have half, and however
//     many callers ask for more, they leave some.
//   - A connection that holds bytes and has stalled loses them, and is closed, when another lacks room.
//   - Whatever others hold, a connection has room for one small call. A large one may wait its turn (turns.go).
package share

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// CallBytes is what a call counts for beside its request and reply. It is more than a call
	// takes, so that the bound on bytes is also one on the calls that a caller can queue ahead of others'.
	CallBytes = 32 << 10
	// assured is what any connection may hold.
	assured = 2 * CallBytes
	// stallAfter is how long a connection may go with no call in hand, or with its replies unread, before it counts as stalled.
	stallAfter = 2 * time.Second
	// searchEvery spaces out the searches for a stalled connection that find none.
	searchEvery = 10 * time.Millisecond
)

// A Pool is what all callers share. It is safe for concurrent use.
type Pool struct {
	places int
	size   int64
	began  time.Time
	free   atomic.Int64 // bytes; what is assured can take it below zero

	turn  chan struct{} // is full while a claim is the first in line
	first atomic.Pointer[wish]

	evicted, refused atomic.Uint64

	mu         sync.Mutex
	conns      map[*Conn]struct{}
	callers    map[string]*caller // those that have a name and a connection
	nextSearch time.Duration
}

type caller struct {
	name  string
	conns int // guarded by the pool's lock
	held  atomic.Int64
}

// NewPool returns a pool with room for so many connections and bytes.
func NewPool(connections, bytes int) *Pool {
	p := &Pool{places: connections, size: int64(bytes), turn: make(chan struct{}, 1), began: time.Now(), conns: map[*Conn]struct{}{}, callers: map[string]*caller{}}
	p.free.Store(int64(bytes))
	return p
}

// Usage is how a pool stands.
type Usage struct {
	Connections int
	FreeBytes   int64
	Evicted     uint64 // connections that were closed to make room
	Refused     uint64 // claims to bytes that found no room
}

// Usage returns how the pool stands.
func (p *Pool) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	return Usage{len(p.conns), p.free.Load(), p.evicted.Load(), p.refused.Load()}
}

func (p *Pool) now() time.Duration { return time.Since(p.began) }

// Admit gives a place to a new connection, which is a caller of its own until it is identified.
func (p *Pool) Admit(socket net.Conn) *Conn {
	c := &Conn{Conn: socket, pool: p, caller: &caller{conns: 1}}
	c.touch()
	var loser *Conn
	p.mu.Lock()
	if len(p.conns) >= p.places {
		loser = p.nextToGo()
		p.remove(loser)
	}
	p.conns[c] = struct{}{}
	p.mu.Unlock()
	if loser != nil {
		p.evict(loser)
	}
	return c
}

// A habit is how much a connection has been used.
type habit int

const (
	neverUsed habit = iota
	usedOnce
	reused
	habits
)

func (c *Conn) habit() habit { return habit(min(c.calls.Load(), int64(reused))) }

// nextToGo returns the connection that is to make room. The pool's lock is held.
func (p *Pool) nextToGo() (loser *Conn) {
	var idle [habits]int
	for c := range p.conns {
		if c.inHand.Load() == 0 {
			idle[c.habit()]++
		}
	}
	for c := range p.conns {
		if loser == nil || c.goesBefore(loser, &idle) {
			loser = c
		}
	}
	return loser
}

func (c *Conn) goesBefore(other *Conn, idle *[habits]int) bool {
	return cmp.Or(
		cmp.Compare(other.caller.conns, c.caller.conns),
		cmp.Compare(min(c.inHand.Load(), 1), min(other.inHand.Load(), 1)),
		cmp.Compare(idle[other.habit()], idle[c.habit()]),
		cmp.Compare(c.active.Load(), other.active.Load()),
	) < 0
}

// remove takes away a connection's place, if it has one. The pool's lock is held.
func (p *Pool) remove(c *Conn) (had bool) {
	if _, had = p.conns[c]; !had {
		return false
	}
	delete(p.conns, c)
	c.caller.conns--
	if c.caller.conns == 0 {
		delete(p.callers, c.caller.name)
	}
	return true
}

func (p *Pool) evict(c *Conn) {
	p.evicted.Add(1)
	_ = c.Close() // its caller may have closed it already
}

// removeStalled removes and returns a stalled connection that holds more than it is assured of, if another caller has one.
func (p *Pool) removeStalled(asker *Conn) *Conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.now()
	if now < p.nextSearch {
		return nil
	}
	for c := range p.conns {
		if c.hasStalled(now) && c.held.Load() > assured && c.caller != asker.caller {
			p.remove(c)
			return c
		}
	}
	p.nextSearch = now + searchEvery
	return nil
}
