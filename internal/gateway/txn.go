package gateway

import (
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/replica"
)

// A shard knows one condition: that a key is at a given revision. That is enough for any Txn on one
// key, because a key's revisions do not repeat within one log. The gateway reads the key and judges the comparisons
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
	lost    []*client.Result // its writes that conflicted
}

func (r *rpc) txn(q *pb.TxnRequest) error {
	p, err := parseTxn(q)
	if err == nil {
		(&txn{rpc: r, plan: p}).begin()
	}
	return err
}

// alone serves a write that asks for the record which it replaces.
func (r *rpc) alone(q *pb.RequestOp, unwrap func(*pb.ResponseOp) proto.Message) error {
	p, err := parseTxn(&pb.TxnRequest{Success: []*pb.RequestOp{q}})
	if err == nil {
		(&txn{rpc: r, plan: p, unwrap: unwrap}).begin()
	}
	return err
}

// begin leaves out the read where it can.
func (t *txn) begin() {
	revision, pinned := t.pinned()
	switch {
	case t.key == nil:
		t.End(&pb.TxnResponse{Header: t.header(0), Succeeded: true}, nil)
	case len(t.compares) == 0 && t.success.blind():
		t.perform(t.success.write, func(wrote *client.Result) { t.respond(true, basis{write: wrote}) })
	case pinned && t.success.blind() && !replica.IsStillAbsent(revision): // to etcd that is a revision like any other
		t.swap(revision)
	case t.success.writes() || t.failure.writes():
		t.hasTurn = true
		t.turns.take(t.key, t.read)
	default:
		t.read()
	}
}

// swap tries the write of a Txn that can succeed at one revision only.
func (t *txn) swap(revision uint64) {
	var early *earlyGet
	if len(t.failure.requests) > 0 && t.contention.likely(t.key) {
		early = t.getEarly(t.get())
	}
	write := conditional(t.success.write, revision)
	write.AwaitsPremises = t.confirms
	t.start(write, func(wrote *client.Result, problem *Problem) {
		switch {
		case errors.Is(problem, errReadAgain): // if the key is at another revision, the Txn can still be answered
			early.cancel()
			t.read()
			return
		case problem != nil:
			t.fail(problem)
			return
		}
		t.contention.note(t.key, wrote.Conflict)
		if !wrote.Conflict || len(t.failure.requests) == 0 {
			early.cancel()
			t.respond(!wrote.Conflict, basis{write: wrote})
			return
		}
		t.lost = append(t.lost, wrote)
		early.await(func(got *client.Result) {
			if got == nil || got.Revision == revision { // it came too early
				t.read()
			} else {
				t.decide(got)
			}
		})
	})
}

var errContended = Unknown.Because("outcome unknown: other writers kept changing the key between reading and writing it, until the time was up; read the key before you send it again")

func conditional(write client.Op, revision uint64) client.Op {
	write.If, write.Expect = true, revision
	return write
}

func (t *txn) get() client.Op { return client.Op{Kind: client.Get, Key: t.key, Unseen: true} }

func (t *txn) read() { t.perform(t.get(), t.decide) }

// decide carries out the branch that a read calls for.
func (t *txn) decide(got *client.Result) {
	succeeded := t.holds(recordOf(t.key, got))
	b, recalled := t.branch(succeeded), t.recalled(got)
	if slices.ContainsFunc(recalled, got.MustReadAgain) {
		t.leave()
		t.fail(errReadAgain)
		return
	}
	if waits := b.writes() || t.confirms; waits && !t.mayKeep(got) {
		t.leave()
		t.fail(errCrowded)
		return
	}
	if !b.writes() {
		t.respond(succeeded, basis{read: got, showsValue: b.showsValue})
		return
	}
	began, write := time.Now(), conditional(b.write, got.Revision)
	if !slices.Contains(recalled, got.Revision) {
		write.Basis = got
	}
	write.AwaitsPremises = t.confirms && (write.Basis == nil || t.comparesValue())
	if write.AwaitsPremises { // that takes seconds, and all three replicas, which the Txns behind it need not have
		t.leave()
	}
	t.perform(write, func(wrote *client.Result) {
		if !wrote.Conflict {
			t.respond(succeeded, basis{read: got, write: wrote})
			return
		}
		t.lost = append(t.lost, wrote)
		// A write that was still on its way at the deadline would be in doubt.
		if time.Until(t.deadline) > 4*time.Since(began) {
			t.read()
			return
		}
		t.leave()
		t.fail(errContended)
	})
}

// perform is the call's, but for passing on the turn if the operation fails.
func (t *txn) perform(op client.Op, then func(*client.Result)) {
	t.start(op, func(result *client.Result, problem *Problem) {
		if problem != nil {
			t.leave()
			t.fail(problem)
		} else {
			then(result)
		}
	})
}

// fail is the call's, but for a Txn whose writes have conflicted. Those have left the gateway, and a leader that
// forks can apply them all the same. So whatever stops the Txn after that, it is not said to have had no effect.
func (t *txn) fail(problem *Problem) {
	if len(t.lost) > 0 && problem.Outcome != Unknown {
		why := "the gateway lacked the time or the room to finish it"
		if problem.Outcome == Denied {
			why = "the access rules do not let this gateway finish it"
		}
		problem = Unknown.Because("outcome unknown: the Txn's write met a conflict (%d in all), and then %s; read the key before you send it again", len(t.lost), why)
	}
	t.rpc.fail(problem)
}

func (t *txn) leave() {
	if t.hasTurn {
		t.hasTurn = false
		t.turns.pass(t.key)
	}
}

// respond answers each request of a branch.
func (t *txn) respond(succeeded bool, on basis) {
	t.leave()
	on.lost = t.lost
	revision := on.decisive().Index
	response := &pb.TxnResponse{Header: t.header(revision), Succeeded: succeeded}
	var record *mvccpb.KeyValue // unknown without a read, and then no request needs it
	if on.read != nil {
		record = recordOf(t.key, on.read)
	}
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
			deleted := t.deleted(on.write)
			if q.RequestDeleteRange.PrevKv && record != nil {
				deleted.PrevKvs = []*mvccpb.KeyValue{record}
			}
			a.Response, record = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: deleted}, nil
		}
		response.Responses = append(response.Responses, a)
	}
	if t.unwrap != nil {
		t.answer(t.unwrap(response.Responses[0]), on)
	} else {
		t.answer(response, on)
	}
}

func afterPut(before *mvccpb.KeyValue, q *pb.PutRequest, revision int64) *mvccpb.KeyValue {
	after := &mvccpb.KeyValue{Key: q.Key, Value: q.Value, CreateRevision: revision, ModRevision: revision, Version: 1}
	if before != nil {
		after.CreateRevision, after.Version = before.CreateRevision, before.Version+1
	}
	return after
}
