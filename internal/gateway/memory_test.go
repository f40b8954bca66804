package gateway_test

import (
	"context"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// No server answers, so the listings that find room keep it until their time is up, and the others are refused.
// The connections stay open, since closing them would give everything back.
func TestAnIdleGatewayHasAllItsMemoryAfterRefusedListings(t *testing.T) {
	t.Parallel()
	cfg := silentUnion(t).config(t, "c1")
	cfg.Timeout = patience / 60
	g := open(t, cfg)
	var callers []pb.KVClient
	for range 200 {
		callers = append(callers, pb.NewKVClient(dial(t, g, nil).ActiveConnection()))
	}
	all := g.Usage().FreeBytes
	listing := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}
	inTxn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: listing}}}}
	for g.Usage().Refused < 100 {
		var calls sync.WaitGroup
		abandoned, abandon := context.WithTimeout(t.Context(), cfg.Timeout/2)
		for _, kv := range callers {
			calls.Go(func() { kv.Range(t.Context(), listing) })
			calls.Go(func() { kv.Range(abandoned, listing) })
			calls.Go(func() { kv.Txn(t.Context(), inTxn) })
		}
		calls.Wait()
		abandon()
	}
	eventually(t, "all memory is free", func() bool { return g.Usage().FreeBytes == all })
}
