package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/accesslog"
	"quayside.example/ledgerwatch/internal/gateway/lease"
	"quayside.example/ledgerwatch/internal/gateway/rights"
)

var errNoRepeats = Invalid.Because("a lease, a range in a Txn and a delete of a range take no idempotency key: guard the Txn by a comparison instead")

// inSteps serves a call that takes several operations, one after another.
func (r *rpc) inSteps(serve func(context.Context) (proto.Message, error)) error {
	if r.idempotencyKey != "" && !r.OnlyReads {
		return statusOf(errNoRepeats)
	}
	r.Go(func() {
		ctx, cancel := context.WithDeadline(context.Background(), r.deadline)
		defer cancel()
		ctx, end := r.context(ctx, purposeOf(!r.OnlyReads))
		defer end()
		switch reply, err := serve(ctx); {
		case err == nil:
			r.End(reply, nil)
		case errors.Is(orWhyLetGo(ctx, explainSteps(r.OnlyReads, err)), errReadLetGo):
			r.fail(errReadLetGo)
		default:
			r.failWith(err)
		}
	})
	return nil
}

func (r *rpc) failWith(err error) {
	switch _, isStatus := status.FromError(err); {
	case isStatus:
		r.End(nil, err)
	case errors.Is(err, lease.ErrNotFound):
		r.End(nil, rpctypes.ErrGRPCLeaseNotFound)
	case errors.Is(err, lease.ErrExists):
		r.End(nil, rpctypes.ErrGRPCLeaseExist)
	case errors.Is(err, lease.ErrLongTerm):
		r.End(nil, rpctypes.ErrGRPCLeaseTTLTooLarge)
	default:
		r.fail(explainSteps(r.OnlyReads, err))
	}
}

// explainSteps says that a call which writes has had no effect only if its error says so.
func explainSteps(onlyReads bool, err error) *Problem {
	switch problem, isProblem := errors.AsType[*Problem](err); {
	case isProblem && problem.Outcome == Unknown && errors.Is(err, lease.ErrUnprepared):
		return Refused.Because("%v (%v); it is safe to send again", client.ErrRefused, lease.ErrUnprepared)
	case isProblem:
		return problem
	case errors.Is(err, client.ErrUnknown):
		return Unknown.Because("%v", err)
	case onlyReads:
		return explain(client.Get, false, err)
	}
	return explain(txnKind, false, err)
}

// awaitOrErr is [await], with its problem as an error.
func awaitOrErr[Result any](start func(func(*Result, *Problem))) (*Result, error) {
	result, problem := await(start)
	if problem != nil {
		return nil, problem
	}
	return result, nil
}

// A callersWriter writes as a caller's own operations do, and so into the access log.
type callersWriter struct{ *call }

func (w callersWriter) Write(op client.Op) (*client.Result, error) {
	return awaitOrErr(func(then func(*client.Result, *Problem)) { w.start(op, then) })
}

func (w callersWriter) Commit(txn client.Txn) (*client.TxnResult, error) {
	return awaitOrErr(func(then func(*client.TxnResult, *Problem)) { w.startTxn(txn, then) })
}

// An expirysWriter ends leases that have run out, which no caller has asked for.
type expirysWriter struct {
	*Gateway
	ctx context.Context
}

func (w expirysWriter) Commit(txn client.Txn) (*client.TxnResult, error) {
	if log := w.cfg.AccessLog; log != nil && !log.IsFull() {
		line := &accesslog.Line{Time: time.Now().UTC(), Call: "lease expiry", Outcome: string(sent)}
		addWrittenKeys(line, txn.Then)
		_ = log.Await(line) // a lease ends on time even so, and the line waits in memory
	}
	result, err := w.client.Txn(w.ctx, txn)
	hasWritten := err == nil && result.Branch == client.Then
	if log := w.cfg.AccessLog; log != nil && (hasWritten || errors.Is(err, client.ErrUnknown)) {
		line := &accesslog.Line{Time: time.Now().UTC(), Call: "lease expiry", Outcome: string(Unknown)}
		if addWrittenKeys(line, txn.Then); hasWritten {
			line.Outcome, line.Revision = string(OK), result.Revision
		}
		log.Add(line)
	}
	if err != nil || w.receipts == nil {
		return result, err
	}
	deadline, _ := w.ctx.Deadline()
	return awaitOrErr(func(then func(*client.TxnResult, *Problem)) { w.receipts.keepTxn(&txn, result, deadline, then) })
}

func (g *Gateway) expireLeases(ctx context.Context) {
	e := lease.Expiry{Logger: g.cfg.Logger, Dir: g.cfg.Dir, AllServe: g.lookout.allServe, Committer: func(ctx context.Context) lease.Committer { return expirysWriter{g, ctx} }}
	var sweeping sync.WaitGroup
	sweeping.Go(func() { g.leases.Sweep(ctx, e) })
	g.leases.Expire(ctx, e)
	sweeping.Wait()
}

func (r *rpc) grantLease(q *pb.LeaseGrantRequest) error {
	r.loggedAs = "lease grant"
	return r.inSteps(func(ctx context.Context) (proto.Message, error) {
		l, err := r.leases.Grant(ctx, callersWriter{&r.call}, q.ID, q.TTL)
		return &pb.LeaseGrantResponse{Header: r.header(l.Revision), ID: l.ID, TTL: l.Term}, err
	})
}

// permitKeys has the policy judge a right to each of a lease's keys.
func (r *rpc) permitKeys(keys [][]byte, right func(*rights.Caller, [][]byte) error) error {
	problem := r.permit(r.Account(), func(c *rights.Caller) error { return right(c, keys) })
	if problem != nil {
		return problem
	}
	return nil
}

func (r *rpc) permitWrites(keys [][]byte) error {
	return r.permitKeys(keys, (*rights.Caller).WriteLeased)
}

// A sharer is a caller that puts a key with a lease. As in etcd it must be able to write the lease's other keys, since their holder could not revoke it otherwise.
type sharer struct{ *rpc }

func (s sharer) MayWrite(keys [][]byte) bool {
	return s.cfg.Policy == nil || s.cfg.Policy.Of(s.Account().Name()).WriteLeased(keys) == nil
}

func (s sharer) Permit(keys [][]byte) error { return s.permitWrites(keys) }

func (r *rpc) revokeLease(q *pb.LeaseRevokeRequest) error {
	r.loggedAs = "lease revoke"
	return r.inSteps(func(ctx context.Context) (proto.Message, error) {
		revision, err := r.leases.Revoke(ctx, callersWriter{&r.call}, q.ID, r.permitWrites)
		return &pb.LeaseRevokeResponse{Header: r.header(revision)}, err
	})
}

func (r *rpc) describeLease(q *pb.LeaseTimeToLiveRequest) error {
	r.OnlyReads = true
	return r.inSteps(func(ctx context.Context) (proto.Message, error) {
		l, left, err := r.leases.Find(ctx, q.ID)
		reply := &pb.LeaseTimeToLiveResponse{Header: r.header(l.Revision), ID: q.ID, TTL: left, GrantedTTL: l.Term}
		if errors.Is(err, lease.ErrNotFound) {
			reply.TTL = -1
			return reply, nil
		}
		if err == nil && q.Keys {
			reply.Keys, err = r.leases.Keys(ctx, q.ID)
		}
		if err != nil {
			return nil, err
		}
		return reply, r.permitKeys(reply.Keys, (*rights.Caller).ReadLeased)
	})
}

func (r *rpc) listLeases(*pb.LeaseLeasesRequest) error {
	r.OnlyReads = true
	return r.inSteps(func(ctx context.Context) (proto.Message, error) {
		ids, revision, err := r.leases.List(ctx)
		reply := &pb.LeaseLeasesResponse{Header: r.header(revision)}
		for _, id := range ids {
			reply.Leases = append(reply.Leases, &pb.LeaseStatus{ID: id})
		}
		return reply, err
	})
}
