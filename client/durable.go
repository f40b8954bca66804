package client

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/session"
)

// A client with a directory hands out a result only once its receipt, and the high-water mark that it has raised, are synced there.
// Its caller may act on the result at once, and after a crash the next run must still be able to tell that it was undone.
// All results that come during one sync share the next.

// A heldResult waits for the disk.
type heldResult struct {
	started
	result   *Result
	deadline time.Duration
	records  uint64 // how many of the directory's must be synced first; 0 until its own are among them
}

var errSlowDisk = errors.New("the disk is too slow")

// start has the session begin an operation, unless its result could not be kept.
func (c *Client) start(s started) {
	if s.shown != nil {
		c.session.Shown(s.shown)
		return
	}
	if c.dir == nil || !chain.Accountable {
		c.session.Start(s.op, s.timeout, s.done)
		return
	}
	if err := c.dir.failure(); err != nil {
		s.done(nil, fmt.Errorf("%w: the client cannot keep receipts in its directory; see to that disk: %w", ErrRefused, err))
		return
	}
	deadline := c.loop.Now() + min(s.timeout, session.MaxTimeout)
	op := s.op
	op.Unseen = true // until it is handed out
	c.session.Start(op, s.timeout, func(r *Result, err error) {
		if err != nil {
			s.done(nil, err)
			return
		}
		c.held = append(c.held, heldResult{started: s, result: r, deadline: deadline})
	})
}

// commit has the disk take all that the held results need. It runs between events, when the session has spooled their receipts.
func (c *Client) commit() {
	if len(c.held) == 0 || c.held[len(c.held)-1].records != 0 || !signal(c.dir.writing) {
		return
	}
	c.spoolForHeld()
	c.noteDoubts()
	c.dir.write(c.dir.due() && signal(c.dir.syncing))
}

func (c *Client) spoolForHeld() {
	c.water.spoolChanges(c.session)
	for i := len(c.held) - 1; i >= 0 && c.held[i].records == 0; i-- {
		c.held[i].records = c.dir.records
	}
}

// handOut ends the operations whose results are on the disk.
func (c *Client) handOut() {
	synced, n := c.dir.synced.Load(), 0
	for ; n < len(c.held) && c.held[n].records != 0 && c.held[n].records <= synced; n++ {
		h := &c.held[n]
		if !h.op.Unseen {
			c.session.Shown(h.result)
		}
		h.done(h.result, nil)
	}
	c.held = slices.Delete(c.held, 0, n)
}

// failHeld ends the operations whose time had run out before a moment, with their results not yet on the disk.
func (c *Client) failHeld(before time.Duration) {
	c.held = slices.DeleteFunc(c.held, func(h heldResult) bool {
		if h.deadline >= before {
			return false
		}
		kind := ErrUnknown
		if h.op.Kind == Get {
			kind = ErrRefused
		}
		h.done(nil, fmt.Errorf("%w (it was answered, but the client could not keep the receipt in its directory: %w)", kind, cmp.Or(c.dir.failure(), errSlowDisk)))
		return true
	})
}

// closeDir syncs and closes the directory of a client that has stopped, and ends the operations that waited for that.
func (c *Client) closeDir() error {
	if c.dir == nil {
		return nil
	}
	c.spoolForHeld()
	err := errors.Join(c.water.close(c.session), c.dir.close())
	c.handOut()
	c.failHeld(math.MaxInt64)
	return err
}
