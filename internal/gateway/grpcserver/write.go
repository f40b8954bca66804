package grpcserver

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	contentType = "application/grpc"
	// writeSize is how much of the replies is gathered for one write.
	writeSize = 128 << 10
	maxUnsent = 8 * writeSize
	// maxReason bytes of an error fit one frame, however they are escaped.
	maxReason = frameSize / 4
	// gRPC's clients ping whenever a reply comes and their last ping has been answered, to size their windows.
	// To answer at once would double the system calls at both ends.
	pingDelay = 10 * time.Millisecond
)

// writer is what is on its way to the caller. The connection's lock guards it.
type writer struct {
	answered []*Call // whose replies are not begun
	unsent   []*Call // whose replies are begun, and wait for room
	owesPing bool

	window      int64 // bytes of all replies that the caller has room for
	firstWindow int64 // and of a new stream's

	to      *http2.Framer
	out     bytes.Buffer // frames
	encoder *hpack.Encoder
	block   bytes.Buffer // headers for the next frame
	encoded []byte       // scratch space

	reason, escaped string // of the last error. In an overload it repeats, and must cost little
}

// write sends all that has gathered with one system call, until the connection ends.
func (c *conn) write() {
	var sending bytes.Buffer
	for done := false; !done; {
		c.mu.Lock()
		room := c.window
		more := c.compose()
		c.account.Owes(len(c.unsent)+len(c.answered) > 0, c.window < room)
		done = c.ended || c.draining && len(c.open) == 0
		sending, c.out = c.out, sending
		c.mu.Unlock()
		if _, err := sending.WriteTo(c.socket); err != nil {
			_ = c.socket.Close() // which stops the reader
			return
		}
		if !more && !done {
			<-c.wake
		}
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(linger))
}

// compose turns answers into frames, and reports whether it stopped for want of space.
func (c *conn) compose() (more bool) {
	c.unsent = slices.DeleteFunc(c.unsent, c.send)
	c.takeEndings()
	begun := 0
	for ; begun < len(c.answered) && c.out.Len() < writeSize; begun++ {
		c.answer(c.answered[begun])
	}
	c.answered, c.handling = slices.Delete(c.answered, 0, begun), c.handling-begun
	if cap(c.encoded) > writeSize {
		c.encoded = nil
	}
	return c.out.Len() >= writeSize
}

func (c *conn) takeEndings() {
	c.endingsMu.Lock()
	defer c.endingsMu.Unlock()
	for _, e := range c.endings {
		if e.small != nil {
			e.call.reply = e.small
		}
		e.call.err, c.answered = e.err, append(c.answered, e.call)
	}
	c.endings = slices.Delete(c.endings, 0, len(c.endings))
}

// hearPing answers a ping after pingDelay, or at once if another is waiting.
func (c *conn) hearPing(data [8]byte) {
	if c.owesPing {
		_ = c.to.WritePing(true, data)
		return
	}
	c.owesPing = true
	time.AfterFunc(pingDelay, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		_ = c.to.WritePing(true, data)
		c.owesPing = false
		signal(c.wake)
	})
}

func (c *conn) answer(call *Call) {
	if call.Gone() {
		return
	}
	if call.page != nil {
		c.beginPage(call)
		return
	}
	if call.reply == nil {
		c.fail(call, call.err)
		return
	}
	if call.unsent != nil {
		c.beginReplies(call)
		if call.reply = nil; !c.send(call) {
			c.unsent = append(c.unsent, call)
		}
		return
	}
	b, err := encode(c.encoded, call.reply)
	if err != nil {
		c.fail(call, call.carriedOut("its reply cannot be encoded: "+err.Error()))
		return
	}
	c.encoded, call.unsent, call.reply = b, b, nil
	c.beginReplies(call)
	if !c.send(call) {
		call.unsent, c.unsent = slices.Clone(call.unsent), append(c.unsent, call)
	}
}

// send frames as much of a reply as there is room for, and reports whether it is done with.
func (c *conn) send(call *Call) (done bool) {
	for len(call.unsent) > 0 && !call.Gone() {
		n := min(int64(len(call.unsent)), frameSize, call.window, c.window)
		if n <= 0 || c.out.Len() >= writeSize {
			return false
		}
		_ = c.to.WriteData(call.id, false, call.unsent[:n])
		call.unsent, call.window, c.window = call.unsent[n:], call.window-n, c.window-n
	}
	switch {
	case call.Gone():
	case call.stream != nil:
		call.held.Release()
		call.unsent = nil
		signal(call.stream.framed)
	case call.page != nil:
		_ = c.to.WriteData(call.id, true, nil)
		c.finish(call)
	default:
		c.conclude(call, call.err)
	}
	return true
}

// fail ends a call with no further reply.
func (c *conn) fail(call *Call, err error) {
	// No status can follow part of a message. Nor may REFUSED_STREAM, which promises that nothing was done, so that a proxy may repeat the call.
	if len(call.unsent) > 0 {
		_ = c.to.WriteRSTStream(call.id, http2.ErrCodeInternal)
		c.forget(call)
		return
	}
	if !call.replied {
		c.firstHeaders()
	}
	c.conclude(call, err)
}

// conclude sends a call's status and trailer.
func (c *conn) conclude(call *Call, err error) {
	if err == nil {
		c.header("grpc-status", "0")
	} else {
		s := status.Convert(err)
		c.header("grpc-status", strconv.Itoa(int(s.Code())))
		if reason := s.Message(); reason != c.reason {
			c.reason, c.escaped = reason, escape(reason)
		}
		c.header("grpc-message", c.escaped)
		if s.Code() == codes.Unavailable {
			c.header(OutcomeTrailer, "refused")
		}
	}
	for _, f := range call.trailer {
		_ = c.encoder.WriteField(f)
	}
	c.writeBlock(call, true)
	c.finish(call)
}

// beginReplies writes the headers that come before a call's first reply, unless that is done.
func (c *conn) beginReplies(call *Call) {
	if !call.replied {
		call.replied = true
		c.firstHeaders()
		c.writeBlock(call, false)
	}
}

func (c *conn) firstHeaders() {
	c.header(":status", "200")
	c.header("content-type", contentType)
}

func (c *conn) header(name, value string) {
	_ = c.encoder.WriteField(hpack.HeaderField{Name: name, Value: value})
}

func (c *conn) writeBlock(call *Call, last bool) {
	first := c.block.Next(frameSize)
	_ = c.to.WriteHeaders(http2.HeadersFrameParam{StreamID: call.id, BlockFragment: first, EndHeaders: c.block.Len() == 0, EndStream: last})
	for c.block.Len() > 0 {
		more := c.block.Next(frameSize)
		_ = c.to.WriteContinuation(call.id, c.block.Len() == 0, more)
	}
	c.block.Reset()
}

// finish follows a call's last frame, and stops a caller that is still sending.
func (c *conn) finish(call *Call) {
	if !call.heardOut {
		_ = c.to.WriteRSTStream(call.id, http2.ErrCodeNo)
	}
	c.forget(call)
}

func needsEscape(c rune) bool { return c < ' ' || c > '~' || c == '%' }

// escape writes a reason as gRPC's header demands.
func escape(reason string) string {
	reason = reason[:min(len(reason), maxReason)]
	if !strings.ContainsFunc(reason, needsEscape) {
		return reason
	}
	var b strings.Builder
	b.Grow(len(reason))
	for _, c := range []byte(reason) {
		if needsEscape(rune(c)) {
			fmt.Fprintf(&b, "%%%02X", c)
		} else {
			b.WriteByte(c)
		}
	}
	return b.String()
}
