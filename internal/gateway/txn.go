package gateway

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/reference"
)

// A shard knows one condition: that a key is at a given revision. That is enough for any Txn on one
// key, because revisions do not repeat. The gateway reads the key and judges the comparisons
// itself. If the branch that they choose has no write, the Txn happened at that read. Otherwise the write
// goes out on the condition that the revision is still the one read, and the Txn happens with it.
//
// A write that conflicts has changed nothing, so the gateway can start over. After any other
// failure it does not, since the write may have applied.

// A txn is a Txn under way.
type txn struct {
	*rpc
	*plan
	// unwrap, if set, takes the reply out of the response to a Txn that was made of one request.
	unwrap  func(*pb.ResponseOp) proto.Message
	hasTurn bool
}

func (r *rpc) txn(q *pb.TxnRequest) error { return r.transact(q, nil) }

// alone serves a write that asks for the record which it replaces.
func (r *rpc) alone(q *pb.RequestOp, unwrap func(*pb.ResponseOp) proto.Message) error {
	return r.transact(&pb.TxnRequest{Success: []*pb.RequestOp{q}}, unwrap)
}

// transact begins a Txn, and leaves out the read where it can.
func (r *rpc) transact(q *pb.TxnRequest, unwrap func(*pb.ResponseOp) proto.Message) error {
	p, err := parseTxn(q)
	if err != nil {
		return err
	}
	t := &txn{rpc: r, plan: p, unwrap: unwrap}
	revision, pinned := t.pinned()
	isSwap := pinned && t.success.blind() && revision < reference.EndOfTime // to a shard, higher numbers are other conditions
	switch {
	case t.key == nil:
		t.End(&pb.TxnResponse{Header: t.header(0), Succeeded: true}, nil)
	case len(t.compares) == 0 && t.success.blind():
		t.writeOnly(t.success.write)
	case isSwap && len(t.failure.requests) == 0:
		t.writeOnly(conditional(t.success.write, revision))
	case !t.success.writes() && !t.failure.writes():
		t.read()
	case t.idempotencyKey != "":
		t.takeTurn(newNamedTxn(t, q).read)
	case isSwap:
		t.swap(revision)
	default:
		t.takeTurn(t.read)
	}
	return nil
}

// writeOnly serves a Txn that is no more than one write.
func (t *txn) writeOnly(write client.Op) {
	t.perform(t.named(write), func(wrote *client.Result) { t.respond(!wrote.Conflict, nil, wrote) })
}

// swap tries the write of a Txn that can succeed at one revision only, and reads if that fails.
func (t *txn) swap(revision uint64) {
	var early *earlyGet
	if t.contention.likely(t.key) {
		early = t.getEarly(t.get())
	}
	t.perform(conditional(t.success.write, revision), func(wrote *client.Result) {
		t.contention.note(t.key, wrote.Conflict)
		if !wrote.Conflict {
			early.cancel()
			t.respond(true, nil, wrote)
			return
		}
		early.await(func(got *client.Result) {
			if got == nil || got.Revision == revision { // it came too early
				t.read()
			} else {
				t.decide(got)
			}
		})
	})
}

func conditional(write client.Op, revision uint64) client.Op {
	write.If, write.Expect = true, revision
	return write
}

func (t *txn) get() client.Op { return client.Op{Kind: client.Get, Key: t.key} }

func (t *txn) read() { t.perform(t.get(), t.decide) }

// decide carries out the branch that a read calls for.
func (t *txn) decide(got *client.Result) {
	record := recordOf(t.key, got)
	succeeded := t.holds(record)
	switch b := t.branch(succeeded); {
	case !b.writes():
		t.respond(succeeded, record, got)
	case !t.keep(got):
		t.fail(front.ErrCrowded)
	default:
		began := time.Now()
		t.perform(conditional(b.write, got.Revision), func(wrote *client.Result) {
			if wrote.Conflict {
				t.retry(began, t.read)
			} else {
				t.respond(succeeded, record, wrote)
			}
		})
	}
}

var errContended = Refused.Because("%v (other writers kept changing the key between reading and writing it, until the time was up); it is safe to send again", client.ErrRefused)

// retry goes on after a write that has conflicted, if there is time. A write that was still on its way at the deadline would be in doubt.
func (t *txn) retry(began time.Time, again func()) {
	if time.Until(t.deadline) > 4*time.Since(began) {
		again()
	} else {
		t.fail(errContended)
	}
}

// perform is the call's, but for passing on the turn if the operation fails.
func (t *txn) perform(op client.Op, then func(*client.Result)) { t.start(op, either(then, t.fail)) }

func (t *txn) fail(problem *Problem) {
	t.passTurn()
	t.rpc.fail(problem)
}

func (t *txn) takeTurn(begin func()) {
	t.hasTurn = true
	t.turns.take(t.key, begin)
}

func (t *txn) passTurn() {
	if t.hasTurn {
		t.hasTurn = false
		t.turns.pass(t.key)
	}
}

// respond answers each request of a branch, from the key's record before it and the result that decided it.
// The record is nil if the key was absent, or if no request needs it.
func (t *txn) respond(succeeded bool, record *mvccpb.KeyValue, decisive *client.Result) {
	t.passTurn()
	revision := decisive.Index
	response := &pb.TxnResponse{Header: t.header(revision), Succeeded: succeeded}
	for _, q := range t.branch(succeeded).requests {
		a := new(pb.ResponseOp)
		switch q := q.Request.(type) {
		case *pb.RequestOp_RequestRange:
			a.Response = &pb.ResponseOp_ResponseRange{ResponseRange: t.got(q.RequestRange, record, revision)}
		case *pb.RequestOp_RequestPut:
			put := &pb.PutResponse{Header: t.header(revision)}
			if q.RequestPut.PrevKv {
				put.PrevKv = record
			}
			a.Response, record = &pb.ResponseOp_ResponsePut{ResponsePut: put}, afterPut(record, q.RequestPut, int64(revision))
		case *pb.RequestOp_RequestDeleteRange:
			deleted := t.deleted(decisive)
			if q.RequestDeleteRange.PrevKv && record != nil {
				deleted.PrevKvs = []*mvccpb.KeyValue{record}
			}
			a.Response, record = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: deleted}, nil
		}
		response.Responses = append(response.Responses, a)
	}
	if t.unwrap != nil {
		t.answer(t.unwrap(response.Responses[0]), decisive)
	} else {
		t.answer(response, decisive)
	}
}

func afterPut(before *mvccpb.KeyValue, q *pb.PutRequest, revision int64) *mvccpb.KeyValue {
	after := &mvccpb.KeyValue{Key: q.Key, Value: q.Value, CreateRevision: revision, ModRevision: revision, Version: 1}
	if before != nil {
		after.CreateRevision, after.Version = before.CreateRevision, before.Version+1
	}
	return after
}
