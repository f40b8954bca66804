package gateway

import (
	"context"
	"encoding/binary"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/replica"
)

const (
	// maxMessage is well above the largest valid request, so that a value that is
	// somewhat too large is refused in our words and not in gRPC's.
	maxMessage = 8 * replica.MaxValue
	maxStreams = 4096 // calls under way on one connection
	workers    = 128  // calls beyond these get a goroutine of their own
)

// kv serves the part of etcd's KV service that concerns one key at a time.
type kv struct {
	pb.UnimplementedKVServer
	*Gateway
}

func (g *Gateway) etcdServer() *grpc.Server {
	options := []grpc.ServerOption{
		grpc.MaxRecvMsgSize(maxMessage),
		grpc.MaxConcurrentStreams(maxStreams),
		grpc.ConnectionTimeout(headerTimeout),
		// etcd's clients ping more often than gRPC tolerates by default.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
		// A new goroutine for each call would grow a new stack for each.
		grpc.NumStreamWorkers(workers),
		// Windows that size themselves cost a ping and its answer for every burst of calls.
		grpc.StaticStreamWindowSize(2 * replica.MaxValue),
		grpc.StaticConnWindowSize(maxMessage),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			method, _ := grpc.MethodFromServerStream(stream)
			return unsupported(method, "it offers Range, Put, DeleteRange and Txn, on one key at a time")
		}),
	}
	if g.cfg.TLS != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(g.cfg.TLS)))
	}
	s := grpc.NewServer(options...)
	pb.RegisterKVServer(s, kv{Gateway: g})
	return s
}

func unsupported(what, instead string) error {
	return status.Errorf(codes.Unimplemented, "Ledgerwatch does not support %s: %s", what, instead)
}

var (
	errRange    = unsupported("ranges or prefixes of keys", "keys are spread over shards by their hash, so name one key")
	errPrevious = unsupported("prev_kv", "get the key, then write it in a Txn that compares its mod revision")
)

// A write in doubt must not be sent again unasked, as it could then apply twice.
// Proxies repeat a call on Unavailable, and etcd's client repeats even a write on
// DeadlineExceeded or Canceled, so it gets none of those.
var codeOf = map[Outcome]codes.Code{
	Invalid: codes.InvalidArgument, Denied: codes.PermissionDenied, Refused: codes.Unavailable, Unknown: codes.Unknown,
}

// rpc is do, with gRPC's errors.
func (c call) rpc(op client.Op) (*client.Result, error) {
	result, problem := c.do(op)
	if problem != nil {
		return nil, status.Error(codeOf[problem.Outcome], problem.Reason)
	}
	return result, nil
}

func (s kv) header(result *client.Result) *pb.ResponseHeader {
	union := s.cfg.Charter.Union()
	return &pb.ResponseHeader{ClusterId: binary.BigEndian.Uint64(union[:]), MemberId: uint64(s.self.ID), Revision: int64(result.Index)}
}

// Range reads one key. Limits and orders cannot change the answer, and a
// serializable read is served as a linearizable one.
func (s kv) Range(ctx context.Context, q *pb.RangeRequest) (*pb.RangeResponse, error) {
	op, err := getOp(q)
	if err != nil {
		return nil, err
	}
	result, err := s.begin(ctx, etcdDoor).rpc(op)
	if err != nil {
		return nil, err
	}
	return s.got(q, result), nil
}

func getOp(q *pb.RangeRequest) (op client.Op, err error) {
	switch {
	case len(q.RangeEnd) > 0:
		err = errRange
	case q.Revision > 0:
		err = unsupported("reading at a revision", "only a key's newest value is kept, so leave the revision out")
	case q.MinModRevision != 0 || q.MaxModRevision != 0 || q.MinCreateRevision != 0 || q.MaxCreateRevision != 0:
		err = unsupported("filters on revisions", "get the key and look at its revisions")
	}
	return client.Op{Kind: client.Get, Key: q.Key}, err
}

func (s kv) got(q *pb.RangeRequest, result *client.Result) *pb.RangeResponse {
	response := &pb.RangeResponse{Header: s.header(result)}
	if !result.Found {
		return response
	}
	if response.Count = 1; !q.CountOnly {
		record := &mvccpb.KeyValue{Key: q.Key, CreateRevision: int64(result.Created), ModRevision: int64(result.Revision), Version: int64(result.Version)}
		if !q.KeysOnly {
			record.Value = result.Value
		}
		response.Kvs = []*mvccpb.KeyValue{record}
	}
	return response
}

// Put writes one key.
func (s kv) Put(ctx context.Context, q *pb.PutRequest) (*pb.PutResponse, error) {
	op, err := putOp(q)
	if err != nil {
		return nil, err
	}
	result, err := s.begin(ctx, etcdDoor).rpc(op)
	if err != nil {
		return nil, err
	}
	return &pb.PutResponse{Header: s.header(result)}, nil
}

func putOp(q *pb.PutRequest) (op client.Op, err error) {
	switch {
	case q.Lease != 0 || q.IgnoreLease:
		err = unsupported("leases", "a key stays until it is deleted, so leave the lease out")
	case q.IgnoreValue:
		err = unsupported("ignore_value", "send the value")
	case q.PrevKv:
		err = errPrevious
	}
	return client.Op{Kind: client.Put, Key: q.Key, Value: q.Value}, err
}

// DeleteRange deletes one key.
func (s kv) DeleteRange(ctx context.Context, q *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	op, err := deleteOp(q)
	if err != nil {
		return nil, err
	}
	result, err := s.begin(ctx, etcdDoor).rpc(op)
	if err != nil {
		return nil, err
	}
	return s.deleted(result), nil
}

func deleteOp(q *pb.DeleteRangeRequest) (op client.Op, err error) {
	switch {
	case len(q.RangeEnd) > 0:
		err = errRange
	case q.PrevKv:
		err = errPrevious
	}
	return client.Op{Kind: client.Delete, Key: q.Key}, err
}

func (s kv) deleted(result *client.Result) *pb.DeleteRangeResponse {
	response := &pb.DeleteRangeResponse{Header: s.header(result)}
	if result.Found {
		response.Deleted = 1
	}
	return response
}

// RangeStream is refused.
func (kv) RangeStream(*pb.RangeRequest, grpc.ServerStreamingServer[pb.RangeStreamResponse]) error {
	return unsupported("RangeStream", "use Range, on one key")
}

// Compact is refused.
func (kv) Compact(context.Context, *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	return nil, unsupported("Compact", "old revisions are not kept, so there is no need for it")
}
