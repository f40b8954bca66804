package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

func endOf(prefix string) string { return etcd.GetPrefixRangeEnd(prefix) }

func changeOf(kv *mvccpb.KeyValue) Change {
	return Change{Key: string(kv.Key), Value: string(kv.Value), Rev: kv.ModRevision}
}

func etcdGet(key string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}
}

// etcdSwap puts some values if some keys are as expected, and otherwise gets those.
func etcdSwap(expected []Change, byValue bool, puts []Change) *pb.TxnRequest {
	q := &pb.TxnRequest{}
	for _, c := range expected {
		compare := &pb.Compare{Key: []byte(c.Key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: c.Rev}}
		if byValue && c.Rev != 0 {
			compare.Target, compare.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: []byte(c.Value)}
		}
		q.Compare, q.Failure = append(q.Compare, compare), append(q.Failure, etcdGet(c.Key))
	}
	for _, c := range puts {
		q.Success = append(q.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(c.Key), Value: []byte(c.Value)}}})
	}
	return q
}

// getAll reads some keys in one transaction.
func (g *gateway) getAll(ctx context.Context, door string, keys []string) txnAnswer {
	body, q := txn{}, &pb.TxnRequest{}
	for _, key := range keys {
		body.Then, q.Success = append(body.Then, part{"get": key}), append(q.Success, etcdGet(key))
	}
	if door == "etcd" {
		return g.txnByEtcd(ctx, q)
	}
	return g.txn(ctx, body, "")
}

func (g *gateway) txnByEtcd(ctx context.Context, q *pb.TxnRequest) txnAnswer {
	_, answer, _ := g.etcdTxn(ctx, q) // the answer tells of an error
	return answer
}

func (g *gateway) etcdTxn(ctx context.Context, q *pb.TxnRequest) (*pb.TxnResponse, txnAnswer, error) {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "ledgerwatch-receipt", "true"), callTimeout)
	defer cancel()
	var trailer metadata.MD
	resp, err := g.kv.Txn(ctx, q, grpc.Trailer(&trailer))
	if err != nil {
		return nil, txnAnswer{outcome: etcdFailure(err), note: err.Error()}, err
	}
	answer := txnAnswer{outcome: otherwise, Rev: resp.GetHeader().GetRevision(), Receipt: strings.Join(trailer.Get("ledgerwatch-receipt"), "")}
	if resp.Succeeded {
		answer.outcome = wrote
	}
	for _, r := range resp.Responses {
		for _, kv := range r.GetResponseRange().GetKvs() {
			answer.found = append(answer.found, changeOf(kv))
		}
	}
	return resp, answer, nil
}

// etcdReadError says what a reader's error means.
func etcdReadError(err error) error {
	switch {
	case errors.Is(err, rpctypes.ErrGRPCCompacted):
		return errors.Join(errCompacted, err)
	case status.Code(err) == codes.PermissionDenied:
		return errors.Join(errDenied, err)
	case etcdFailure(err) == odd:
		return errors.Join(errOdd, err)
	}
	return err
}

// rangeByEtcd reads all pages of a range at a revision, or with 0 at a fresh one, which it returns.
func (g *gateway) rangeByEtcd(ctx context.Context, from, end string, at int64, limit int) (int64, []Change, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for records := []Change(nil); ; from = records[len(records)-1].Key + "\x00" {
		page, err := g.kv.Range(ctx, &pb.RangeRequest{Key: []byte(from), RangeEnd: []byte(end), Revision: at, Limit: int64(limit)})
		if err != nil {
			return 0, nil, etcdReadError(err)
		}
		for _, kv := range page.Kvs {
			records = append(records, changeOf(kv))
		}
		if at = cmp.Or(at, page.GetHeader().GetRevision()); !page.More || len(page.Kvs) == 0 {
			return at, records, nil
		}
	}
}

// watchByEtcd takes each header's revision as how far the watch has come, as Node's client does.
func (g *gateway) watchByEtcd(ctx context.Context, prefix string, after int64, hear func(Batch)) error {
	stream, err := g.watches.Watch(ctx)
	if err != nil {
		return etcdReadError(err)
	}
	create := &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(endOf(prefix)), ProgressNotify: true}
	if after != 0 {
		create.StartRevision = after + 1
	}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) // Recv gives the reason
	// Without this, a watcher of a quiet bank would get on only in a stint of over five seconds.
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}})
	for {
		resp, err := stream.Recv()
		switch {
		case err != nil:
			return etcdReadError(err)
		case resp.CompactRevision != 0:
			return errCompacted
		case resp.Canceled && strings.Contains(resp.CancelReason, "access rules forbid"):
			return errDenied
		case resp.Canceled:
			return fmt.Errorf("%w: cancelled, as %s", errOdd, resp.CancelReason)
		}
		batch := Batch{Firm: g.Firm, Rev: resp.GetHeader().GetRevision()}
		for _, event := range resp.Events {
			change := changeOf(event.Kv)
			change.Deleted = event.Type == mvccpb.DELETE
			batch.Changes = append(batch.Changes, change)
		}
		hear(batch)
	}
}
