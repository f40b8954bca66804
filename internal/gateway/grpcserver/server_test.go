package grpcserver

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

// patience bounds waits that end at once on a healthy machine.
const patience = time.Minute

const maxRequest, maxCalls = 3 << 20, 16

// A fixture is a server whose methods echo, fail, or leave the call to the test.
type fixture struct {
	*Server
	address string
	held    chan *Call
	stop    func()
	stopped chan struct{}
}

func newFixture() *fixture {
	f := &fixture{held: make(chan *Call, 4*maxCalls), stopped: make(chan struct{})}
	echo := func(c *Call) {
		q := new(wrapperspb.BytesValue)
		err := proto.Unmarshal(c.Request, q)
		go c.End(q, err)
	}
	f.Server = &Server{
		Methods: map[string]func(*Call){
			"/t/Echo":    echo,
			"/t/Fail":    func(c *Call) { c.End(nil, status.Error(codes.Aborted, string(c.Request[2:]))) },
			"/t/Bug":     func(*Call) { panic("planted") },
			"/t/LateBug": func(c *Call) { c.Go(func() { panic("planted") }) },
			"/t/Hold":    func(c *Call) { f.held <- c },
		},
		Streams:   map[string]func(context.Context, *Stream) error{"/t/Echoes": echoAll, "/t/Bugs": func(context.Context, *Stream) error { panic("planted") }},
		Unknown:   func(path string) error { return status.Error(codes.Unimplemented, path) },
		Handshake: patience, MaxRequest: maxRequest, MaxCalls: maxCalls,
		Page: func(string) Page { return Page{Code: http.StatusNotFound} },
	}
	return f
}

// serve answers a connection that may hold so many bytes.
func (f *fixture) serve(ctx context.Context, socket net.Conn, bytes int) {
	account := share.NewPool(1, 2*bytes).Admit(socket)
	f.Serve(ctx, account, account, patience)
}

func start(t *testing.T) *fixture {
	t.Parallel()
	f, l := newFixture(), must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(context.Background())
	f.address, f.stop = l.Addr().String(), stop
	go func() {
		defer close(f.stopped)
		var conns sync.WaitGroup
		defer conns.Wait()
		context.AfterFunc(ctx, func() { l.Close() })
		for socket, err := l.Accept(); err == nil; socket, err = l.Accept() {
			conns.Go(func() { f.serve(ctx, socket, 2*maxCalls*maxRequest) })
		}
	}()
	t.Cleanup(func() { stop(); <-f.stopped })
	return f
}

func (f *fixture) dial(t *testing.T, options ...grpc.DialOption) *grpc.ClientConn {
	c := must(grpc.NewClient(f.address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...))
	t.Cleanup(func() { c.Close() })
	return c
}

func invoke(ctx context.Context, c *grpc.ClientConn, method string, value []byte) ([]byte, error) {
	reply := new(wrapperspb.BytesValue)
	err := c.Invoke(ctx, "/t/"+method, wrapperspb.Bytes(value), reply)
	return reply.Value, err
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func framed(value []byte) []byte {
	message := must(proto.Marshal(wrapperspb.Bytes(value)))
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// More callers than streams, and more bytes than any window, in either direction.
func TestCallsOfEverySizeShareAConnection(t *testing.T) {
	f := start(t)
	for _, c := range []*grpc.ClientConn{f.dial(t), f.dial(t, grpc.WithStaticStreamWindowSize(1<<16), grpc.WithStaticConnWindowSize(1<<16))} {
		var wg sync.WaitGroup
		for i := range 3 * maxCalls {
			wg.Go(func() {
				for _, size := range []int{0, 1, 1000, frameSize - 24 + i, 300_000 + i, (2 << 20) * (i / 46)} {
					sent := random(size)
					if got, err := invoke(t.Context(), c, "Echo", sent); err != nil || !bytes.Equal(got, sent) {
						t.Errorf("sent %d bytes and got %d, or other ones: %v", size, len(got), err)
					}
				}
			})
		}
		wg.Wait()
	}
}

func TestErrorsReachTheCallerAndSpareTheConnection(t *testing.T) {
	c, reason := start(t).dial(t), "100% wrong:\n\tµ"
	if _, err := invoke(t.Context(), c, "Fail", []byte(reason)); status.Code(err) != codes.Aborted || status.Convert(err).Message() != reason {
		t.Errorf("a handler's error: %v", err)
	}
	if _, err := invoke(t.Context(), c, "Fail", bytes.Repeat([]byte{0xff}, 1<<20)); status.Code(err) != codes.Aborted {
		t.Errorf("a very long one: %v", status.Code(err))
	}
	if _, err := invoke(t.Context(), c, "Echo", random(maxRequest)); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("too large a request: %v", err)
	}
	// A stream is refused before its caller has sent anything.
	stream := must(c.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/t/Watch"))
	if err := stream.RecvMsg(new(wrapperspb.BytesValue)); status.Code(err) != codes.Unimplemented {
		t.Errorf("an unknown method: %v", err)
	}
	manyFrames := metadata.AppendToOutgoingContext(t.Context(), "token-bin", string(random(2*frameSize)))
	if got, err := invoke(manyFrames, c, "Echo", []byte("x")); err != nil || string(got) != "x" {
		t.Errorf("long headers: %q, %v", got, err)
	}
}

func TestAHandlerLearnsOfDeadlinesAndCancellation(t *testing.T) {
	f := start(t)
	c, deadline := f.dial(t), time.Now().Add(time.Hour)
	ctx, cancel := context.WithDeadline(t.Context(), deadline)
	go invoke(ctx, c, "Hold", nil)
	call := <-f.held
	if call.Gone() || call.Deadline.Sub(deadline).Abs() > patience {
		t.Errorf("gone: %v; due at %v, not %v", call.Gone(), call.Deadline, deadline)
	}
	cancel()
	for !call.Gone() {
		must(invoke(t.Context(), c, "Echo", nil))
	}
	call.End(wrapperspb.Bytes(nil), nil)
	must(invoke(t.Context(), c, "Echo", nil))
}

func TestStoppingLetsCallsFinish(t *testing.T) {
	f := start(t)
	c, answered, sent := f.dial(t), make(chan []byte), random(1<<20)
	go func() { answered <- must(invoke(t.Context(), c, "Hold", nil)) }()
	call := <-f.held
	f.stop()
	for err := error(nil); status.Code(err) != codes.Unavailable; {
		_, err = invoke(t.Context(), c, "Echo", nil)
	}
	if call.End(wrapperspb.Bytes(sent), nil); !bytes.Equal(<-answered, sent) {
		t.Error("the last reply changed")
	}
	<-f.stopped
}

// The standard library's HTTP/2 is another implementation, and sends what gRPC's never would.
func TestAnotherClient(t *testing.T) {
	f := start(t)
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10, MaxDecoderHeaderTableSize: 1}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	whole := framed(random(100_000))
	for name, c := range map[string]struct {
		body            []byte
		header, outcome string
	}{
		"whole":        {whole, "grpc-timeout=99999999H", "200 0"},
		"cut short":    {whole[:len(whole)-1], "", "200 13"},
		"empty":        {nil, "", "200 13"},
		"two":          {append(framed(nil), framed(nil)...), "", "200 13"},
		"compressed":   {append([]byte{1}, whole[1:]...), "", "200 12"},
		"bad time-out": {whole, "grpc-timeout=-1S", "200 13"},
		"not gRPC":     {whole, "content-type=text/plain", "404 "},
	} {
		q := must(http.NewRequestWithContext(t.Context(), "POST", "http://"+f.address+"/t/Echo", bytes.NewReader(c.body)))
		q.Header.Set("content-type", "application/grpc+proto")
		if key, value, ok := strings.Cut(c.header, "="); ok {
			q.Header.Set(key, value)
		}
		r, err := transport.RoundTrip(q)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		body, err := io.ReadAll(r.Body)
		r.Body.Close()
		outcome := r.Status[:3] + " " + r.Header.Get("grpc-status") + r.Trailer.Get("grpc-status")
		if outcome != c.outcome || err != nil || outcome == "200 0" && !bytes.Equal(body, c.body) {
			t.Errorf("%s: %q with %d bytes (%v), want %q", name, outcome, len(body), err, c.outcome)
		}
	}
}

// C2006
func TestAHandlersPanicFailsOnlyItsCall(t *testing.T) {
	c := start(t).dial(t)
	for _, method := range []string{"Bug", "LateBug", "Bugs"} {
		if _, err := invoke(t.Context(), c, method, nil); status.Code(err) != codes.Unknown {
			t.Errorf("%s gave %v", method, err)
		}
		must(invoke(t.Context(), c, "Echo", nil))
	}
}

// H2226
func TestAReadWhoseReplyHasNoRoomIsRefused(t *testing.T) {
	f := start(t)
	c := f.dial(t)
	for onlyReads, want := range map[bool]codes.Code{true: codes.Unavailable, false: codes.Unknown} {
		go func() {
			call := <-f.held
			call.OnlyReads = onlyReads
			for hasRoom := true; hasRoom; {
				hasRoom = call.Reserve(1 << 20)
			}
			call.End(wrapperspb.Bytes(random(1<<20)), nil)
		}()
		if _, err := invoke(t.Context(), c, "Hold", nil); status.Code(err) != want {
			t.Errorf("got %v, not %v", err, want)
		}
	}
}
