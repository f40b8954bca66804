package gateway

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/client"
)

// maxSwaps bounds the tries of one Txn. Each further one means that other
// writers changed the key twice meanwhile.
const maxSwaps = 64

const txnShape = "send one comparison (mod revision = N, or create revision or version = 0), one put or delete on success, and at most one get on failure, all on one key"

// txn is a conditional write, and then a get if the condition did not hold.
//
// Those are two operations, yet must seem one. A write that conflicts changes
// nothing, so the Txn can be said to happen at any get that it makes, provided that
// the comparison is false there too. If it is true at one that came after the write,
// the write is tried again.
func (r *rpc) txn(q *pb.TxnRequest) error {
	write, orGet, err := parseTxn(q)
	if err == nil {
		r.swap(write, orGet, maxSwaps)
	}
	return err
}

var errContended = status.Error(codes.Unavailable, "refused, with no effect (other writers kept creating and deleting the key); it is safe to send again")

func (r *rpc) swap(write client.Op, orGet *pb.RangeRequest, tries int) {
	if tries == 0 {
		r.End(nil, errContended)
		return
	}
	respond := func(result *client.Result, succeeded bool, responses ...*pb.ResponseOp) {
		r.End(&pb.TxnResponse{Header: r.header(result), Succeeded: succeeded, Responses: responses}, nil)
	}
	lost := func(got *client.Result) bool {
		if got == nil || got.Revision == write.Expect {
			return false
		}
		respond(got, false, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: r.got(orGet, got)}})
		return true
	}
	var early *earlyGet
	if orGet != nil && r.contention.likely(write.Key) {
		early = r.getEarly(write.Key)
	}
	r.perform(write, func(result *client.Result) {
		switch r.contention.note(write.Key, result.Conflict); {
		case !result.Conflict:
			early.cancel()
			respond(result, true, r.wrote(write, result))
		case orGet == nil:
			respond(result, false)
		default:
			early.await(func(got *client.Result) {
				if !lost(got) {
					r.perform(client.Op{Kind: client.Get, Key: write.Key}, func(got *client.Result) {
						if !lost(got) {
							r.swap(write, orGet, tries-1)
						}
					})
				}
			})
		}
	})
}

func (g *Gateway) wrote(write client.Op, result *client.Result) *pb.ResponseOp {
	if write.Kind == client.Delete {
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: g.deleted(result)}}
	}
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{Header: g.header(result)}}}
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
