package unary

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quayside.example/ledgerwatch/internal/tuning"
)

// Otherwise a caller with small windows would get one window's worth in each batch interval.
func TestAReplyThatLacksRoomWaitsForNoBeat(t *testing.T) {
	var paced atomic.Bool
	f, l, never := newFixture(), must(net.Listen("tcp", "127.0.0.1:0")), make(chan struct{})
	defer l.Close()
	defer close(never)
	go func() {
		f.serve(context.Background(), tuning.Paced(must(l.Accept()), func() <-chan struct{} {
			if paced.Load() {
				return never
			}
			return nil
		}), patience)
	}()
	f.address = l.Addr().String()
	c, sent := f.dial(t, grpc.WithStaticStreamWindowSize(1<<16), grpc.WithStaticConnWindowSize(1<<16)), random(1<<20)
	go func() {
		call := <-f.held
		paced.Store(true)
		call.End(wrapperspb.Bytes(sent), nil)
	}()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if got, err := invoke(ctx, c, "Hold", nil); !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes came: %v", len(got), len(sent), err)
	}
}
