package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/gateway/lease"
	"quayside.example/ledgerwatch/internal/gateway/share"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// No shard knows of leases, or takes a range in a transaction. For a Txn with either, the gateway reads the compared keys and picks the branch.
// It then commits that branch on the condition that it is still the right one, or begins again. Ranges are read afterwards, at the commit's revision.
// A range that it deletes is listed beforehand, behind a fence that keeps new keys out until the commit.

var (
	errManyKeys = Invalid.Because("nothing was deleted, as one call writes at most %d keys: `ledgerwatch clear` deletes a prefix in batches", client.MaxTxnKeys)
	errAmid     = unsupported("a get of a range between two writes to it in one Txn", "put the get first or last")
)

func needsSteps(q *pb.TxnRequest) bool {
	needs := func(op *pb.RequestOp) bool {
		get := op.GetRequestRange()
		return get != nil && (len(get.RangeEnd) > 0 || hasFilter(get)) || deletesRange(op) || putNeedsSteps(op.GetRequestPut())
	}
	asksLease := func(c *pb.Compare) bool { return c.Target == pb.Compare_LEASE }
	return slices.ContainsFunc(q.Success, needs) || slices.ContainsFunc(q.Failure, needs) || slices.ContainsFunc(q.Compare, asksLease)
}

func putNeedsSteps(q *pb.PutRequest) bool {
	return q.GetLease() != 0 || q.GetIgnoreLease() || q.GetIgnoreValue()
}

// isListed reports whether a get is served by a listing, and not by the transaction.
func isListed(q *pb.RangeRequest) bool {
	return q != nil && (len(q.RangeEnd) > 0 || hasFilter(q) || q.Revision > 0)
}

// writesIn reports whether any of some requests may write a key of a span.
func writesIn(requests []*pb.RequestOp, span reference.Span) bool {
	return slices.ContainsFunc(requests, func(op *pb.RequestOp) bool {
		var written reference.Span
		if put := op.GetRequestPut(); put != nil {
			written = reference.Only(put.Key)
		} else if q := op.GetRequestDeleteRange(); q != nil {
			written = spanOf(q.Key, q.RangeEnd)
		}
		return max(written.From, span.From) < min(written.To, span.To)
	})
}

// checkBranch refuses what no state could make right.
func checkBranch(branch []*pb.RequestOp) (err error) {
	for i, op := range branch {
		get, put := op.GetRequestRange(), op.GetRequestPut()
		isWrittenIn := func(span reference.Span) (before, after bool) {
			return writesIn(branch[:i], span), writesIn(branch[i+1:], span)
		}
		switch {
		case isListed(get):
			if before, after := isWrittenIn(spanOf(get.Key, get.RangeEnd)); before && after && get.Revision <= 0 {
				return errAmid
			}
			err = cmp.Or(err, checkRange(get))
		case put.GetIgnoreValue() && len(put.Value) > 0:
			return rpctypes.ErrGRPCValueProvided
		case put.GetIgnoreLease() && put.Lease != 0:
			return rpctypes.ErrGRPCLeaseProvided
		case put != nil:
			if before, after := isWrittenIn(reference.Only(put.Key)); before || after {
				return rpctypes.ErrGRPCDuplicateKey
			}
			if problem := check(client.Op{Key: put.Key, Value: put.Value}); problem != nil {
				return statusOf(problem)
			}
		case get == nil && op.GetRequestDeleteRange() == nil:
			return errNested
		}
	}
	return err
}

func (r *rpc) transactInSteps(q *pb.TxnRequest, reply func(*pb.TxnResponse) proto.Message) error {
	err := cmp.Or(checkBranch(q.Success), checkBranch(q.Failure))
	for _, c := range q.Compare {
		_, bad := parseCompare(c)
		err = cmp.Or(err, bad)
	}
	if err != nil {
		return err
	}
	everything := reference.Span{To: reference.EndOfKeys}
	r.OnlyReads = !writesIn(q.Success, everything) && !writesIn(q.Failure, everything)
	return r.inSteps(func(ctx context.Context) (proto.Message, error) {
		room := r.Account().Claim()
		defer room.Release()
		var p *plan
		var response *pb.TxnResponse
		err := lease.Retry(ctx, func() (isDone bool, err error) {
			p = &plan{rpc: r, room: &room, mayFence: slices.ContainsFunc(slices.Concat(q.Success, q.Failure), deletesRange)}
			if isDone, err = p.attempt(ctx, q); isDone {
				response, err = p.respond(ctx)
			}
			if err != nil && !p.hasWritten && explainSteps(r.OnlyReads, err).Outcome == Compacted && !namesRevision(p.branch) {
				return false, nil // a recovery has come since the gateway chose one
			}
			return isDone, err
		})
		switch {
		case err == nil:
			return reply(response), nil
		case p.hasWritten:
			return nil, Unknown.Because("outcome unknown only in part: the Txn has applied at revision %d, but its ranges could not be read (%v)", p.revision, err)
		}
		return nil, r.confirmDenial(ctx, q, err)
	})
}

func namesRevision(branch []*pb.RequestOp) bool {
	return slices.ContainsFunc(branch, func(op *pb.RequestOp) bool { return op.GetRequestRange().GetRevision() > 0 })
}

// A plan is one attempt at such a Txn.
type plan struct {
	*rpc
	room      *share.Claim // for the listings that follow the commit
	mayFence  bool
	succeeded bool
	branch    []*pb.RequestOp
	txn       client.Txn
	leased    map[lease.ID][][]byte
	starts    []int                     // where each request's actions begin, and then where they end
	past      map[int]*pb.RangeResponse // by request

	revision   uint64 // of the commit, and until then of any listing
	effects    []client.Effect
	hasWritten bool
}

// attempt reports whether the branch that it picked has been committed. It waits for room and for a lease's turn only once it
// knows that this branch needs them, so a Txn that writes nothing, or whose shard is stopped, takes neither from others.
func (p *plan) attempt(ctx context.Context, q *pb.TxnRequest) (isDone bool, err error) {
	if p.succeeded, err = p.judge(ctx, q); err != nil {
		return false, err
	}
	if err := p.checkUntaken(q); err != nil {
		return false, err
	}
	if err := p.checkLocksAreOwn(ctx, branchOf(q, !p.succeeded)); err != nil {
		return false, err
	}
	p.branch = branchOf(q, p.succeeded)
	if err := p.tryListings(); err != nil {
		return false, err
	}
	if i := slices.IndexFunc(p.branch, func(op *pb.RequestOp) bool { return op.GetRequestPut().GetLease() != 0 }); i >= 0 {
		endTurn, err := p.leaseTurns.Await(ctx, p.branch[i].GetRequestPut().Lease)
		if err != nil {
			return false, err
		}
		defer endTurn()
	}
	judged := p.txn
	if err := p.draft(ctx, judged); err != nil {
		return false, err
	}
	if err := p.claimListingRoom(ctx); err != nil {
		return false, err
	}
	spans := deletedSpans(p.branch)
	if len(spans) == 0 || p.isEmpty() && !NeedsTrace(p.client.Charter(), spans...) {
		return p.commit(p.txn)
	}
	// That draft has shown that the ranges' shards serve, and that the keys are few enough. Only now is it worth holding up others' writes.
	isDone, err = p.commitBehindFence(ctx, judged, spans)
	if errors.Is(err, client.ErrFenceEnded) || errors.Is(err, errFenceEnded) {
		return false, nil
	}
	return isDone, err
}

// listingsAfterWrites returns the ranges that a branch which writes must read once it has committed.
// If that failed, its caller would hear of a failure, and never release the lock that it had taken.
func (p *plan) listingsAfterWrites() []*pb.RequestOp {
	if !writesIn(p.branch, reference.Span{To: reference.EndOfKeys}) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.branch), func(op *pb.RequestOp) bool { return !isListed(op.GetRequestRange()) })
}

// tryListings reads those ranges beforehand while some shard seems stopped. That may take long, so the Txn holds nothing else meanwhile.
func (p *plan) tryListings() error {
	p.room.Release() // that of an earlier attempt
	gets := p.listingsAfterWrites()
	for i := 0; i < len(gets) && !p.lookout.allServe(); i++ {
		get := gets[i].GetRequestRange()
		_, problem := p.gather(&pb.RangeRequest{Key: get.Key, RangeEnd: get.RangeEnd, KeysOnly: true, Limit: 1})
		if problem != nil && problem.Outcome == Refused && !errors.Is(problem, front.ErrCrowded) {
			return problem
		}
	}
	return nil
}

// claimListingRoom waits for the memory that those ranges will need.
func (p *plan) claimListingRoom(ctx context.Context) error {
	if len(p.listingsAfterWrites()) == 0 {
		return nil
	}
	if lease.Retry(ctx, func() (bool, error) { return p.Gone() || p.room.Resize(4*listingBytes), nil }) != nil {
		return front.ErrCrowded
	}
	p.room.Trim(listingBytes) // the rest is left for the caller's other calls, which cannot wait
	return nil
}

// commitBehindFence drafts the transaction again, and commits it, while no key can be created in some spans.
func (p *plan) commitBehindFence(ctx context.Context, judged client.Txn, spans []reference.Span) (isDone bool, err error) {
	fence, err := p.client.RaiseFence(ctx, spans...)
	if err != nil {
		return false, err
	}
	p.revision = fence.Revision
	if err := p.draft(ctx, judged); err != nil {
		p.client.LiftFence(fence, 0)
		return false, err
	}
	if isDone, err = p.commit(fence.Guard(p.txn)); isDone {
		p.client.LiftFence(fence, p.revision)
	} else if err == nil || hasHadNoEffect(err) {
		p.client.LiftFence(fence, 0)
	}
	return isDone, err
}

func hasHadNoEffect(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && slices.Contains([]Outcome{Refused, Denied, Invalid}, problem.Outcome)
}

func deletesRange(op *pb.RequestOp) bool { return len(op.GetRequestDeleteRange().GetRangeEnd()) > 0 }

// deletedSpans returns the ranges that a branch deletes, but for any in which no key can lie.
func deletedSpans(branch []*pb.RequestOp) (spans []reference.Span) {
	for _, op := range branch {
		q := op.GetRequestDeleteRange()
		if span := spanOf(q.GetKey(), q.GetRangeEnd()); deletesRange(op) && span.From < span.To {
			spans = append(spans, span)
		}
	}
	return spans
}

// draft makes the branch's transaction out of one that has only its comparisons.
func (p *plan) draft(ctx context.Context, judged client.Txn) (err error) {
	p.txn, p.leased, p.starts, p.past = judged, map[lease.ID][][]byte{}, []int{0}, map[int]*pb.RangeResponse{}
	for i, op := range p.branch {
		switch {
		case op.GetRequestRange() != nil:
			err = p.addGet(i, op.GetRequestRange())
		case op.GetRequestPut() != nil:
			err = p.addPut(ctx, op.GetRequestPut())
		default:
			err = p.addDelete(op.GetRequestDeleteRange())
		}
		if p.starts = append(p.starts, len(p.txn.Then)); err != nil {
			return err
		}
	}
	for id, keys := range p.leased {
		if err := p.leases.Attach(ctx, callersWriter{&p.call}, &p.txn, id, keys, sharer{p.rpc}); err != nil {
			return err
		}
	}
	return nil
}

// isEmpty reports whether there is nothing to commit. The Txn then happens at its listings' revision.
func (p *plan) isEmpty() bool { return len(p.txn.If)+len(p.txn.Then) == 0 }

// commit reports whether the transaction's comparisons have held.
func (p *plan) commit(txn client.Txn) (isDone bool, err error) {
	if p.isEmpty() {
		return true, nil
	}
	result, err := callersWriter{&p.call}.Commit(txn)
	if err != nil || result.Branch != client.Then {
		return false, err
	}
	p.describe(drafted{result, &txn}, false)
	p.revision, p.effects, p.hasWritten = result.Revision, result.Effects, txn.Writes()
	return true, nil
}

// rely reads some keys, and makes the commit depend on them.
func (p *plan) rely(ctx context.Context, keys ...[]byte) ([]*client.Result, error) {
	found, err := p.leases.GetAll(ctx, keys)
	for i := 0; err == nil && i < len(keys); i++ {
		p.txn.If = append(p.txn.If, lease.Unchanged(keys[i], found[i].Revision))
	}
	return found, err
}

func (p *plan) judge(ctx context.Context, q *pb.TxnRequest) (allHold bool, err error) {
	found, err := p.readCompared(ctx, q)
	if err != nil {
		return false, err
	}
	for i, c := range q.Compare {
		e := found[i]
		if !holds(c, e) {
			p.txn.If = []client.Compare{p.guardFor(c, e)}
			return false, nil
		}
		p.txn.If = append(p.txn.If, p.guardFor(c, e))
	}
	return true, nil
}

// readCompared reads the key of each comparison. After a recovery a version may be that of a lost write, and only the client knows when it is safe to compare.
// So the keys are then read by a transaction that has the caller's own comparisons, and is refused just as the whole would be.
func (p *plan) readCompared(ctx context.Context, q *pb.TxnRequest) (found []client.Effect, err error) {
	var keys [][]byte
	look := client.Txn{If: outlineOf(q).If}
	for _, c := range q.Compare {
		keys, look.Then = append(keys, c.Key), append(look.Then, client.Action{Kind: client.Get, Key: c.Key})
	}
	results, err := p.leases.GetAll(ctx, keys) // first, as it may bring news of a recovery
	if err != nil {
		return nil, err
	}
	union := p.client.Charter()
	mayBeLost := func(c client.Compare) bool {
		return c.CountsVersions() && union.NewestRecovery(union.ShardOf(c.Key)) != nil
	}
	if !slices.ContainsFunc(look.If, mayBeLost) {
		for _, r := range results {
			found = append(found, effectOf(r))
		}
		return found, nil
	}
	look.Else = look.Then
	seen, err := p.client.Txn(ctx, look)
	if err != nil {
		return nil, err
	}
	return seen.Effects, nil
}

// keepsOutcome returns a comparison that holds of a key as it was found, and under which one of the caller's comes out the same.
// It asks for no more than it must, or a busy key would undo every attempt.
func keepsOutcome(q *pb.Compare, found client.Effect) client.Compare {
	switch c, _ := parseCompare(q); {
	case q.Target == pb.Compare_VALUE, q.Target == pb.Compare_LEASE:
	case q.Target == pb.Compare_CREATE, c.Number <= 0: // only a delete can change that
		return client.Compare{Key: c.Key, Target: client.CreateRevision, Number: int64(found.Created)}
	case c.Holds(&found):
		return c
	case c.Relation == client.Equal:
		c.Relation = client.NotEqual
		return c
	case c.Relation == client.NotEqual:
		c.Relation = client.Equal
		return c
	case c.Relation == client.Less:
		c.Relation, c.Number = client.Greater, c.Number-1
		return c
	case c.Relation == client.Greater && c.Number < math.MaxInt64:
		c.Relation, c.Number = client.Less, c.Number+1
		return c
	}
	return lease.Unchanged(q.Key, found.Revision)
}

// guardFor is [keepsOutcome], except that a transaction behind a fence can compare no version.
func (p *plan) guardFor(q *pb.Compare, found client.Effect) client.Compare {
	guard := keepsOutcome(q, found)
	if p.mayFence && guard.Target == client.Version {
		return lease.Unchanged(q.Key, found.Revision)
	}
	return guard
}

func holds(q *pb.Compare, e client.Effect) bool {
	c, _ := parseCompare(q)
	if q.Target != pb.Compare_LEASE {
		return c.Holds(&e)
	}
	order := cmp.Compare(e.Lease, c.Number)
	return [...]bool{client.Equal: order == 0, client.NotEqual: order != 0, client.Less: order < 0, client.Greater: order > 0}[c.Relation]
}

func (p *plan) add(a client.Action, showsPrevious bool) {
	if showsPrevious {
		p.txn.Then = append(p.txn.Then, client.Action{Kind: client.Get, Key: a.Key})
	}
	p.txn.Then = append(p.txn.Then, a)
}

func (p *plan) addGet(number int, q *pb.RangeRequest) error {
	switch span := spanOf(q.Key, q.RangeEnd); {
	case !isListed(q):
		p.add(client.Action{Kind: client.Get, Key: q.Key}, false)
	case span.From < span.To && !(reference.Spans{span}).AreReadable(p.charter(), p.self.ID):
		return client.ErrDenied
	case q.Revision > 0:
		got, problem := p.gather(q)
		if p.past[number] = got; problem != nil {
			return problem
		}
	}
	return nil
}

func (p *plan) addPut(ctx context.Context, q *pb.PutRequest) error {
	value, id := q.Value, q.Lease
	if q.IgnoreValue || q.IgnoreLease {
		found, err := p.rely(ctx, q.Key)
		if err != nil {
			return err
		}
		old := effectOf(found[0])
		switch {
		case !old.Found:
			if id != 0 && !p.isTxn { // outside a Txn, etcd looks for a put's lease before its key
				p.leased[id] = nil
			}
			return cmp.Or(p.checkLeases(ctx), rpctypes.ErrGRPCKeyNotFound)
		case q.IgnoreLease && old.Lease != 0 && !p.leases.HasOwn(found[0]):
			return Denied.Because("denied: the key's lease is another firm's")
		case q.IgnoreLease:
			id = old.Lease
		}
		if q.IgnoreValue {
			value = old.Value
		}
	}
	if id != 0 {
		p.leased[id] = append(p.leased[id], q.Key)
	}
	p.add(session.Leased(client.Action{Kind: client.Put, Key: q.Key, Value: value}, id), q.PrevKv)
	return nil
}

// checkLeases looks for the leases of the puts so far, since etcd reports the first put that is wrong.
func (p *plan) checkLeases(ctx context.Context) error {
	for id := range p.leased {
		if _, _, err := p.leases.Find(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

func (p *plan) addDelete(q *pb.DeleteRangeRequest) error {
	if len(q.RangeEnd) == 0 {
		p.add(client.Action{Kind: client.Delete, Key: q.Key}, q.PrevKv)
		return nil
	}
	listed, problem := p.gather(&pb.RangeRequest{Key: q.Key, RangeEnd: q.RangeEnd, Revision: int64(p.revision), KeysOnly: true, Limit: client.MaxTxnKeys + 1})
	switch {
	case problem != nil:
		return problem
	case len(listed.Kvs) > client.MaxTxnKeys:
		return errManyKeys
	}
	p.revision = uint64(listed.Header.Revision)
	for _, kv := range listed.Kvs {
		p.add(client.Action{Kind: client.Delete, Key: kv.Key}, q.PrevKv)
	}
	return nil
}

// respond answers the requests of a branch that has been committed.
func (p *plan) respond(ctx context.Context) (*pb.TxnResponse, error) {
	response := &pb.TxnResponse{Succeeded: p.succeeded, Responses: make([]*pb.ResponseOp, len(p.branch))}
	for i, op := range p.branch {
		effects := p.effects[p.starts[i]:p.starts[i+1]]
		switch {
		case deletesRange(op):
			deleted := &pb.DeleteRangeResponse{Header: p.header(p.revision)}
			countDeleted(deleted, p.txn.Then[p.starts[i]:p.starts[i+1]], effects)
			response.Responses[i] = &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: deleted}}
		case isListed(op.GetRequestRange()):
			got, err := p.listAtCommit(ctx, i)
			if err != nil {
				return nil, err
			}
			response.Responses[i] = &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: got}}
		case showsPrevious(op):
			response.Responses[i] = p.responseOp(op, p.revision, effects[0], effects[1])
		default:
			response.Responses[i] = p.responseOp(op, p.revision, client.Effect{}, effects[0])
		}
	}
	var newestPast uint64 // for a Txn that only reads the past
	for _, got := range p.past {
		newestPast = max(newestPast, uint64(got.Header.Revision))
	}
	response.Header = p.header(cmp.Or(p.revision, newestPast))
	return response, nil
}

// listAtCommit reads a range as a request of the branch would have found it. No other write has the commit's revision.
func (p *plan) listAtCommit(ctx context.Context, number int) (*pb.RangeResponse, error) {
	if got := p.past[number]; got != nil {
		return got, nil
	}
	q := proto.CloneOf(p.branch[number].GetRequestRange())
	if q.Revision = int64(p.revision); p.txn.Writes() && writesIn(p.branch[number+1:], spanOf(q.Key, q.RangeEnd)) {
		q.Revision--
	}
	var got *pb.RangeResponse
	var problem *Problem
	_ = lease.Retry(context.WithoutCancel(ctx), func() (isDone bool, _ error) { // the last refusal says why waiting was in vain
		got, problem = p.gatherIn(p.room, q)
		return problem == nil || problem.Outcome != Refused || !p.mayWaitToList(), nil
	})
	if problem != nil {
		return nil, problem
	}
	p.revision = cmp.Or(p.revision, uint64(got.Header.Revision))
	got.Header = p.header(p.revision)
	return got, nil
}

// mayWaitToList reports whether a Txn waits out the refusal of a listing. One that has written does so for as long as its caller waits,
// who would otherwise hear of a failure while it holds a lock. Beyond the call's own time, that takes a gateway which is not cut off.
func (p *plan) mayWaitToList() bool {
	const answerWithin = 500 * time.Millisecond
	callerWaits := p.Deadline.IsZero() || time.Until(p.Deadline) > answerWithin
	return p.hasWritten && !p.Gone() && (time.Now().Before(p.deadline) || callerWaits && p.client.Isolation() == client.InTouch)
}

func countDeleted(response *pb.DeleteRangeResponse, actions []client.Action, effects []client.Effect) {
	for i, a := range actions {
		switch {
		case !effects[i].Found:
		case a.Kind == client.Get:
			response.PrevKvs = append(response.PrevKvs, shownBy(a.Key, effects[i]))
		default:
			response.Deleted++
		}
	}
}
