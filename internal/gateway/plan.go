package gateway

import (
	"bytes"
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/client"
)

// maxTxnParts bounds a Txn's comparisons, and each branch's requests, as etcd does by default.
const maxTxnParts = 128

// A plan is a Txn that the gateway can carry out.
type plan struct {
	key              []byte // nil if the Txn is empty
	compares         []*pb.Compare
	success, failure branch
}

// A branch is gets, and at most one write among them.
type branch struct {
	requests []*pb.RequestOp
	write    client.Op
	// These say that its answer shows the record as it was before any write, and as a put left it.
	showsBefore, showsAfter bool
}

func (b *branch) writes() bool { return b.write.Kind != 0 }

// blind reports whether the branch is a write that can be answered without reading the key.
func (b *branch) blind() bool { return b.writes() && !b.showsBefore && !b.showsAfter }

func (p *plan) branch(succeeded bool) *branch {
	if succeeded {
		return &p.success
	}
	return &p.failure
}

var (
	errSeveralKeys = unsupported("a Txn over several keys", "keys are spread over shards by their hash, so compare, get and write one key only")
	errNested      = unsupported("a Txn within a Txn", "send gets, and at most one put or delete, in each branch")
	errTwoWrites   = unsupported("two writes in one branch of a Txn", "send only the last")
	errLongTxn     = status.Errorf(codes.InvalidArgument, "the Txn is too long: send at most %d comparisons, and as many requests in each branch", maxTxnParts)
	errComparison  = status.Error(codes.InvalidArgument, "a comparison has an unknown target or operator: use version 3 of etcd's API")
)

// parseTxn checks both branches, so that whether a Txn is refused does not depend on the key's state.
func parseTxn(q *pb.TxnRequest) (*plan, error) {
	if max(len(q.Compare), len(q.Success), len(q.Failure)) > maxTxnParts {
		return nil, errLongTxn
	}
	p := &plan{compares: q.Compare}
	for _, c := range q.Compare {
		switch {
		case len(c.RangeEnd) > 0:
			return nil, errRange
		case pb.Compare_CompareTarget_name[int32(c.Target)] == "" || pb.Compare_CompareResult_name[int32(c.Result)] == "":
			return nil, errComparison
		}
		if err := p.name(client.Op{Key: c.Key}); err != nil {
			return nil, err
		}
	}
	return p, cmp.Or(p.parseBranch(&p.success, q.Success), p.parseBranch(&p.failure, q.Failure))
}

// name notes the key of a part of the Txn.
func (p *plan) name(op client.Op) error {
	if problem := check(op); problem != nil {
		return status.Error(codeOf[problem.Outcome], problem.Reason)
	}
	if p.key != nil && !bytes.Equal(p.key, op.Key) {
		return errSeveralKeys
	}
	p.key = op.Key
	return nil
}

func (p *plan) parseBranch(b *branch, requests []*pb.RequestOp) error {
	b.requests = requests
	for _, q := range requests {
		var op client.Op
		var err error
		switch q := q.Request.(type) {
		case *pb.RequestOp_RequestRange:
			op, err = getOp(q.RequestRange)
			b.showsBefore, b.showsAfter = b.showsBefore || !b.writes(), b.write.Kind == client.Put
		case *pb.RequestOp_RequestPut:
			op, err = putOp(q.RequestPut)
			b.showsBefore = b.showsBefore || q.RequestPut.PrevKv
		case *pb.RequestOp_RequestDeleteRange:
			op, err = deleteOp(q.RequestDeleteRange)
			b.showsBefore = b.showsBefore || q.RequestDeleteRange.PrevKv
		default:
			err = errNested
		}
		if err = cmp.Or(err, p.name(op)); err != nil {
			return err
		}
		if op.Kind == client.Get {
			continue
		}
		if b.writes() {
			return errTwoWrites
		}
		b.write = op
	}
	return nil
}

// holds judges the comparisons as etcd does. An absent key, a nil record, has 0 for every
// number, and no comparison of its value is true.
func (p *plan) holds(record *mvccpb.KeyValue) bool {
	for _, c := range p.compares {
		var order int
		switch c.Target {
		case pb.Compare_VALUE:
			if record == nil {
				return false
			}
			order = bytes.Compare(record.Value, c.GetValue())
		case pb.Compare_MOD:
			order = cmp.Compare(record.GetModRevision(), c.GetModRevision())
		case pb.Compare_CREATE:
			order = cmp.Compare(record.GetCreateRevision(), c.GetCreateRevision())
		case pb.Compare_VERSION:
			order = cmp.Compare(record.GetVersion(), c.GetVersion())
		case pb.Compare_LEASE:
			order = cmp.Compare(0, c.GetLease())
		}
		if !satisfies(order, c.Result) {
			return false
		}
	}
	return true
}

func satisfies(order int, operator pb.Compare_CompareResult) bool {
	switch operator {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	}
	return order < 0
}

// pinned returns a revision, 0 for absence, if the comparisons hold there and nowhere else.
func (p *plan) pinned() (revision uint64, ok bool) {
	onlyMod := true
	for _, c := range p.compares {
		onlyMod = onlyMod && c.Target == pb.Compare_MOD
		switch {
		case c.Result != pb.Compare_EQUAL:
		case c.Target == pb.Compare_MOD:
			revision, ok = uint64(c.GetModRevision()), true // a negative one becomes one that no key reaches
		case c.Target == pb.Compare_CREATE && c.GetCreateRevision() == 0, c.Target == pb.Compare_VERSION && c.GetVersion() == 0:
			revision, ok = 0, true
		}
	}
	if revision == 0 {
		return 0, ok && p.holds(nil)
	}
	return revision, onlyMod && p.holds(&mvccpb.KeyValue{ModRevision: int64(revision)})
}
