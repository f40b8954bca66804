package client

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"quayside.example/ledgerwatch/internal/session"
)

// ErrUnconfirmed says that some reply will never be confirmed: its server was
// exposed or has lost its disk, which [Client.Evidence] shows, or it was given up as too old.
var ErrUnconfirmed = errors.New("some replies could not be confirmed by their witnesses: check for evidence, and do not rely on them")

// Confirm waits until every result so far has been confirmed by its shard's other replicas, but for any
// that is proven guilty. Each has then committed it too. That takes two or three seconds.
//
// It cannot know which results its caller relies on. So once any is given up, it returns ErrUnconfirmed
// for as long as the client is open, and [Client.ConfirmResults] is the way to go on. With a Dir that
// covers the results of earlier runs too, until a run that Confirm has told so is closed. No crash
// hides one, as a result is handed out only once its receipt is on the disk.
func (c *Client) Confirm(ctx context.Context) error {
	var began time.Duration
	var verdict error
	err := c.await(ctx, func() { began = c.loop.Now() }, func() bool {
		if c.session.AwaitsResult(began) {
			return false
		}
		if c.doubts.told = c.givenUp(); c.doubts.told > 0 {
			verdict = ErrUnconfirmed
		}
		return true
	})
	if err != nil {
		return err
	}
	return verdict
}

// ConfirmResults is [Client.Confirm] for some of this client's results alone, so trouble
// in another shard neither delays nor fails it.
func (c *Client) ConfirmResults(ctx context.Context, results ...*Result) error {
	var verdict error
	err := c.await(ctx, func() {}, func() bool {
		for _, r := range results {
			c.session.Follow(r)
		}
		for _, r := range results {
			waits, confirmed := c.session.Confirmation(r)
			if waits {
				return false
			} else if !confirmed {
				verdict = ErrUnconfirmed
			}
		}
		return true
	})
	if err != nil {
		return err
	}
	return verdict
}

// doubts is what a client owes to callers of Confirm. A receipt that is given up leaves the directory,
// so an empty file stands for it, or a restart before the call would hide it.
type doubts struct {
	inherited bool // an earlier run left the file
	noted     bool // the file is there
	told      int  // what givenUp was when Confirm last returned
}

func (d *dir) doubtsPath() string { return filepath.Join(d.path, "given-up") }

func readDoubts(d *dir) doubts {
	_, err := os.Stat(d.doubtsPath())
	left := !errors.Is(err, os.ErrNotExist)
	return doubts{inherited: left, noted: left}
}

// givenUp counts the results that will never be confirmed. All that an earlier run gave up count as one.
func (c *Client) givenUp() int {
	n := c.session.Missed() + c.session.MissedEarlier()
	if c.doubts.inherited {
		n++
	}
	return n
}

// noteDoubts comes before the directory drops any receipts.
func (c *Client) noteDoubts() {
	if c.dir != nil && !c.doubts.noted && c.givenUp() > 0 {
		err := replaceFile(c.dir.doubtsPath(), c.dir.doubtsPath()+".new", nil)
		c.dir.check(err)
		c.doubts.noted, c.dir.keepAll = err == nil, err != nil
	}
}

// A notingShelf deletes a bundle only once the file of doubts stands for any of its receipts that were given up.
type notingShelf struct {
	shelf
	client *Client
}

func (s notingShelf) Delete(label session.Label) {
	var noted bool
	if s.client.call(func() { s.client.noteDoubts(); noted = !s.keepAll }) && noted {
		s.shelf.Delete(label)
	}
}

// closeDoubts leaves the file for the next run, unless Confirm has reported all that was given up.
func (c *Client) closeDoubts() error {
	if c.noteDoubts(); c.doubts.noted && c.doubts.told == c.givenUp() {
		return os.Remove(c.dir.doubtsPath())
	}
	return nil
}
