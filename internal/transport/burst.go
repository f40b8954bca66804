package transport

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// A Burst is frames that one goroutine sends together. Waking a connection's writer
// costs about as much as the write, so the sender writes them itself where it can
// without waiting. The zero value is empty.
type Burst struct {
	parts []part
	index map[way]int
}

type way struct {
	queue  *queue
	isBack bool
}

// A part is a burst's frames for one connection.
type part struct {
	way
	frames   []outgoing
	bytes    int
	toClient bool
}

// maxDirect bytes of frames fit a socket's buffer, with TLS's additions.
const maxDirect = bufferSize / 2

// Add is Send for a frame that leaves with the burst's Flush, which must follow. After
// that the caller may use the frame's memory again.
func (t *Transport) Add(b *Burst, to Peer, lane Lane, frame []byte, tally Tally) bool {
	q := t.queueFor(to, lane&^Back, frame)
	if q == nil {
		return false
	}
	w := way{q, lane&Back != 0 && q.dialled.Load() != nil}
	i, ok := b.index[w]
	if !ok {
		if i = len(b.parts); b.index == nil {
			b.index = map[way]int{}
		}
		b.index[w], b.parts = i, slices.Grow(b.parts, 1)[:i+1] // with the list of an earlier burst
	}
	s := &b.parts[i]
	s.toClient = t.charter().Is(to.Member, charter.Client)
	s.way, s.frames, s.bytes = w, append(s.frames, outgoing{frame, tally}), s.bytes+len(frame)+frameOverhead
	return true
}

// Flush sends the burst. It never waits for a peer. Clients come last, since what goes to a server has further hops to make.
func (b *Burst) Flush() {
	b.write(false)
	b.write(true)
	clear(b.index)
	b.parts = b.parts[:0]
}

func (b *Burst) write(toClients bool) {
	for i := range b.parts {
		s := &b.parts[i]
		if s.queue == nil || s.toClient != toClients {
			continue
		}
		if isWritten := s.bytes <= maxDirect && (s.isBack && s.queue.writeBack(s.frames) || s.queue.writeNow(s.frames)); !isWritten {
			for _, out := range s.frames {
				s.queue.push(slices.Clone(out.frame), out.tally)
			}
		}
		clear(s.frames)
		*s = part{frames: s.frames[:0]}
	}
}

// writeTo sets the connection that bursts are written to.
func (q *queue) writeTo(c *conn) {
	q.writing.Lock()
	defer q.writing.Unlock()
	q.conn = c
}

// writeNow takes frames if none waits before them, and the connection is free.
func (q *queue) writeNow(frames []outgoing) (taken bool) {
	if !q.writing.TryLock() {
		return false
	}
	defer q.writing.Unlock()
	c := q.conn
	if c == nil || c.ctx.Err() != nil || !q.empty() || !c.socket.tryCork() {
		return false
	}
	if c.wrote(c.pack(frames)); !c.socket.tryUncork() {
		signal(q.wake) // the writer uncorks
	}
	return true
}
