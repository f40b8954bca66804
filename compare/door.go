package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quayside.example/ledgerwatch/client"
)

const (
	// idleFor is how long a worker waits for more. Workers are reused because growing
	// a new stack for every call would cost a good part of the client's time.
	idleFor = time.Second
	// Calls beyond maxWorkers wait in line, which counts as waiting like any other. Tens of
	// thousands of goroutines would slow this client so much that it never caught up.
	maxWorkers, maxInLine = 2048, 1 << 16
)

// A door is one connection to etcd's KV API, whoever serves it. It never retries.
type door struct {
	*grpc.ClientConn
	kv         pb.KVClient
	work, line chan func()
	workers    atomic.Int32
}

func dial(address string) (*door, error) {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return nil, err
	}
	return &door{ClientConn: conn, kv: pb.NewKVClient(conn), work: make(chan func()), line: make(chan func(), maxInLine)}, nil
}

// Endpoint names the door in reports.
func (d *door) Endpoint() string { return d.Target() }

// Start never waits for an earlier call. The load bounds how many are under way.
func (d *door) Start(op client.Op, timeout time.Duration, done func(*client.Result, error)) {
	deadline := time.Now().Add(timeout)
	call := func() {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		r, err := d.do(ctx, op)
		if err != nil {
			err = fmt.Errorf("%w: %w", client.ErrUnknown, err)
		}
		done(r, err)
	}
	select {
	case d.work <- call:
	default:
		if d.workers.Load() < maxWorkers {
			d.workers.Add(1)
			go d.worker(call)
		} else {
			d.line <- call
		}
	}
}

func (d *door) worker(call func()) {
	for idle := time.NewTimer(idleFor); ; {
		call()
		idle.Reset(idleFor)
		select {
		case call = <-d.work:
		case call = <-d.line:
		case <-idle.C:
			d.workers.Add(-1)
			return
		}
	}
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
