package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/internal/tuning"
)

const (
	recordSize = 16 << 10 // the most that a TLS record holds
	// firstStep is how much of a frame's claimed length is taken on trust.
	firstStep = 256 << 10
)

var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordSize) }}

var errIdle = errors.New("idle")

// A conn is an authenticated connection. Ending its context closes it.
type conn struct {
	t       *Transport
	peer    Peer
	lane    Lane
	account *account // for the large frames that it reads
	socket  *socket
	tls     *tls.Conn
	ctx     context.Context
	end     context.CancelCauseFunc
	used    atomic.Bool  // since the writer last looked
	heardAt atomic.Int64 // when bytes of a frame last came, as a time.Duration since epoch
	// sendOnly marks a server's connection on which no answer may come. It is read all the same,
	// to learn of its end before a frame is lost to it.
	sendOnly  bool
	back      backName  // of the connection that the same process would dial
	dialledAt time.Time // zero if the peer has dialled
	queue     *queue    // always empty on one that a server has accepted from a server

	// These belong to whoever reads: the connection's goroutine, or a sweep.
	in      *bufio.Reader
	partial []byte // a frame that has begun to come, with room for the rest
	loan    loan
	beats   int
}

// exchange reads and writes frames until the connection ends, and says why it
// did. If idle is not zero, a connection unused for that long ends too.
func (c *conn) exchange(q *queue, idle time.Duration) error {
	var reader sync.WaitGroup
	c.queue = q
	reader.Go(func() { c.end(c.read()) })
	q.writeTo(c)
	c.end(c.write(q, idle))
	q.writeTo(nil)
	reader.Wait()
	return context.Cause(c.ctx)
}

func (c *conn) write(q *queue, idle time.Duration) error {
	const looks = 4 // at whether it was used, in one idle period
	var look <-chan time.Time
	if idle != 0 {
		ticker := time.NewTicker(idle / looks)
		defer ticker.Stop()
		look = ticker.C
	}
	for unused := 0; ; {
		select {
		case <-c.ctx.Done():
			return nil
		case <-look:
			if unused++; c.used.Swap(false) {
				unused = 0
			} else if unused == looks {
				return errIdle
			}
		case <-q.wake:
			if c.ctx.Err() != nil {
				signal(q.wake) // the frames are for the next connection
				return nil
			}
			q.writing.Lock()
			batch := q.take(q.spare)
			c.wrote(c.writeBatch(batch))
			q.spare = q.done(batch)
			q.writing.Unlock()
		}
	}
}

// wrote ends the connection if a write failed.
func (c *conn) wrote(err error) {
	if c.used.Store(true); err != nil {
		c.end(err)
	}
}

// writeBatch packs frames into full records, and those into few system calls.
func (c *conn) writeBatch(batch []outgoing) error {
	c.socket.cork()
	return errors.Join(c.pack(batch), c.socket.uncork())
}

func (c *conn) pack(batch []outgoing) error {
	w := recordWriters.Get().(*bufio.Writer)
	w.Reset(c.tls)
	var sum Tally
	var prefix [binary.MaxVarintLen64]byte
	for i := range batch {
		out := &batch[i]
		n := binary.PutUvarint(prefix[:], uint64(len(out.frame)))
		for _, b := range prefix[:n] {
			_ = w.WriteByte(b) // an error sticks, and shows below
		}
		if _, err := w.Write(out.frame); err != nil {
			break
		}
		out.tally.addToLargest(uint64(n))
		sum.Add(out.tally)
	}
	c.t.sent.add(sum)
	err := w.Flush()
	w.Reset(nil)
	recordWriters.Put(w)
	return err
}

// Read returns bytes of frames.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.tls.Read(p)
	if n > 0 {
		c.socket.unframed = 0
		c.hear()
	}
	return n, err
}

func (c *conn) read() error {
	c.socket.authenticated = true
	// TLS holds a whole record already. This only spares a call per prefix byte.
	c.in = bufio.NewReaderSize(c, 512)
	for c.ctx.Err() == nil {
		frame, err := c.nextFrame()
		for ; err == nil && frame != nil; frame, err = c.lend() {
			if c.lane == Bulk {
				c.used.Store(true)
			}
			if c.t.cfg.Receive(c.peer, c.lane, frame); len(frame) > firstStep {
				c.account.refund(len(frame))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// nextFrame reads a frame. After errNothing or errLarge it can be called again.
func (c *conn) nextFrame() ([]byte, error) {
	if c.partial == nil {
		size, prefix, err := c.peekSize()
		switch {
		case err != nil:
			return nil, err
		case size > firstStep && c.socket.hurried:
			return nil, errLarge
		}
		if _, _ = c.in.Discard(prefix); size > firstStep {
			return c.largeFrame(size)
		}
		c.partial = make([]byte, 0, size)
	}
	n, err := io.ReadFull(c.in, c.partial[len(c.partial):cap(c.partial)])
	frame := c.partial[:len(c.partial)+n]
	if c.partial = frame; err != nil {
		return nil, err
	}
	c.partial = nil
	return frame, nil
}

// peekSize returns the size of the next frame, and that of the prefix that gives it.
func (c *conn) peekSize() (size, prefix int, err error) {
	for n := 1; ; n++ {
		b, err := c.in.Peek(n)
		switch size, prefix := binary.Uvarint(b); {
		case err != nil:
			return 0, 0, err
		case string(b) == beat:
			if c.beats++; c.beats > c.mostBeats() {
				return 0, 0, errors.New("the peer beats too fast")
			}
			_, _ = c.in.Discard(n)
			n = 0
		case c.sendOnly && string(b) != beat[:1]:
			return 0, 0, errBackwards
		case prefix < 0 || size > MaxFrame:
			return 0, 0, fmt.Errorf("the peer announced a frame of more than %d bytes", MaxFrame)
		case prefix > 0:
			return int(size), prefix, nil
		}
	}
}

// largeFrame lets a frame grow only in proportion to the bytes that have come. Its caller refunds the frame that it returns.
func (c *conn) largeFrame(size int) ([]byte, error) {
	if !c.account.reserveFor(c, size) {
		if c.account.pool != nil {
			c.t.endStalledFrames()
		}
		return nil, errors.New("too many large frames are in flight, from the peer's firm or from all")
	}
	defer c.account.holders.Delete(c)
	first := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(first) // the frame outgrows it
	for frame, filled := first[:firstStep], 0; ; {
		if _, err := io.ReadFull(c.in, frame[filled:]); err != nil {
			c.account.refund(size)
			return nil, err
		}
		if len(frame) == size {
			return frame, nil
		}
		c.used.Store(true)
		step := min(size, 16*len(frame))
		if step > HugeFrame {
			tuning.MakeRoom(2 * size) // and for what is decoded from it
		}
		longer := make([]byte, step)
		frame, filled = longer, copy(longer, frame)
	}
}
