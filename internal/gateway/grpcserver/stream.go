package grpcserver

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quayside.example/ledgerwatch/internal/gateway/rescue"
	"quayside.example/ledgerwatch/internal/gateway/share"
)

// A Stream is a call with any number of requests and replies.
type Stream struct {
	call    *Call
	ctx     context.Context
	cancel  func()
	arrived chan struct{} // there is more to receive
	framed  chan struct{} // the writer is done with a reply
	sending sync.Mutex    // one reply is unsent at a time

	unread   []byte      // the connection's lock guards it
	received share.Claim // for those bytes, which may go on coming after the handler has returned
}

// openStream starts a call's handler before any request has come.
func (c *conn) openStream(call *Call, serve func(context.Context, *Stream) error) {
	s := &Stream{call: call, received: c.account.Claim(), arrived: make(chan struct{}, 1), framed: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	call.stream = s
	c.takeInHand(call)
	c.streams.Go(func() {
		defer rescue.By(c.Logger, call.abort)
		if !call.Deadline.IsZero() {
			defer time.AfterFunc(time.Until(call.Deadline), s.expire).Stop()
		}
		call.End(nil, serve(s.ctx, s))
	})
}

var errExpired = status.Error(codes.DeadlineExceeded, "the stream's grpc-timeout has passed")

func (s *Stream) expire() {
	c := s.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.call.Gone() {
		c.fail(s.call, errExpired)
		signal(c.wake)
	}
}

// Account returns the share of the stream's caller.
func (s *Stream) Account() *share.Conn { return s.call.Account() }

// Call returns the stream's call, for what its headers say.
func (s *Stream) Call() *Call { return s.call }

// HasWaiting reports whether a request of some kind has arrived, and is yet to be received. A compressed one may be of any kind.
func (s *Stream) HasWaiting(isOfKind func(encoded []byte) bool) bool {
	s.call.conn.mu.Lock()
	defer s.call.conn.mu.Unlock()
	for rest := s.unread; len(rest) > prefixSize; {
		size := min(prefixSize+int(binary.BigEndian.Uint32(rest[1:])), len(rest))
		if rest[0] != 0 || isOfKind(rest[prefixSize:size]) {
			return true
		}
		rest = rest[size:]
	}
	return false
}

// takeIn keeps part of the requests for Receive, if the caller has room for it.
func (s *Stream) takeIn(part []byte) {
	if !s.received.Grow(len(part)) {
		s.call.conn.fail(s.call, errCrowded)
		return
	}
	s.unread = append(s.unread, part...)
	signal(s.arrived)
}

// Receive waits for the next request, until a context that derives from the handler's ends.
// It returns [io.EOF] after the last. It is for one goroutine at a time.
func (s *Stream) Receive(ctx context.Context, request proto.Message) error {
	message, err := s.next()
	for ; message == nil && err == nil; message, err = s.next() {
		select {
		case <-s.arrived:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if err == nil {
		message, err = new(inflater).open(message, s.call.conn.MaxRequest)
	}
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(message, request); err != nil {
		return status.Errorf(codes.Internal, "the request cannot be decoded (%v)", err)
	}
	return nil
}

// next takes a request with its prefix, if all of it has come, and gives the caller its room back.
func (s *Stream) next() (message []byte, err error) {
	call, c := s.call, s.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	size, err := call.measure(s.unread)
	switch {
	case err != nil:
		return nil, err
	case call.Gone():
		return nil, context.Canceled
	case size <= len(s.unread):
	case !call.heardOut:
		return nil, nil
	case len(s.unread) > 0:
		return nil, errNotOne
	default:
		return nil, io.EOF
	}
	if message, s.unread = s.unread[:size], s.unread[size:]; len(s.unread) < size {
		s.unread = append([]byte(nil), s.unread...) // or a few bytes would keep a large array
	}
	s.received.Trim(len(s.unread))
	_ = c.to.WriteWindowUpdate(call.id, uint32(size))
	signal(c.wake)
	return message, nil
}

// Send gives some replies with no other between them, and waits until the caller has had room for each.
// It is safe for concurrent use, until the handler returns.
func (s *Stream) Send(replies ...proto.Message) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	for _, reply := range replies {
		if err := s.send(reply); err != nil {
			return err
		}
	}
	return nil
}

func (s *Stream) send(reply proto.Message) error {
	message, err := encode(nil, reply)
	if err == nil {
		err = s.queue(message)
	}
	if err != nil {
		return err
	}
	s.Account().End() // the pace is now the caller's
	defer s.Account().Resume()
	select {
	case <-s.framed:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

func (s *Stream) queue(message []byte) error {
	call, c := s.call, s.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if call.Gone() {
		return context.Canceled
	} else if !call.held.Resize(len(message)) {
		return errCrowded
	}
	c.beginReplies(call)
	call.unsent, c.unsent = message, append(c.unsent, call)
	signal(c.wake)
	return nil
}
