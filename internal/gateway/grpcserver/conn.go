package grpcserver

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

const (
	// These are HTTP/2's until a setting changes them.
	defaultWindow, frameSize, tableSize = 1<<16 - 1, 16 << 10, 4 << 10

	maxWindow = 1<<31 - 1
	// connWindow is what may be in transit from a caller. It does not adapt, as that
	// would cost a ping and its answer for every burst of calls.
	connWindow = 8 << 20
	maxHeaders = 64 << 10 // bytes, for one call
	readSize   = 64 << 10
	// linger lets a caller read its last replies, which closing the socket over unread
	// bytes could destroy.
	linger = time.Second
)

// A conn is a caller's connection.
type conn struct {
	*Server
	socket     net.Conn
	account    *share.Conn
	wake       chan struct{}  // for the writer
	streams    sync.WaitGroup // their handlers
	patience   time.Duration  // for the calls under way, once it drains
	headerRoom atomic.Int64   // the caller's limit on a block of headers
	reader

	// Calls end under a lock of their own, since the reader and the writer hold mu for long, and one goroutine ends all connections' calls.
	endingsMu sync.Mutex
	endings   []ending

	mu       sync.Mutex
	open     map[uint32]*Call // the streams that are still owed a reply
	last     uint32           // the newest stream that was considered
	handling int              // calls that handlers have had and the writer has not, though their callers may be gone
	draining bool             // no new stream is served
	ended    bool             // nor any old one
	writer
}

// greet shakes hands, and queues the server's settings.
func (s *Server) greet(socket net.Conn, account *share.Conn) (c *conn, err error) {
	if err = socket.SetDeadline(time.Now().Add(s.Handshake)); err != nil {
		return nil, err
	}
	c = &conn{Server: s, socket: socket, account: account, wake: make(chan struct{}, 1), open: map[uint32]*Call{}}
	c.window, c.firstWindow = defaultWindow, defaultWindow
	c.headerRoom.Store(math.MaxUint32)
	in := bufio.NewReaderSize(socket, readSize)
	c.from, c.to = http2.NewFramer(nil, in), http2.NewFramer(&c.out, nil)
	c.from.SetReuseFrames()
	c.from.SetMaxReadFrameSize(frameSize)
	c.decoder, c.encoder = hpack.NewDecoder(tableSize, c.note), hpack.NewEncoder(&c.block)
	c.decoder.SetMaxStringLength(maxHeaders)

	_ = c.to.WriteSettings( // nothing that is written to memory fails
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(s.MaxCalls)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaders},
		// A whole request fits, so a stream's window never needs renewing.
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(s.MaxRequest + connWindow)},
	)
	_ = c.to.WriteWindowUpdate(0, connWindow-defaultWindow)
	preface := make([]byte, len(http2.ClientPreface))
	if _, err = c.out.WriteTo(socket); err == nil {
		_, err = io.ReadFull(in, preface)
	}
	if err == nil && !bytes.Equal(preface, []byte(http2.ClientPreface)) {
		err = errors.New("the caller does not speak HTTP/2")
	}
	return c, errors.Join(err, socket.SetDeadline(time.Time{}))
}

func signal(waiter chan<- struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}

var errStopping = status.Error(codes.Unavailable, "the server is closing this connection")

// drain tells the caller which calls will still be answered. It may safely make the
// others elsewhere.
func (c *conn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.ended && !c.draining {
		c.draining = true
		for _, call := range c.open {
			if call.stream != nil {
				c.fail(call, errStopping)
			}
		}
		_ = c.to.WriteGoAway(c.last, http2.ErrCodeNo, nil)
		_ = c.socket.SetDeadline(time.Now().Add(c.patience))
		signal(c.wake)
	}
}

// hangUp abandons every call, and says why if the caller broke the protocol.
func (c *conn) hangUp(why error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if code, ok := errors.AsType[http2.ConnectionError](why); ok {
		_ = c.to.WriteGoAway(c.last, http2.ErrCode(code), nil)
	}
	for _, call := range c.open {
		c.forget(call)
	}
	c.ended = true
	_ = c.socket.SetDeadline(time.Now().Add(linger))
	signal(c.wake)
}

// forget closes a call's stream.
func (c *conn) forget(call *Call) {
	delete(c.open, call.id)
	call.gone.Store(true)
	call.held.Release()
	if !call.handled {
		call.reserved.Release()
	}
	if call.stream != nil {
		call.stream.received.Release()
		call.stream.cancel()
	}
	call.reply, call.unsent = nil, nil
}

// takeInHand counts a call that a handler is about to get.
func (c *conn) takeInHand(call *Call) {
	call.handled = true
	c.handling++
	c.account.Begin()
}
