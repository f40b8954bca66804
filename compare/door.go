package main

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quayside.example/ledgerwatch/client"
)

// A door is one connection to etcd's KV API, whoever serves it. It never retries.
type door struct {
	*grpc.ClientConn
	kv pb.KVClient
	crew
}

func dial(address string) (*door, error) {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return nil, err
	}
	return &door{ClientConn: conn, kv: pb.NewKVClient(conn)}, nil
}

// Endpoint names the door in reports.
func (d *door) Endpoint() string { return d.Target() }

// Start never waits for an earlier call. The load bounds how many are under way.
func (d *door) Start(op client.Op, timeout time.Duration, done func(*client.Result, error)) {
	d.start(d.do, op, timeout, done)
}

func (d *door) do(ctx context.Context, op client.Op) (*client.Result, error) {
	if op.Kind == client.Get {
		got, err := d.kv.Range(ctx, &pb.RangeRequest{Key: op.Key}) // linearizable, by default
		return record(got, got.GetHeader()), err
	}
	put := &pb.PutRequest{Key: op.Key, Value: op.Value}
	if !op.If {
		wrote, err := d.kv.Put(ctx, put)
		return &client.Result{Index: uint64(wrote.GetHeader().GetRevision())}, err
	}
	txn, err := d.kv.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: op.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: int64(op.Expect)}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		// Without the revision that it lost to, a failure could not be checked.
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: op.Key, KeysOnly: true}}}},
	})
	switch {
	case err != nil:
		return nil, err
	case txn.Succeeded:
		return &client.Result{Found: op.Expect != 0, Revision: op.Expect, Index: uint64(txn.GetHeader().GetRevision())}, nil
	case len(txn.Responses) != 1:
		return nil, fmt.Errorf("a failed Txn has %d responses to one request", len(txn.Responses))
	}
	r := record(txn.Responses[0].GetResponseRange(), txn.Header)
	r.Conflict = true
	return r, nil
}

func record(got *pb.RangeResponse, header *pb.ResponseHeader) *client.Result {
	r := &client.Result{Index: uint64(header.GetRevision())}
	if kvs := got.GetKvs(); len(kvs) > 0 {
		r.Found, r.Revision, r.Value = true, uint64(kvs[0].ModRevision), kvs[0].Value
	}
	return r
}
