package gateway

import (
	"encoding/binary"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/wire"
)

// A responder words results as etcd would.
type responder struct{ cluster, member uint64 }

func newResponder(union wire.Hash, self charter.ID) responder {
	return responder{cluster: binary.BigEndian.Uint64(union[:]), member: uint64(self)}
}

func (p *responder) header(revision uint64) *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: p.cluster, MemberId: p.member, Revision: int64(revision)}
}

// recordOf returns what a get found, or nil if the key is absent.
func recordOf(key []byte, got *client.Result) *mvccpb.KeyValue { return shownBy(key, effectOf(got)) }

func effectOf(got *client.Result) client.Effect {
	return client.Effect{Found: got.Found, Value: got.Value, Revision: got.Revision, Created: got.Created, Version: got.Version, Lease: session.LeaseIn(got.Salt)}
}

// shownBy returns what a transaction's get found, or nil if the key was absent.
func shownBy(key []byte, e client.Effect) *mvccpb.KeyValue {
	if !e.Found {
		return nil
	}
	return &mvccpb.KeyValue{Key: key, Value: e.Value, CreateRevision: int64(e.Created), ModRevision: int64(e.Revision), Version: int64(e.Version), Lease: e.Lease}
}

func (p *responder) got(q *pb.RangeRequest, record *mvccpb.KeyValue, revision uint64) *pb.RangeResponse {
	response := &pb.RangeResponse{Header: p.header(revision)}
	if record == nil {
		return response
	}
	if q.KeysOnly {
		record = &mvccpb.KeyValue{Key: record.Key, CreateRevision: record.CreateRevision, ModRevision: record.ModRevision, Version: record.Version}
	}
	if response.Count = 1; !q.CountOnly {
		response.Kvs = []*mvccpb.KeyValue{record}
	}
	return response
}

func (p *responder) deleted(revision uint64, wasThere bool) *pb.DeleteRangeResponse {
	response := &pb.DeleteRangeResponse{Header: p.header(revision)}
	if wasThere {
		response.Deleted = 1
	}
	return response
}

// response answers each request of the branch that was taken, from the effects of its actions.
func (p *responder) response(q *pb.TxnRequest, succeeded bool, revision uint64, effects []client.Effect) *pb.TxnResponse {
	response := &pb.TxnResponse{Header: p.header(revision), Succeeded: succeeded}
	for _, q := range branchOf(q, succeeded) {
		var previous client.Effect
		if showsPrevious(q) {
			previous, effects = effects[0], effects[1:]
		}
		response.Responses, effects = append(response.Responses, p.responseOp(q, revision, previous, effects[0])), effects[1:]
	}
	return response
}

func (p *responder) responseOp(q *pb.RequestOp, revision uint64, previous, own client.Effect) *pb.ResponseOp {
	if get := q.GetRequestRange(); get != nil {
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: p.got(get, shownBy(get.Key, own), revision)}}
	}
	if put := q.GetRequestPut(); put != nil {
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{Header: p.header(revision), PrevKv: shownBy(put.Key, previous)}}}
	}
	deleted := p.deleted(revision, own.Found)
	if previous.Found {
		deleted.PrevKvs = []*mvccpb.KeyValue{shownBy(q.GetRequestDeleteRange().GetKey(), previous)}
	}
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: deleted}}
}
