package grpcserver

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quayside.example/ledgerwatch/internal/gateway/rescue"
	"quayside.example/ledgerwatch/internal/gateway/share"
)

// A Call is one request, which must be ended, from any goroutine. Only its first ending counts.
type Call struct {
	// Request is the encoded message. It is good only until the handler returns.
	Request []byte
	// Deadline is when the caller will give up, or zero.
	Deadline time.Time
	// Authority is the address by which the caller knows the server, and Agent its gRPC library.
	Authority, Agent string
	// OnlyReads is set by a handler whose call has no effect, and so may still be refused if its reply finds no room.
	OnlyReads bool

	conn     *conn
	id       uint32
	handle   func(*Call)
	stream   *Stream // in place of handle
	gzip     bool    // the caller may compress its request
	gone     atomic.Bool
	ended    atomic.Bool
	metadata []hpack.HeaderField
	trailer  []hpack.HeaderField

	reserved share.Claim // until its handler has ended it
	held     share.Claim // for its unfinished request or unsent reply, until its stream is closed

	// The connection's lock guards these.
	handled  bool  // the handler has the request
	heardOut bool  // the caller has sent all that it will
	replied  bool  // the headers before its replies are written
	window   int64 // bytes of the reply that the caller has room for
	reply    proto.Message
	page     *Page // in place of a reply
	err      error
	unsent   []byte // of the encoded reply
}

// Gone reports whether the caller has given up, or its connection has ended.
func (c *Call) Gone() bool { return c.gone.Load() }

// Account returns the share of the call's caller.
func (c *Call) Account() *share.Conn { return c.conn.account }

// Reconnect has the caller make its later calls on a new connection. This one's streams end, and its other calls finish.
func (c *Call) Reconnect() { c.conn.drain() }

// Metadata returns the different values of a header that the server's Metadata names.
func (c *Call) Metadata(name string) (values []string) {
	for _, f := range c.metadata {
		if f.Name == name {
			values = append(values, f.Value)
		}
	}
	return values
}

// HasMetadata reports whether [Call.Metadata] would return any value.
func (c *Call) HasMetadata(name string) bool {
	return slices.ContainsFunc(c.metadata, func(f hpack.HeaderField) bool { return f.Name == name })
}

// TrailerRoom returns the longest trailer that the caller's library takes. It would fail a call with a longer one, whatever that has done.
func (c *Call) TrailerRoom() int64 {
	const forOthers = 512
	return c.conn.headerRoom.Load() - forOthers
}

// SetTrailer adds a header to those that will end the call. It comes before End.
func (c *Call) SetTrailer(name, value string) {
	// No two are alike, so it would only push useful ones out of the encoder's table.
	c.trailer = append(c.trailer, hpack.HeaderField{Name: name, Value: value, Sensitive: true})
}

// Reserve counts bytes that the handler keeps until the call ends, and reports whether the
// caller has room for them. Those of the request, as inflated, are counted already.
func (c *Call) Reserve(bytes int) bool { return c.reserved.Grow(bytes) }

// Keep takes over a claim of the call's caller, until the call ends.
func (c *Call) Keep(claim *share.Claim) { c.reserved.Absorb(claim) }

// carriedOut returns the error for a call that has had its effect, and so must not be repeated.
func (c *Call) carriedOut(but string) error { return c.inDoubt("the call was carried out, but " + but) }

func (c *Call) inDoubt(reason string) error {
	code := codes.Unknown
	if c.conn.InDoubt != nil {
		code = c.conn.InDoubt(c)
	}
	return status.Error(code, reason)
}

// Go goes on with the call on a goroutine of its own.
func (c *Call) Go(handle func()) {
	go func() {
		defer rescue.By(c.conn.Logger, c.abort)
		handle()
	}()
}

func (c *Call) abort() {
	c.End(nil, c.inDoubt("outcome unknown: a bug has failed the call, and the gateway logs it"))
}

// largeReply is the size above which End encodes a reply itself. The writer would hold the connection's lock for too long.
const largeReply = 2 << 20

// End answers with a reply that must not change afterwards, or a status error, or
// the one and then the other. It never waits for the caller.
func (c *Call) End(reply proto.Message, err error) {
	conn, e, size := c.conn, ending{c, reply, err}, proto.Size(reply)
	if c.ended.Swap(true) {
		return
	}
	if size > frameSize { // MaxCalls bounds the small ones
		if e.small = nil; !c.keepLarge(reply, size) {
			e.err = c.carriedOut("too many replies are unread to keep this one: make fewer calls at once")
			if c.OnlyReads {
				e.err = errCrowded
			}
		}
	}
	c.reserved.Release()
	conn.account.End()
	conn.endingsMu.Lock()
	defer conn.endingsMu.Unlock()
	if conn.endings = append(conn.endings, e); len(conn.endings) == 1 {
		signal(conn.wake)
	}
}

// An ending is what End leaves for the writer.
type ending struct {
	call  *Call
	small proto.Message
	err   error
}

// keepLarge gives a reply to the call, which drops it as soon as its caller goes. It reports whether that is there, and has room for it.
func (c *Call) keepLarge(reply proto.Message, size int) bool {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if c.Gone() || !c.held.Resize(size) {
		return false
	}
	var encoded []byte
	if size > largeReply {
		encoded = c.conn.encodeUnlocked(reply)
	}
	if !c.Gone() {
		c.reply, c.unsent = reply, encoded
	}
	return true
}

func (c *conn) encodeUnlocked(reply proto.Message) []byte {
	c.mu.Unlock()
	defer c.mu.Lock()
	encoded, _ := encode(nil, reply) // if that fails, the writer tries again and says why
	return encoded
}
