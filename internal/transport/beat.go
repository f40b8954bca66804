package transport

import (
	"errors"
	"time"
)

// A proxy that hangs goes on acknowledging bytes, so no kernel ever ends a connection through it, though a new one might pass.
// So whoever has accepted a connection writes a beat on it now and then, and its dialler gives it up after a long silence.
// Beats wait behind no frame of the dialler's, and need nothing of the member that owns the transport, so overload does not stop them.

// beat is a length of zero in two bytes, as no frame's is written.
const beat = "\x80\x00"

// mostBeatsMissed in a row end a connection.
const mostBeatsMissed = 3

var errSilent = errors.New("the connection has gone silent")

// eachBeat calls f until the connection ends. It keeps no goroutine meanwhile.
func (c *conn) eachBeat(f func()) {
	time.AfterFunc(c.t.timing.beat, func() {
		if c.ctx.Err() == nil {
			f()
			c.eachBeat(f)
		}
	})
}

// keepBeating needs the connection's queue, for its lock.
func (c *conn) keepBeating(q *queue) {
	c.eachBeat(func() {
		q.writing.Lock()
		defer q.writing.Unlock()
		if _, err := c.tls.Write([]byte(beat)); err != nil {
			c.end(err)
		}
	})
}

// mostBeats returns how many may have come by now, with room to spare. Nothing else paces a rogue's.
func (c *conn) mostBeats() int {
	if c.dialledAt.IsZero() {
		return 0
	}
	return 16 + 2*int(time.Since(c.dialledAt)/c.t.timing.beat)
}

// endOnSilence counts beats and not time, so that a pause of this process is not taken for the peer's.
func (c *conn) endOnSilence() {
	missed, heardAt := 0, c.heardAt.Load()
	c.eachBeat(func() {
		isUnread := hasUnread(c.socket.tcp)
		if last := c.heardAt.Load(); isUnread || last != heardAt {
			missed, heardAt = 0, last
		} else if missed++; missed == mostBeatsMissed {
			c.end(errSilent)
		}
	})
}
