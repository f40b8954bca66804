package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/client"
)

const (
	// Up to maxIdle workers wait for more, because growing a new stack for every call would cost a good part of
	// the client's time. The last to have worked goes first, while its stack is still in the cache.
	maxIdle = 512
	// Calls beyond maxWorkers wait in line, which counts as waiting like any other. Tens of
	// thousands of goroutines would slow this client so much that it never caught up.
	maxWorkers = 2048
)

// A door is one connection to etcd's KV API, whoever serves it. It never retries.
type door struct {
	*grpc.ClientConn
	kv pb.KVClient

	mu      sync.Mutex
	workers int
	idle    []chan func()
	line    []func()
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
	deadline := time.Now().Add(timeout)
	call := func() {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		r, err := d.do(ctx, op)
		if status.Code(err) == codes.Unavailable && strings.Contains(err.Error(), client.ErrOverloaded.Error()) {
			err = client.ErrOverloaded
		} else if err != nil {
			err = fmt.Errorf("%w: %w", client.ErrUnknown, err)
		}
		done(r, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch last := len(d.idle) - 1; {
	case last >= 0:
		d.idle[last] <- call
		d.idle = d.idle[:last]
	case d.workers < maxWorkers:
		d.workers++
		go d.worker(call)
	default:
		d.line = append(d.line, call)
	}
}

func (d *door) worker(call func()) {
	for next := make(chan func(), 1); call != nil; call = <-next {
		call()
		d.mu.Lock()
		if len(d.line) > 0 {
			next <- d.line[0]
			d.line[0], d.line = nil, d.line[1:]
		} else if len(d.idle) < maxIdle {
			d.idle = append(d.idle, next)
		} else {
			d.workers--
			close(next)
		}
		d.mu.Unlock()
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
