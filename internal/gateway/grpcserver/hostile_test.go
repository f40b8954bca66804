package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

// A caller writes frames by hand.
type caller struct{ *http2.Framer }

func (f *fixture) byHand(t *testing.T) caller {
	conn := must(net.Dial("tcp", f.address))
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	io.WriteString(conn, http2.ClientPreface)
	return caller{http2.NewFramer(conn, conn)}
}

func (c caller) open(id uint32, method string, more ...[2]string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, f := range append([][2]string{{":method", "POST"}, {":path", "/t/" + method}, {"content-type", contentType}}, more...) {
		encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
	}
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
}

func (c caller) call(id uint32, method string, value []byte) {
	c.open(id, method)
	c.WriteData(id, true, framed(value))
}

// await skips frames of other types.
func await[F http2.Frame](t *testing.T, c caller) F {
	t.Helper()
	for {
		frame, err := c.ReadFrame()
		if err != nil {
			t.Fatalf("waiting for a %T: %v", *new(F), err)
		}
		if f, ok := frame.(F); ok {
			return f
		}
	}
}

var offences = map[string]struct {
	commit func(caller)
	code   http2.ErrCode
}{
	"an even stream":       {func(c caller) { c.open(2, "Echo") }, http2.ErrCodeProtocol},
	"an old stream":        {func(c caller) { c.open(3, "Echo"); c.open(1, "Echo") }, http2.ErrCodeProtocol},
	"a stray continuation": {func(c caller) { c.WriteContinuation(1, true, nil) }, http2.ErrCodeProtocol},
	"a promise":            {func(c caller) { c.WritePushPromise(http2.PushPromiseParam{StreamID: 1, PromiseID: 2}) }, http2.ErrCodeProtocol},
	"data after the end":   {func(c caller) { c.call(1, "Hold", nil); c.WriteData(1, true, framed(nil)) }, http2.ErrCodeStreamClosed},
	"too wide a window":    {func(c caller) { c.WriteWindowUpdate(0, maxWindow) }, http2.ErrCodeFlowControl},
	"too long a frame":     {func(c caller) { c.WriteData(1, false, make([]byte, frameSize+1)) }, http2.ErrCodeFrameSize},
	"a header not in the table": {func(c caller) {
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xfe}, EndHeaders: true})
	}, http2.ErrCodeCompression},
	"endless headers": {func(c caller) {
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
		for range maxHeaders {
			c.WriteContinuation(1, false, nil)
		}
	}, http2.ErrCodeEnhanceYourCalm},
}

func TestAnOffenceEndsOnlyItsOwnConnection(t *testing.T) {
	f := start(t)
	honest := f.dial(t)
	for name, offence := range offences {
		c := f.byHand(t)
		offence.commit(c)
		if got := await[*http2.GoAwayFrame](t, c).ErrCode; got != offence.code {
			t.Errorf("%s: %v, want %v", name, got, offence.code)
		}
		must(invoke(t.Context(), honest, "Echo", nil))
	}
}

func TestCallsAreBoundedEvenIfCancelled(t *testing.T) {
	f := start(t)
	for allowed, cancelling := range map[uint32]bool{maxCalls: false, 2 * maxCalls: true} {
		c := f.byHand(t)
		for i := range allowed + 1 {
			if c.call(2*i+1, "Hold", nil); cancelling {
				c.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
			}
		}
		if r := await[*http2.RSTStreamFrame](t, c); r.StreamID != 2*allowed+1 || r.ErrCode != http2.ErrCodeRefusedStream || len(f.held) != int(allowed) {
			t.Fatalf("%d calls were handled, and then: %v", len(f.held), r)
		}
		for range allowed {
			(<-f.held).End(wrapperspb.Bytes(nil), nil)
		}
		for id, refused := 2*allowed+3, true; refused; id += 2 { // until the writer has seen them end
			c.call(id, "Echo", nil)
			frame := must(c.ReadFrame())
			for frame.Header().StreamID != id {
				frame = must(c.ReadFrame())
			}
			_, refused = frame.(*http2.RSTStreamFrame)
		}
	}
}

func TestACallerThatNeverReadsIsCutOff(t *testing.T) {
	conn := must(net.Dial("tcp", start(t).address))
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	var pings bytes.Buffer
	for to := http2.NewFramer(&pings, nil); pings.Len() < 1<<20; {
		to.WritePing(false, [8]byte{})
	}
	_, err := io.WriteString(conn, http2.ClientPreface)
	for err == nil {
		_, err = conn.Write(pings.Bytes())
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("it was never cut off")
	}
}

func TestAConnectionHoldsOnlySoManyBytes(t *testing.T) {
	s := newFixture()
	const room = 4*(frameSize+share.CallBytes) + frameSize
	near, far := net.Pipe()
	defer near.Close()
	near.SetDeadline(time.Now().Add(patience))
	go s.serve(t.Context(), far, room)
	c := caller{http2.NewFramer(near, near)}
	c.ReadMetaHeaders = hpack.NewDecoder(tableSize, nil)
	await[*http2.WindowUpdateFrame](t, c)
	io.WriteString(near, http2.ClientPreface)
	c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	ends := func(id uint32, code codes.Code) {
		t.Helper()
		h := await[*http2.MetaHeadersFrame](t, c)
		for !h.StreamEnded() {
			h = await[*http2.MetaHeadersFrame](t, c)
		}
		if want := (hpack.HeaderField{Name: "grpc-status", Value: strconv.Itoa(int(code))}); h.StreamID != id || !slices.Contains(h.Fields, want) {
			t.Fatalf("stream %d ended with %v, want %d with %v", h.StreamID, h.Fields, id, code)
		}
	}
	answer := func(id uint32) {
		c.call(id, "Hold", nil)
		(<-s.held).End(wrapperspb.Bytes(make([]byte, room*2/3)), nil)
	}

	for id := uint32(1); id <= 9; id += 2 {
		c.open(id, "Echo")
		c.WriteData(id, false, framed(make([]byte, frameSize))[:frameSize])
	}
	ends(9, codes.Unavailable)
	for id := uint32(1); id <= 7; id += 2 {
		c.WriteRSTStream(id, http2.ErrCodeCancel)
	}
	answer(11)
	answer(13)
	ends(13, codes.Unknown)
	c.WriteWindowUpdate(0, 1<<20)
	c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
	ends(11, codes.OK)
	answer(15)
	ends(15, codes.OK)
}

func TestAReplyWaitsForRoom(t *testing.T) {
	c := start(t).byHand(t)
	room := func(n uint32) { c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: n}) }
	var got []byte
	expect := func(n int) {
		t.Helper()
		data := await[*http2.DataFrame](t, c).Data()
		if got = append(got, data...); len(data) != n {
			t.Fatalf("%d bytes came where there was room for %d", len(data), n)
		}
	}
	sent := random(93)
	room(10)
	c.call(1, "Echo", sent)
	expect(10)
	room(30)
	expect(20)
	room(0) // which leaves a debt
	c.WriteWindowUpdate(1, 35)
	expect(5)
	c.WriteWindowUpdate(1, 1000)
	if expect(65); !bytes.Equal(got, framed(sent)) || !await[*http2.HeadersFrame](t, c).StreamEnded() {
		t.Error("the reply changed, or did not end")
	}
}

// Whatever a caller sends, the server's frames are well formed and it lets the connection go.
func FuzzFrames(f *testing.F) {
	seed := func(write func(caller)) {
		var b bytes.Buffer
		if write(caller{http2.NewFramer(&b, nil)}); b.Len() < frameSize {
			f.Add(b.Bytes())
		}
	}
	seed(func(c caller) {
		c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3}, http2.Setting{ID: http2.SettingHeaderTableSize})
		c.call(1, "Echo", []byte("value"))
		c.open(3, "Watch")
		c.WriteDataPadded(3, false, []byte{0}, make([]byte, 3))
		c.call(5, "Echoes", []byte("value"))
		c.WriteWindowUpdate(1, 5)
		c.WriteRSTStream(1, http2.ErrCodeCancel)
		c.WritePing(false, [8]byte{})
	})
	for _, offence := range offences {
		seed(offence.commit)
	}
	f.Fuzz(func(t *testing.T, frames []byte) {
		s, conn := newFixture(), &recorded{in: bytes.NewReader(append([]byte(http2.ClientPreface), frames...))}
		delete(s.Methods, "/t/Fail")
		s.serve(context.Background(), conn, maxRequest)
		from := http2.NewFramer(nil, &conn.out)
		from.SetMaxReadFrameSize(frameSize)
		from.ReadMetaHeaders = hpack.NewDecoder(tableSize, nil)
		for conn.out.Len() > 0 {
			if _, err := from.ReadFrame(); err != nil {
				t.Fatal(err, from.ErrorDetail())
			}
		}
	})
}

type recorded struct {
	net.Conn
	in  io.Reader
	out bytes.Buffer
}

func (r *recorded) Read(b []byte) (int, error)    { return r.in.Read(b) }
func (r *recorded) Write(b []byte) (int, error)   { return r.out.Write(b) }
func (*recorded) Close() error                    { return nil }
func (*recorded) SetDeadline(time.Time) error     { return nil }
func (*recorded) SetReadDeadline(time.Time) error { return nil }
