package gateway

import (
	"cmp"
	"net/http"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/gateway/rights"
	"quayside.example/ledgerwatch/internal/gateway/share"
	"quayside.example/ledgerwatch/reference"
)

// The policy judges each request as its caller sent it, and not the operations that the gateway makes of it. What is not named here is denied.

// powerFor has what each route of [Gateway.routes] needs. One that names keys needs the rights to those besides, which it asks for once it has read them.
var powerFor = map[string]rights.Power{
	"GET /{$}": rights.Status, "GET /console/{file}": rights.Status, "GET /metrics": rights.Status,
	"GET /v1/status": rights.Status, "GET /v1/shards": rights.Status, "GET /v1/history": rights.Status,

	"GET " + MissingPath: rights.Audit, "GET /v1/evidence": rights.Audit, "GET /v1/cleared": rights.Audit,
	"GET /v1/evidence/{id}": rights.Audit, "GET /v1/evidence/{id}/answer": rights.Audit, "GET /v1/evidence/{id}/verdict": rights.Audit,

	"POST /v1/charter": rights.Amend,

	"GET /healthz": rights.Connect, "GET /v1/openapi.yaml": rights.Connect, "GET /v1/charter": rights.Connect, "POST " + SnapshotPath: rights.Connect,
	"GET " + RangePath: rights.Connect, "GET " + WatchPath: rights.Connect, "POST /v1/shards/{shard}/page": rights.Connect,
	"POST /v1/shards/{shard}/keys": rights.Connect, "POST " + EmptyingPath: rights.Connect,
	"POST " + LoadPath: rights.Connect, "POST " + TxnPath: rights.Connect, "POST " + ConsentPath: rights.Connect, "POST " + TransfersPath: rights.Connect,
}

// noPower is one that no policy can give.
const noPower rights.Power = "to call that"

// permit has the policy judge what a caller asks, and logs a denial.
func (g *Gateway) permit(from *share.Conn, judge func(*rights.Caller) error) *Problem {
	if g.cfg.Policy == nil {
		return nil
	}
	err := judge(g.cfg.Policy.Of(from.Name()))
	if err == nil {
		return nil
	}
	problem := Denied.Because("%v", err)
	g.logDenial(from, problem)
	return problem
}

func (g *Gateway) permitUse(w http.ResponseWriter, power rights.Power) *Problem {
	return g.permit(front.Account(w), func(c *rights.Caller) error { return c.Use(power) })
}

func (g *Gateway) permitRead(from *share.Conn, spans ...reference.Span) *Problem {
	return g.permit(from, func(c *rights.Caller) error { return c.Read(spans...) })
}

func (g *Gateway) permitTxn(w http.ResponseWriter, txn *client.Txn) *Problem {
	return g.permit(front.Account(w), func(c *rights.Caller) error { return g.judgeTxn(c, txn) })
}

func (g *Gateway) judgeTxn(c *rights.Caller, txn *client.Txn) error {
	return cmp.Or(c.Transact(txn), c.Issue(txn.Issues(g.client.Charter())))
}

// permitLoad asks for the right to read too, since an import hears which records differ.
func (g *Gateway) permitLoad(w http.ResponseWriter, items []Item, bookmark []byte) *Problem {
	return g.permit(front.Account(w), func(c *rights.Caller) (err error) {
		for i := range items {
			err = cmp.Or(err, c.Write(reference.Only(items[i].Key)), c.Read(reference.Only(items[i].Key)))
		}
		if len(bookmark) > 0 {
			err = cmp.Or(err, c.Write(reference.Only(bookmark)), c.Read(reference.Only(bookmark)))
		}
		return err
	})
}

// guarded serves a route only to callers with its power.
func (g *Gateway) guarded(pattern string, serve route) route {
	power, isListed := powerFor[pattern]
	if !isListed {
		power = noPower
	}
	return func(w http.ResponseWriter, r *http.Request) *Problem {
		if problem := g.permitUse(w, power); problem != nil {
			return problem
		}
		return serve(w, r)
	}
}

// permitKeyed judges a path that ends in a key, as far as it can before the request is read. A kept receipt shows all of its transaction's keys.
func (g *Gateway) permitKeyed(w http.ResponseWriter, path string, key []byte) *Problem {
	switch path {
	case KeyPath:
		return g.permitUse(w, rights.Connect)
	case HistoryPath:
		return g.permitRead(front.Account(w), reference.Only(key))
	}
	return g.permitUse(w, rights.Audit)
}

func (r *rpc) permitRPC(q proto.Message) *Problem {
	return r.permit(r.Account(), func(c *rights.Caller) error { return judgeRPC(c, q) })
}

// judgeRPC judges a request of etcd's API.
func judgeRPC(c *rights.Caller, request proto.Message) error {
	switch q := request.(type) {
	case *pb.RangeRequest:
		return c.Read(spanOf(q.Key, q.RangeEnd))
	case *pb.PutRequest:
		return cmp.Or(judgeWrite(c, reference.Only(q.Key), q.PrevKv || q.IgnoreValue || q.IgnoreLease), judgeLeased(c, q))
	case *pb.LeaseGrantRequest, *pb.LeaseRevokeRequest, *pb.LeaseKeepAliveRequest, *pb.LeaseTimeToLiveRequest, *pb.LeaseLeasesRequest:
		return c.Use(rights.Leases) // a lease's keys are judged once they are known
	case *pb.DeleteRangeRequest:
		return judgeWrite(c, spanOf(q.Key, q.RangeEnd), q.PrevKv || len(q.RangeEnd) > 0)
	case *pb.TxnRequest:
		return judgeEtcdTxn(c, q)
	case *pb.StatusRequest, *pb.AlarmRequest:
		return c.Use(rights.Status)
	case *pb.MemberListRequest, *health.HealthCheckRequest:
		return c.Use(rights.Connect)
	}
	return c.Use(noPower)
}

func judgeLeased(c *rights.Caller, q *pb.PutRequest) error {
	if q.Lease != 0 {
		return c.Use(rights.Leases)
	}
	return nil
}

// judgeWrite judges a write, which the gateway may have to make out of what it reads there first.
// Even if it shows none of that, its counts and its limits would tell the keys' names and the values' lengths.
func judgeWrite(c *rights.Caller, span reference.Span, readsFirst bool) error {
	if readsFirst {
		return cmp.Or(c.Write(span), c.Read(span))
	}
	return c.Write(span)
}

// judgeEtcdTxn leaves to [rights.Caller.Transact] only what depends on the rest of the transaction: comparisons of one key, and plain puts.
func judgeEtcdTxn(c *rights.Caller, q *pb.TxnRequest) (err error) {
	var txn client.Txn
	for _, compare := range q.Compare {
		if parsed, unknown := parseCompare(compare); unknown == nil && compare.Target != pb.Compare_LEASE {
			txn.If = append(txn.If, parsed)
		} else {
			err = cmp.Or(err, c.Read(spanOf(compare.Key, compare.RangeEnd)))
		}
	}
	for _, op := range q.Success {
		if put := op.GetRequestPut(); put != nil && !put.PrevKv && !putNeedsSteps(put) {
			txn.Then = append(txn.Then, client.Action{Kind: client.Put, Key: put.Key})
		} else {
			err = cmp.Or(err, judgeRPC(c, requestIn(op)))
		}
	}
	for _, op := range q.Failure {
		err = cmp.Or(err, judgeRPC(c, requestIn(op)))
	}
	return cmp.Or(err, c.Transact(&txn))
}

func requestIn(op *pb.RequestOp) proto.Message {
	switch q := op.GetRequest().(type) {
	case *pb.RequestOp_RequestRange:
		return q.RequestRange
	case *pb.RequestOp_RequestPut:
		return q.RequestPut
	case *pb.RequestOp_RequestDeleteRange:
		return q.RequestDeleteRange
	case *pb.RequestOp_RequestTxn:
		return q.RequestTxn
	}
	return nil
}
