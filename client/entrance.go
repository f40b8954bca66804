package client

import (
	"time"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/window"
)

// A started operation waits for the client's goroutine, and for room in the session's bound.
type started struct {
	op      Op
	timeout time.Duration // if it is urgent
	done    func(*Result, error)
	txn     func() // if it is set, it starts a transaction in place of op, and done hears only of a refusal
}

// Shed reports whether the client is so far behind that an operation with this time-out is best refused. Its caller
// then does that itself, and saves the work of preparing it.
func (c *Client) Shed(timeout time.Duration) bool {
	now := c.loop.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	isShed := c.entrance.Sheds(timeout)
	if isShed { // any other is counted when it is started
		c.entrance.Came(now)
	}
	return isShed
}

// maxRefused bounds the refusals that wait to be told.
const maxRefused = 1 << 16

// hand leaves an operation for the client's goroutine to take. That tells of a refusal too, since done may start the operation again.
func (c *Client) hand(s started, timeout time.Duration) {
	if mustWake, err := c.enter(s, timeout); err != nil {
		s.done(nil, err)
	} else if mustWake {
		signal(c.wake)
	}
}

func (c *Client) enter(s started, timeout time.Duration) (mustWake bool, err error) {
	now := c.loop.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !session.IsUrgent(&s.op) { // the entrance would count it as demand that it never serves
		c.entrance.Came(now)
	}
	switch {
	case c.closed:
		return false, session.ErrClosed
	case session.IsUrgent(&s.op):
		s.timeout = timeout
		c.urgent = append(c.urgent, s)
	case !c.entrance.Sheds(timeout), session.IsDearToRefuse(&s.op) && c.entrance.HasRoom(timeout):
		c.entrance.Add(window.Entry[started]{Call: s, At: now, Timeout: timeout})
	case len(c.refused) < maxRefused:
		c.refused = append(c.refused, s.done)
	default:
		return false, session.ErrBehind
	}
	return c.entrance.Len()+len(c.urgent)+len(c.refused) == 1 && !c.batching, nil
}

// take hands the session a round of the operations that were started.
func (c *Client) take() {
	now := c.loop.Now()
	c.mu.Lock()
	c.entrance.Latency = c.session.Latency()
	c.round = c.entrance.Take(c.round, now)
	urgent, refused := c.urgent, c.refused
	c.urgent, c.refused, c.isBehind = nil, nil, c.entrance.IsBehind()
	c.mu.Unlock()
	for i := range urgent {
		c.session.Start(urgent[i].op, urgent[i].timeout, urgent[i].done)
	}
	for _, done := range refused {
		done(nil, session.ErrBehind)
	}
	for i := range c.round {
		switch e := &c.round[i]; {
		case e.IsStale(now):
			e.Call.done(nil, session.ErrBehind)
		case e.Call.txn != nil:
			e.Call.txn()
		default:
			c.session.Start(e.Call.op, e.Timeout-max(now-e.At, 0), e.Call.done)
		}
	}
	clear(c.round)
}
