package unary

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// A Call is one request, which must be ended once, from any goroutine.
type Call struct {
	// Request is the encoded message. It is good only until the handler returns.
	Request []byte
	// Deadline is when the caller will give up, or zero.
	Deadline time.Time

	conn   *conn
	id     uint32
	handle func(*Call)
	gone   atomic.Bool

	// The connection's lock guards these.
	heardOut bool  // the caller has sent all that it will
	window   int64 // bytes of the reply that the caller has room for
	held     int   // bytes that count towards MaxHeld
	reply    proto.Message
	err      error
	unsent   []byte // of the encoded reply
}

// Gone reports whether the caller has given up, or its connection has ended.
func (c *Call) Gone() bool { return c.gone.Load() }

// The code must not invite a retry, since the call has had its effect.
var errUnread = status.Error(codes.Unknown, "the call was carried out, but too many replies are unread to keep this one: make fewer calls at once")

// End answers with a status error, or if that is nil with a reply that must not
// change afterwards. It never waits for the caller.
func (c *Call) End(reply proto.Message, err error) {
	conn, size := c.conn, proto.Size(reply)
	conn.mu.Lock()
	if c.Gone() || err != nil {
		reply = nil
	} else if size > frameSize && !conn.hold(c, size) { // MaxCalls bounds the small ones
		reply, err = nil, errUnread
	}
	c.Request, c.reply, c.err = nil, reply, err
	conn.answered = append(conn.answered, c)
	first := len(conn.answered) == 1
	conn.mu.Unlock()
	if first {
		conn.signal()
	}
}
