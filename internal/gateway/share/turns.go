package share

import "time"

// A claim waits for room for turnPatience at most, and looks every lookEvery once it is the first in line.
const turnPatience, lookEvery = 3 * time.Second, time.Millisecond

// A connection waits only while it would hold no more than this part of the pool. Beyond that it is its own calls that crowd it.
const modestPart = 16

// GrowInTurn is Grow for a goroutine that may wait. Callers with certificates always leave each other room, so only nameless connections do.
// While one is the first in line, nobody else takes the room that it needs.
func (c *Claim) GrowInTurn(bytes int) bool {
	conn, p := c.conn, c.conn.pool
	if c.growOrEvict(bytes) {
		return true
	}
	if conn.isNameless() && conn.held.Load()+int64(bytes) <= p.size/modestPart && c.awaitRoom(bytes) {
		return true
	}
	p.refused.Add(1)
	return false
}

func (c *Conn) isNameless() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.caller.name == ""
}

// A wish is that of the first in line.
type wish struct {
	conn *Conn
	free int64 // the bytes that must be free for it
}

func (c *Claim) awaitRoom(bytes int) bool {
	conn, p, late := c.conn, c.conn.pool, time.After(turnPatience)
	conn.Resume() // it is not the caller that has stalled
	defer conn.End()
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-late:
		return false
	}
	p.first.Store(&wish{conn, conn.held.Load() + 2*int64(bytes)})
	defer p.first.Store(nil)
	for !c.growOrEvict(bytes) {
		select {
		case <-time.After(lookEvery):
		case <-late:
			return false
		}
	}
	return true
}

// freeFor returns the bytes that are free, and not kept for another connection.
func (p *Pool) freeFor(c *Conn) int64 {
	if first := p.first.Load(); first != nil && first.conn != c {
		return p.free.Load() - first.free
	}
	return p.free.Load()
}
