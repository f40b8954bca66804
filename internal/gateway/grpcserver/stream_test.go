package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"golang.org/x/net/http2/hpack"
	"quayside.example/ledgerwatch/internal/gateway/share"
)

func echoAll(ctx context.Context, s *Stream) (err error) {
	for err == nil {
		q := new(wrapperspb.BytesValue)
		if err = s.Receive(ctx, q); err == nil {
			err = s.Send(q)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func openEchoes(t *testing.T, c *grpc.ClientConn, options ...grpc.CallOption) grpc.ClientStream {
	return must(c.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/t/Echoes", options...))
}

// The first stream passes more than its window.
func TestStreamsCarryManyMessagesBesideCalls(t *testing.T) {
	c := start(t).dial(t, grpc.WithStaticStreamWindowSize(1<<16))
	var wg sync.WaitGroup
	for largest, options := range map[int][]grpc.CallOption{2 << 20: nil, 50_000: {grpc.UseCompressor(gzip.Name)}} {
		wg.Go(func() {
			stream, got := openEchoes(t, c, options...), new(wrapperspb.BytesValue)
			for range 7 {
				sent := [][]byte{nil, random(1), random(frameSize), random(largest)}
				for _, value := range sent {
					must(0, stream.SendMsg(wrapperspb.Bytes(value)))
				}
				must(invoke(t.Context(), c, "Echo", nil))
				for _, value := range sent {
					if must(0, stream.RecvMsg(got)); !bytes.Equal(got.Value, value) {
						t.Errorf("sent %d bytes and got %d, or other ones", len(value), len(got.Value))
					}
				}
			}
			if must(0, stream.CloseSend()); !errors.Is(stream.RecvMsg(got), io.EOF) {
				t.Error("the stream did not end well")
			}
		})
	}
	wg.Wait()
}

func TestAStreamEndsWithTheReason(t *testing.T) {
	f := start(t)
	c, got := f.dial(t), new(wrapperspb.BytesValue)
	oversized, quiet := openEchoes(t, c), openEchoes(t, c)
	for _, stream := range []grpc.ClientStream{oversized, quiet} {
		must(0, errors.Join(stream.SendMsg(got), stream.RecvMsg(got)))
	}
	_ = oversized.SendMsg(wrapperspb.Bytes(random(maxRequest)))
	if err := oversized.RecvMsg(got); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("too large a request: %v", err)
	}
	f.stop()
	if err := quiet.RecvMsg(got); status.Code(err) != codes.Unavailable {
		t.Errorf("a stop: %v", err)
	}
	<-f.stopped
}

func TestStoppingResetsAStreamThatIsNotRead(t *testing.T) {
	f := start(t)
	c := f.byHand(t)
	c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10})
	c.call(1, "Echoes", random(100))
	await[*http2.DataFrame](t, c)
	f.stop()
	if got := await[*http2.RSTStreamFrame](t, c).ErrCode; got != http2.ErrCodeInternal {
		t.Errorf("it was reset with %v", got)
	}
	<-f.stopped
}

func TestAStreamEndsAtItsDeadline(t *testing.T) {
	f := start(t)
	c := f.byHand(t)
	c.open(1, "Echoes", [2]string{"grpc-timeout", "50m"})
	c.ReadMetaHeaders = hpack.NewDecoder(tableSize, nil)
	got := await[*http2.MetaHeadersFrame](t, c)
	if !got.StreamEnded() || !slices.Contains(got.Fields, hpack.HeaderField{Name: "grpc-status", Value: strconv.Itoa(int(codes.DeadlineExceeded))}) {
		t.Errorf("it got %v", got.Fields)
	}
}

// H2098: the caller takes a few bytes of a large reply and freezes, with a quiet stream open.
func TestAStreamKeepsNoFrozenCallersMemory(t *testing.T) {
	t.Parallel()
	const large = 1 << 20
	f, pool := newFixture(), share.NewPool(2, 3*large)
	near, far := net.Pipe()
	account, ended := pool.Admit(far), make(chan struct{})
	go func() {
		defer close(ended)
		f.Serve(context.Background(), account, account, patience)
	}()
	socket := &freezing{Conn: near, left: 32 << 10, thaw: t.Context().Done()}
	f.address = "passthrough:///pipe"
	c := f.dial(t, grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return socket, nil }))
	must(c.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/t/Echoes"))
	go invoke(t.Context(), c, "Hold", nil)
	(<-f.held).End(wrapperspb.Bytes(random(large)), nil)
	other := pool.Admit(near).Claim()
	for deadline := time.Now().Add(patience); !other.Grow(large * 5 / 4); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("another caller gets no room")
		}
	}
	<-ended
}

// A freezing connection stops reading after some bytes.
type freezing struct {
	net.Conn
	left int
	thaw <-chan struct{}
}

func (c *freezing) Read(b []byte) (int, error) {
	if c.left <= 0 {
		<-c.thaw
	}
	n, err := c.Conn.Read(b)
	c.left -= n
	return n, err
}
