package transport

// A Burst is frames that one goroutine sends together. Waking a connection's writer
// costs about as much as the write, so the sender writes them itself where it can
// without waiting. The zero value is empty.
type Burst struct{ queues []*queue }

// maxDirect bytes of frames fit a socket's buffer, with TLS's additions.
const maxDirect = bufferSize / 2

// Add is Send for a frame that leaves with the burst's Flush, which must follow.
func (t *Transport) Add(b *Burst, to Peer, lane Lane, frame []byte, tally Tally) bool {
	q, first := t.push(to, lane, frame, tally)
	if first {
		b.queues = append(b.queues, q)
	}
	return q != nil
}

// Flush sends the burst. It never waits for a peer.
func (b *Burst) Flush() {
	for _, q := range b.queues {
		if !q.writeNow() {
			signal(q.wake)
		}
	}
	b.queues = nil
}

// writeTo sets the connection that bursts are written to.
func (q *queue) writeTo(c *conn) {
	q.writing.Lock()
	defer q.writing.Unlock()
	q.conn = c
}

// writeNow reports whether it has left nothing for the connection's writer to do.
func (q *queue) writeNow() bool {
	if !q.writing.TryLock() {
		return false
	}
	defer q.writing.Unlock()
	c := q.conn
	if c == nil || c.ctx.Err() != nil || !c.socket.tryCork() {
		return false
	}
	q.mu.Lock()
	var batch []outgoing
	small := q.bytes <= maxDirect
	if small {
		batch, q.frames, q.spare = q.frames, q.spare, nil
	}
	q.mu.Unlock()
	if !small {
		return false // the writer uncorks
	}
	c.wrote(q, batch, c.pack(batch))
	return c.socket.tryUncork()
}
