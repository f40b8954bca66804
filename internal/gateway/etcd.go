package gateway

import (
	"encoding/binary"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/unary"
	"quayside.example/ledgerwatch/replica"
)

const (
	// maxMessage is well above the largest valid request, so that a value that is
	// somewhat too large is refused in our words and not in gRPC's.
	maxMessage = 8 * replica.MaxValue
	// maxStreams bounds the calls under way on one connection. Any more wait in the caller's
	// gRPC library, which then tells the gateway the time that they had before they waited.
	// So it is high enough for a flood to wait here, where it can be refused in time.
	maxStreams = 1 << 14
	// maxHeld is the bytes of unfinished requests and unread replies on one connection.
	maxHeld = 512 * replica.MaxValue
)

// An rpc is a call of the part of etcd's KV service that concerns one key at a time.
type rpc struct {
	call
	*unary.Call
}

func (g *Gateway) etcdServer() *unary.Server {
	s := &unary.Server{
		Methods: map[string]func(*unary.Call){
			pb.KV_Range_FullMethodName:       method(g, (*rpc).get),
			pb.KV_Put_FullMethodName:         method(g, (*rpc).put),
			pb.KV_DeleteRange_FullMethodName: method(g, (*rpc).delete),
			pb.KV_Txn_FullMethodName:         method(g, (*rpc).txn),
		},
		Unknown: unknownMethod, Handshake: headerTimeout, MaxRequest: maxMessage, MaxCalls: maxStreams, MaxHeld: maxHeld,
	}
	if g.cfg.TLS != nil {
		s.Credentials = credentials.NewTLS(g.cfg.TLS)
	}
	return s
}

// method decodes a request for serve, which either refuses it or sees that the call ends.
func method[T any, Request interface {
	*T
	proto.Message
}](g *Gateway, serve func(*rpc, Request) error) func(*unary.Call) {
	return func(c *unary.Call) {
		q := Request(new(T))
		if err := proto.Unmarshal(c.Request, q); err != nil {
			c.End(nil, status.Errorf(codes.Internal, "the request cannot be decoded (%v): use version 3 of etcd's API", err))
		} else if err := serve(&rpc{call{g, etcdDoor, c, g.deadlineFor(c.Deadline)}, c}, q); err != nil {
			c.End(nil, err)
		}
	}
}

func unknownMethod(path string) error {
	switch path {
	case pb.KV_RangeStream_FullMethodName:
		return unsupported("RangeStream", "use Range, on one key")
	case pb.KV_Compact_FullMethodName:
		return unsupported("Compact", "old revisions are not kept, so there is no need for it")
	}
	return unsupported(path, "it offers Range, Put, DeleteRange and Txn, on one key at a time")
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

// perform starts an operation. A problem ends the call, and a result is left to then.
func (r *rpc) perform(op client.Op, then func(*client.Result)) {
	r.start(op, func(result *client.Result, problem *Problem) {
		if problem != nil {
			r.End(nil, status.Error(codeOf[problem.Outcome], problem.Reason))
		} else {
			then(result)
		}
	})
}

func (g *Gateway) header(result *client.Result) *pb.ResponseHeader {
	union := g.cfg.Charter.Union()
	return &pb.ResponseHeader{ClusterId: binary.BigEndian.Uint64(union[:]), MemberId: uint64(g.self.ID), Revision: int64(result.Index)}
}

// get reads one key. Limits and orders cannot change the answer, and a
// serializable read is served as a linearizable one.
func (r *rpc) get(q *pb.RangeRequest) error {
	op, err := getOp(q)
	if err == nil {
		r.perform(op, func(result *client.Result) { r.End(r.got(q, result), nil) })
	}
	return err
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

func (g *Gateway) got(q *pb.RangeRequest, result *client.Result) *pb.RangeResponse {
	response := &pb.RangeResponse{Header: g.header(result)}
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

func (r *rpc) put(q *pb.PutRequest) error {
	op, err := putOp(q)
	if err == nil {
		r.perform(op, func(result *client.Result) { r.End(&pb.PutResponse{Header: r.header(result)}, nil) })
	}
	return err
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

func (r *rpc) delete(q *pb.DeleteRangeRequest) error {
	op, err := deleteOp(q)
	if err == nil {
		r.perform(op, func(result *client.Result) { r.End(r.deleted(result), nil) })
	}
	return err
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

func (g *Gateway) deleted(result *client.Result) *pb.DeleteRangeResponse {
	response := &pb.DeleteRangeResponse{Header: g.header(result)}
	if result.Found {
		response.Deleted = 1
	}
	return response
}
