package gateway

import (
	"bytes"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/client"
)

// maxSwaps bounds the tries of one Txn. Each further one means that other
// writers changed the key twice meanwhile.
const maxSwaps = 64

const txnShape = "send one comparison (mod revision = N, or create revision or version = 0), one put or delete on success, and at most one get on failure, all on one key"

// Txn is a conditional write, and then a get if the condition did not hold.
//
// Those are two operations, yet must seem one. A write that conflicts changes
// nothing, so the Txn can be said to happen at the get, provided that the
// comparison is false there too. If it is true there, the write is tried again.
func (s kv) Txn(ctx context.Context, q *pb.TxnRequest) (*pb.TxnResponse, error) {
	write, orGet, err := parseTxn(q)
	if err != nil {
		return nil, err
	}
	call := s.begin(ctx, etcdDoor)
	for range maxSwaps {
		result, err := call.rpc(write)
		switch {
		case err != nil:
			return nil, err
		case !result.Conflict:
			return &pb.TxnResponse{Header: s.header(result), Succeeded: true, Responses: []*pb.ResponseOp{s.wrote(write, result)}}, nil
		case orGet == nil:
			return &pb.TxnResponse{Header: s.header(result)}, nil
		}
		if result, err = call.rpc(client.Op{Kind: client.Get, Key: write.Key}); err != nil {
			return nil, err
		}
		if result.Revision != write.Expect {
			got := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: s.got(orGet, result)}}
			return &pb.TxnResponse{Header: s.header(result), Responses: []*pb.ResponseOp{got}}, nil
		}
	}
	return nil, status.Error(codes.Unavailable, "refused, with no effect (other writers kept creating and deleting the key); it is safe to send again")
}

func (s kv) wrote(write client.Op, result *client.Result) *pb.ResponseOp {
	if write.Kind == client.Delete {
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: s.deleted(result)}}
	}
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{Header: s.header(result)}}}
}

// parseTxn returns a Txn's conditional write, and its get if it has one.
func parseTxn(q *pb.TxnRequest) (write client.Op, orGet *pb.RangeRequest, err error) {
	refuse := func(what string) (client.Op, *pb.RangeRequest, error) {
		return client.Op{}, nil, unsupported(what, txnShape)
	}
	if len(q.Compare) != 1 || len(q.Success) != 1 || len(q.Failure) > 1 {
		return refuse("a Txn of this shape")
	}
	compare := q.Compare[0]
	expect, ok := expected(compare)
	if !ok {
		return refuse("this comparison")
	}
	switch put, del := q.Success[0].GetRequestPut(), q.Success[0].GetRequestDeleteRange(); {
	case put != nil:
		write, err = putOp(put)
	case del != nil:
		write, err = deleteOp(del)
	default:
		return refuse("this operation on success")
	}
	if err == nil && len(q.Failure) == 1 {
		if orGet = q.Failure[0].GetRequestRange(); orGet == nil {
			return refuse("this operation on failure")
		}
		_, err = getOp(orGet)
	}
	if !bytes.Equal(write.Key, compare.Key) || orGet != nil && !bytes.Equal(orGet.Key, compare.Key) {
		return refuse("a Txn over several keys")
	}
	write.If, write.Expect = true, expect
	return write, orGet, err
}

// expected returns the one revision at which a comparison holds; 0 is absence.
func expected(c *pb.Compare) (revision uint64, ok bool) {
	if c.Result != pb.Compare_EQUAL || len(c.RangeEnd) > 0 {
		return 0, false
	}
	switch c.Target {
	case pb.Compare_MOD:
		return uint64(c.GetModRevision()), true // a negative one becomes one that no key reaches
	case pb.Compare_CREATE:
		return 0, c.GetCreateRevision() == 0
	case pb.Compare_VERSION:
		return 0, c.GetVersion() == 0
	}
	return 0, false
}
