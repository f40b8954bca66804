package loop

import (
	"slices"
	"sync"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Send encodes and sends a frame, from any goroutine.
func (l *Loop) Send(to transport.Peer, f frame.Frame) {
	b, tally := frame.Encode(l.readableBy(to, f))
	l.net.Send(to, frame.Way(f), b, tally)
}

// readableBy returns a frame in the protocol of a peer that may not have been upgraded yet.
func (l *Loop) readableBy(to transport.Peer, f frame.Frame) frame.Frame {
	return frame.ForProtocol(f, func() int {
		build, _ := l.BuildOf(to.Member)
		return build.Protocol
	})
}

// SendAll encodes and sends frames, from any goroutine. It may change the slice.
func (l *Loop) SendAll(frames []frame.Outgoing) { l.encode(frame.Bundled(frames)).send() }

// manyFrames take longer to write than another thread takes to wake.
const manyFrames = 12

// SendSoon is SendAll for the owner, who need not wait while many frames are written. They
// are encoded before it returns, and keep their order.
func (l *Loop) SendSoon(frames []frame.Outgoing) {
	if len(frames) == 0 {
		return
	}
	l.sending.Wait()
	if b := l.encode(frames); len(frames) < manyFrames {
		b.send()
	} else {
		l.sending.Go(b.send)
	}
}

// encode returns a burst with the frames, less any that it had to send to make room.
func (l *Loop) encode(frames []frame.Outgoing) *burst {
	b := bursts.Get().(*burst)
	buf := b.buf[:]
	for _, out := range frames {
		size := frame.Size(out.Frame)
		bytes, tally := frame.Append(slices.Grow(buf[:0], size), l.readableBy(out.To, out.Frame))
		if max(size, len(bytes)) <= len(buf) {
			l.net.Add(&b.Burst, out.To, frame.Way(out.Frame), bytes, tally)
			buf = buf[len(bytes):]
			continue
		}
		// Only its queue bounds what waits for a peer, so a burst holds no more than its buffer.
		b.Flush()
		l.net.Send(out.To, frame.Way(out.Frame), bytes, tally)
		buf = b.buf[:]
	}
	return b
}

func (b *burst) send() {
	b.Flush()
	bursts.Put(b)
}

// A burst has room for the frames of most batches.
type burst struct {
	transport.Burst
	buf [256 << 10]byte
}

var bursts = sync.Pool{New: func() any { return new(burst) }}

// Congested reports whether a client has left so many replies unread that more might soon be dropped.
func (l *Loop) Congested(client transport.Peer) bool { return l.net.Congested(client) }

// Sent returns the bytes written so far, by class.
func (l *Loop) Sent() transport.Tally { return l.net.Sent() }
