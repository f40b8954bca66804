package grpcserver

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

// A stream's requests may go on coming after its handler has returned.
func TestStreamsThatEndWithUnreadRequestsGiveAllBack(t *testing.T) {
	t.Parallel()
	const size = 64 << 20
	f, pool := newFixture(), share.NewPool(1, size)
	f.Streams["/t/One"] = func(ctx context.Context, s *Stream) error { return s.Receive(ctx, new(wrapperspb.BytesValue)) }
	near, far := net.Pipe()
	account := pool.Admit(far)
	go f.Serve(context.Background(), account, account, patience)
	f.address = "passthrough:///pipe"
	c := f.dial(t, grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return near, nil }))
	for range 200 {
		stream := must(c.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/t/One"))
		for stream.SendMsg(wrapperspb.Bytes(random(10))) == nil {
		}
	}
	for deadline := time.Now().Add(patience); pool.Usage().FreeBytes != size; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("an idle connection holds %d bytes", size-pool.Usage().FreeBytes)
		}
	}
}
