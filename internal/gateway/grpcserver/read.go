package grpcserver

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/internal/gateway/rescue"
	"quayside.example/ledgerwatch/internal/gateway/share"
)

var (
	errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlow     = http2.ConnectionError(http2.ErrCodeFlowControl)
	errCalm     = http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
)

// reader is the part of a connection that only its reading goroutine touches.
type reader struct {
	from     *http2.Framer
	decoder  *hpack.Decoder
	heading  heading
	inflater inflater
	received int // bytes of the connection's window that have not been given back
}

// A heading is what matters of the block of headers that is being read.
type heading struct {
	bytes                              int
	endsStream                         bool
	method, path, contentType, timeout string
	authority, agent, encoding         string
	metadata                           []hpack.HeaderField
	tooMuchMetadata                    bool
}

// maxMetadata bounds the different headers that a call keeps. One with more is refused, as any of them may matter.
const maxMetadata = 8

func (c *conn) note(f hpack.HeaderField) {
	switch h := &c.heading; f.Name {
	case ":method":
		h.method = f.Value
	case ":path":
		h.path = f.Value
	case "content-type":
		h.contentType = f.Value
	case "grpc-timeout":
		h.timeout = f.Value
	case "grpc-encoding":
		h.encoding = f.Value
	case ":authority":
		h.authority = f.Value
	case "user-agent":
		h.agent = f.Value
	default:
		same := func(kept hpack.HeaderField) bool { return kept.Name == f.Name && kept.Value == f.Value }
		if !slices.Contains(c.Metadata, f.Name) || slices.ContainsFunc(h.metadata, same) {
			return
		}
		if h.tooMuchMetadata = len(h.metadata) == maxMetadata; !h.tooMuchMetadata {
			h.metadata = append(h.metadata, f)
		}
	}
}

// read acts on frames until the connection fails.
func (c *conn) read() error {
	for {
		f, err := c.from.ReadFrame()
		if errors.Is(err, http2.ErrFrameTooLarge) {
			return http2.ConnectionError(http2.ErrCodeFrameSize)
		} else if bad, ok := errors.AsType[http2.StreamError](err); ok {
			return http2.ConnectionError(bad.Code) // its headers may be lost to the decoder
		} else if err != nil {
			return err
		}
		c.mu.Lock()
		whole, err := c.act(f)
		if c.out.Len() > maxUnsent {
			err = errCalm // it asks for answers, and does not read them
		} else if c.out.Len() > 0 || len(c.unsent) > 0 || c.draining {
			signal(c.wake)
		}
		c.mu.Unlock()
		if err != nil {
			return err
		}
		if whole != nil {
			c.dispatch(whole)
		}
	}
}

// dispatch gives a call to its handler. The request still has its prefix.
func (c *conn) dispatch(call *Call) {
	defer func() { call.Request = nil }()
	defer rescue.By(c.Logger, call.abort)
	var err error
	if call.Request, err = c.inflater.open(call.Request, c.MaxRequest); err != nil {
		call.End(nil, err)
		return
	}
	if !call.Reserve(len(call.Request)) {
		call.End(nil, errCrowded)
		return
	}
	call.handle(call)
}

// act returns the call whose request a frame completes, if any.
func (c *conn) act(f http2.Frame) (whole *Call, err error) {
	call := c.open[f.Header().StreamID]
	switch f := f.(type) {
	case *http2.HeadersFrame:
		c.heading = heading{endsStream: f.StreamEnded()}
		return nil, c.headers(f.StreamID, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame: // the Framer has checked that it follows its HEADERS
		return nil, c.headers(f.StreamID, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		if c.received += int(f.Length); c.received >= connWindow/4 {
			_ = c.to.WriteWindowUpdate(0, uint32(c.received))
			c.received = 0
		}
		if call != nil {
			return c.data(call, f)
		}
	case *http2.RSTStreamFrame:
		if call != nil {
			c.forget(call)
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			return nil, widen(&c.window, int64(f.Increment))
		} else if call != nil {
			return nil, widen(&call.window, int64(f.Increment))
		}
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return nil, c.settings(f)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			c.hearPing(f.Data)
		}
	case *http2.PushPromiseFrame:
		return nil, errProtocol
	}
	return nil, nil
}

func widen(window *int64, by int64) error {
	if *window += by; *window > maxWindow {
		return errFlow
	}
	return nil
}

func (c *conn) settings(f *http2.SettingsFrame) error {
	first := c.firstWindow
	err := f.ForeachSetting(func(s http2.Setting) error {
		switch s.ID {
		case http2.SettingInitialWindowSize:
			c.firstWindow = int64(s.Val)
		case http2.SettingMaxHeaderListSize:
			c.headerRoom.Store(int64(s.Val))
		case http2.SettingHeaderTableSize:
			c.encoder.SetMaxDynamicTableSize(s.Val)
		}
		return s.Valid()
	})
	for _, call := range c.open {
		if err == nil {
			err = widen(&call.window, c.firstWindow-first)
		}
	}
	if err == nil {
		_ = c.to.WriteSettingsAck()
	}
	return err
}

// headers decodes part of a block. Even a stream that is refused changes the decoder's table.
func (c *conn) headers(id uint32, part []byte, last bool) error {
	if c.heading.bytes += len(part) + 1; c.heading.bytes > maxHeaders {
		return errCalm
	}
	if _, err := c.decoder.Write(part); err != nil || last && c.decoder.Close() != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	switch {
	case !last:
	case id%2 == 0 || id <= c.last: // a request has no trailers
		return errProtocol
	case c.draining:
	// Calls that were cancelled count until they end, or a caller could start any number.
	case len(c.open) >= c.MaxCalls || c.handling >= 2*c.MaxCalls:
		c.last = id
		_ = c.to.WriteRSTStream(id, http2.ErrCodeRefusedStream)
	default:
		c.last = id
		c.begin(id, &c.heading)
	}
	return nil
}

func (c *conn) begin(id uint32, h *heading) {
	call := &Call{
		Authority: h.authority, Agent: h.agent, metadata: h.metadata, gzip: h.encoding == "gzip",
		conn: c, id: id, handle: c.Methods[h.path], window: c.firstWindow, heardOut: h.endsStream,
		reserved: c.account.Claim(), held: c.account.Claim(),
	}
	c.open[id] = call
	timeout, hasTimeout := parseTimeout(h.timeout)
	if hasTimeout {
		call.Deadline = time.Now().Add(timeout)
	}
	switch {
	case !call.Reserve(share.CallBytes):
		c.fail(call, errCrowded)
	case h.method != "POST" || !strings.HasPrefix(h.contentType, contentType):
		c.takeInHand(call)
		c.servePage(call, h.method, h.path)
	case !hasTimeout && h.timeout != "":
		c.fail(call, status.Error(codes.Internal, "grpc-timeout is malformed: send up to eight digits and a unit"))
	case call.handle == nil && c.Streams[h.path] != nil:
		c.openStream(call, c.Streams[h.path])
	case call.handle == nil:
		c.fail(call, c.Unknown(h.path[:min(len(h.path), maxReason)]))
	case h.endsStream:
		c.fail(call, errNotOne)
	case h.tooMuchMetadata:
		c.fail(call, status.Errorf(codes.InvalidArgument, "send at most %d different entries of the metadata %s", maxMetadata, strings.Join(c.Metadata, ", ")))
	}
}

var units = [256]time.Duration{'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond}

func parseTimeout(text string) (timeout time.Duration, ok bool) {
	const longest = 1 << 62
	if len(text) < 2 || len(text) > 9 {
		return 0, false
	}
	unit := units[text[len(text)-1]]
	n, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	if err != nil || unit == 0 {
		return 0, false
	}
	return time.Duration(min(n, uint64(longest/unit))) * unit, true
}

var errNotOne = status.Error(codes.Internal, "the call does not hold exactly one request: send one whole message")

var errCrowded = status.Error(codes.Unavailable, "refused, with no effect (the calls that wait hold too many values, or are too many); make fewer calls at once")

// data takes in part of a request, which grows only as its bytes come.
func (c *conn) data(call *Call, f *http2.DataFrame) (whole *Call, err error) {
	if call.heardOut {
		return nil, http2.ConnectionError(http2.ErrCodeStreamClosed)
	}
	if call.heardOut = f.StreamEnded(); call.stream != nil {
		call.stream.takeIn(f.Data())
	}
	if call.handled { // a stream or a page
		return nil, nil
	}
	body := f.Data()
	if call.Request != nil || !call.heardOut {
		call.Request = append(call.Request, body...)
		body = call.Request
	}
	switch size, err := call.measure(body); {
	case err != nil:
		c.fail(call, err)
	case size < len(body) || size > len(body) && call.heardOut:
		c.fail(call, errNotOne)
	case call.heardOut:
		call.Request = body
		call.held.Release()
		c.takeInHand(call)
		return call, nil
	case !call.held.Resize(len(body)):
		c.fail(call, errCrowded)
	}
	return nil, nil
}
