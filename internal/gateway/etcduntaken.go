package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/session"
)

// checkUntaken holds the branch that a plan passes over against the charter, since no shard will see it. Otherwise a mistake there would show only on the day when it is taken.
// But the repeat of a payment passes over the branch that has paid. It must not be denied because a right has lapsed since.
func (p *plan) checkUntaken(q *pb.TxnRequest) error {
	union := p.charter()
	untaken := client.Txn{Then: actionsOnSingleKeys(branchOf(q, !p.succeeded))}
	if untaken.Forbidden(union, p.self.ID) == nil && untaken.BreaksBooks(union, p.self.ID) == nil {
		return nil
	}
	whole := outlineOf(q)
	mayBeARepeat := len(whole.Records()) > 0 && p.succeeded == (whole.RepeatBranch() == client.Then)
	if mayBeARepeat && whole.WasEverAllowed(union, p.self.ID) {
		return nil
	}
	return client.ErrDenied
}

// checkLocksAreOwn looks at the locks that a branch would have taken. Go's client names a lock's key by its lease's ID, and takes a key
// of that name for its own. But two firms may choose the same ID, and would then both hold the lock.
func (p *plan) checkLocksAreOwn(ctx context.Context, untaken []*pb.RequestOp) error {
	for _, op := range untaken {
		put := op.GetRequestPut()
		if put.GetLease() == 0 || !bytes.HasSuffix(put.Key, fmt.Appendf(nil, "/%x", put.Lease)) {
			continue
		}
		found, err := p.leases.GetAll(ctx, [][]byte{put.Key})
		if err != nil {
			return err
		} else if session.LeaseIn(found[0].Salt) == put.Lease && !p.leases.HasOwn(found[0]) {
			return Invalid.Because("another firm has that lock's key, under a lease with the same ID: let the gateway draw the ID")
		}
	}
	return nil
}

// confirmDenial lets the denial of a Txn in steps stand only if one that went whole would be denied too: its records must be seen to be absent.
// It writes nothing. Other errors pass through.
func (r *rpc) confirmDenial(ctx context.Context, q *pb.TxnRequest, err error) error {
	if explainSteps(r.OnlyReads, err).Outcome != Denied {
		return err
	}
	whole := outlineOf(q)
	if len(whole.Records()) == 0 || !whole.WasEverAllowed(r.charter(), r.self.ID) {
		return err
	}
	if _, verdict := r.client.Txn(ctx, session.Barred(whole)); errors.Is(verdict, client.ErrDenied) {
		return err
	}
	return Unknown.Because("outcome unknown (this copy was denied and has done nothing, but an earlier one may have happened: have its record read by a firm that may)")
}

// outlineOf returns a Txn without its leases and ranges.
func outlineOf(q *pb.TxnRequest) client.Txn {
	whole := client.Txn{Then: actionsOnSingleKeys(q.Success), Else: actionsOnSingleKeys(q.Failure)}
	for _, c := range q.Compare {
		if compare, _ := parseCompare(c); c.Target != pb.Compare_LEASE {
			whole.If = append(whole.If, compare)
		}
	}
	return whole
}

// actionsOnSingleKeys leaves out ranges, as the rights that they need depend on which keys exist.
func actionsOnSingleKeys(branch []*pb.RequestOp) (actions []client.Action) {
	for _, op := range branch {
		switch get, put, remove := op.GetRequestRange(), op.GetRequestPut(), op.GetRequestDeleteRange(); {
		case put != nil:
			actions = append(actions, client.Action{Kind: client.Put, Key: put.Key, Value: put.Value})
		case get != nil && len(get.RangeEnd) == 0:
			actions = append(actions, client.Action{Kind: client.Get, Key: get.Key})
		case remove != nil && len(remove.RangeEnd) == 0:
			actions = append(actions, client.Action{Kind: client.Delete, Key: remove.Key})
		}
	}
	return actions
}
