package gateway_test

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A row is one outcome of one route. One that is to be refused goes to a gateway whose union does not run.
// The key "k" holds 1, "none" is absent, the servers hear no write of "lost", and the gateway has no right to "h/secret/".
type row struct {
	outcome       gateway.Outcome
	op            string // under which it is counted, if it is an operation on keys
	code          int
	request, body string // over HTTP, if it can be had there
	rpcCode       codes.Code
	rpc           proto.Message // over etcd's API, likewise
}

func keyRows() []row {
	get := func(key string, revision int64) proto.Message {
		return &pb.RangeRequest{Key: []byte(key), Revision: revision}
	}
	put := func(key string) proto.Message { return &pb.PutRequest{Key: []byte(key), Value: []byte("1")} }
	del := func(key string) proto.Message { return &pb.DeleteRangeRequest{Key: []byte(key)} }
	return []row{
		{gateway.OK, "put", 200, "PUT /v1/kv/k", "1", codes.OK, put("k")},
		{gateway.Conflict, "put", 412, "PUT /v1/kv/k", "1", codes.OK, txnOf(5, "k")},
		{gateway.Invalid, "put", 400, "PUT /v1/kv/", "1", codes.InvalidArgument, put("")},
		{gateway.Denied, "put", 403, "PUT /v1/kv/h/secret/", "1", codes.PermissionDenied, put("h/secret/")},
		{gateway.Refused, "put", 503, "PUT /v1/kv/k", "1", codes.Unavailable, put("k")},
		{gateway.Unknown, "put", 504, "PUT /v1/kv/lost", "1", codes.Unknown, put("lost")},

		{gateway.OK, "get", 200, "GET /v1/kv/k", "", codes.OK, get("k", 0)},
		{gateway.Absent, "get", 404, "GET /v1/kv/none", "", codes.OK, get("none", 0)},
		{gateway.Invalid, "get", 400, "GET /v1/kv/", "", codes.InvalidArgument, get("", 0)},
		{gateway.Denied, "get", 403, "GET /v1/kv/h/secret/", "", codes.PermissionDenied, get("h/secret/", 0)},
		{gateway.Refused, "get", 503, "GET /v1/kv/k", "", codes.Unavailable, get("k", 0)},
		{gateway.Compacted, "range", 410, "GET /v1/kv/k?revision=5", "", codes.OutOfRange, get("k", 5)},
		{gateway.Invalid, "range", 400, fmt.Sprint("GET /v1/kv/k?revision=", 1<<60), "", codes.OutOfRange, get("k", 1<<60)},

		{gateway.OK, "delete", 200, "DELETE /v1/kv/spare", "", codes.OK, del("spare")},
		{gateway.Absent, "delete", 404, "DELETE /v1/kv/none", "", codes.OK, del("none")},
		{gateway.Conflict, "delete", 412, "DELETE /v1/kv/k", "", 0, nil},
		{gateway.Invalid, "delete", 400, "DELETE /v1/kv/", "", codes.InvalidArgument, del("")},
		{gateway.Denied, "delete", 403, "DELETE /v1/kv/h/secret/", "", codes.PermissionDenied, del("h/secret/")},
		{gateway.Refused, "delete", 503, "DELETE /v1/kv/k", "", codes.Unavailable, del("k")},
		{gateway.Unknown, "delete", 504, "DELETE /v1/kv/lost", "", codes.Unknown, del("lost")},
	}
}

// txnOf returns a Txn that puts some keys, if the first is at a revision. For 0 it has no condition.
func txnOf(revision int64, keys ...string) proto.Message {
	q := new(pb.TxnRequest)
	if revision != 0 {
		q.Compare = []*pb.Compare{{Key: []byte(keys[0]), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}}
	}
	for _, key := range keys {
		q.Success = append(q.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte("1")}}})
	}
	return q
}

func manyKeyRows() []row {
	const txn, load, page = "POST " + gateway.TxnPath, "POST " + gateway.LoadPath, "POST /v1/shards/0/page"
	const keys = "POST /v1/shards/0/keys"
	puts := func(key string) string { return fmt.Sprintf(`{"then": [{"put": %q, "value": "1"}]}`, key) }
	list := func(prefix string, revision int64) proto.Message {
		return &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(prefix + "z"), Revision: revision}
	}
	batch := func(key string) string {
		return string(wire.AppendList(nil, []gateway.Item{{Key: []byte(key), Value: []byte("1")}}, (*gateway.Item).Append))
	}
	query := string(wire.AppendBytes((&reference.Query{Spans: reference.Spans{reference.Prefix([]byte("k"))}, Through: 5}).Append(nil), nil))
	return []row{
		{gateway.OK, "txn", 200, txn, puts("k"), codes.OK, txnOf(0, "k", "l")},
		{gateway.Conflict, "txn", 200, txn, `{"if": [{"key": "k", "mod_revision": "5"}], "then": [{"get": "k"}]}`, codes.OK, txnOf(5, "k", "l")},
		{gateway.Short, "txn", 409, txn, `{"then": [{"add": "k", "by": "-2", "floor": "0"}]}`, 0, nil},
		{gateway.Invalid, "txn", 400, txn, puts(strings.Repeat("k", 2000)), codes.InvalidArgument, txnOf(0, "", "l")},
		{gateway.Denied, "txn", 403, txn, puts("h/secret/"), codes.PermissionDenied, txnOf(0, "h/secret/", "l")},
		{gateway.Refused, "txn", 503, txn, puts("k"), codes.Unavailable, txnOf(0, "k", "l")},
		{gateway.Unknown, "txn", 504, txn, puts("lost"), codes.Unknown, txnOf(0, "lost", "l")},

		{gateway.OK, "range", 200, "GET /v1/range?prefix=k", "", codes.OK, list("k", 0)},
		{gateway.Denied, "range", 403, "GET /v1/range?prefix=h/", "", codes.PermissionDenied, list("h/", 0)},
		{gateway.Refused, "range", 503, "GET /v1/range?prefix=k", "", codes.Unavailable, list("k", 0)},
		{gateway.Compacted, "range", 410, "GET /v1/range?prefix=k&revision=5", "", codes.OutOfRange, list("k", 5)},

		{gateway.Invalid, "", 400, "POST " + gateway.TransfersPath, "?", 0, nil},
		{gateway.OK, "", 200, "POST " + gateway.ConsentPath, puts("k"), 0, nil},
		{gateway.Invalid, "", 400, "POST " + gateway.ConsentPath, "?", 0, nil},

		{gateway.OK, "", 200, "POST " + gateway.EmptyingPath, "", 0, nil},
		{gateway.Invalid, "", 400, "POST " + gateway.EmptyingPath + "?limit=1", "", 0, nil},

		{gateway.OK, "", 200, load, batch("imported"), 0, nil},
		{gateway.Invalid, "", 400, load, "?", 0, nil},
		{gateway.Denied, "", 403, load, batch("h/secret/"), 0, nil},
		{gateway.Unknown, "", 504, load, batch("lost"), 0, nil},
		{gateway.Invalid, "", 400, page, "?", 0, nil},
		{gateway.Refused, "", 503, page, query, 0, nil},
		{gateway.Compacted, "", 410, page, query, 0, nil},
		{gateway.Invalid, "", 400, keys, "?", 0, nil},
		{gateway.Invalid, "", 400, keys + "?limit=0", query, 0, nil},
		{gateway.Refused, "", 503, keys, query, 0, nil},
		{gateway.Compacted, "", 410, keys, query, 0, nil},
	}
}

func otherRows() []row {
	rows := []row{
		{outcome: gateway.OK, rpc: new(pb.MemberListRequest)}, {outcome: gateway.OK, rpc: new(pb.StatusRequest)},
		{outcome: gateway.OK, rpc: new(pb.AlarmRequest)}, {outcome: gateway.OK, rpc: new(health.HealthCheckRequest)},
		{outcome: gateway.OK, rpc: &pb.LeaseGrantRequest{ID: 1, TTL: anHour}}, {outcome: gateway.OK, rpc: &pb.LeaseTimeToLiveRequest{ID: 1}},
		{outcome: gateway.OK, rpc: new(pb.LeaseLeasesRequest)}, {outcome: gateway.OK, rpc: &pb.LeaseRevokeRequest{ID: 1}},
		{outcome: gateway.Refused, rpcCode: codes.Unavailable, rpc: new(pb.LeaseGrantRequest)},
		{outcome: gateway.Refused, rpcCode: codes.Unavailable, rpc: &pb.LeaseRevokeRequest{ID: 1}},
	}
	add := func(outcome gateway.Outcome, code int, requests ...string) {
		for _, request := range requests {
			rows = append(rows, row{outcome: outcome, code: code, request: request})
		}
	}
	add(gateway.OK, 200, "GET /", "GET /console/main.js", "GET /metrics", "GET /healthz", "GET /v1/openapi.yaml", "GET /v1/status", "GET /v1/shards",
		"GET /v1/charter", "GET /v1/history", "GET /v1/history/k", "GET /v1/evidence", "GET /v1/cleared", "GET /v1/watch?prefix=k", "POST /v1/snapshot")
	add(gateway.Absent, 404, "GET /v1/evidence/none", "GET /v1/evidence/none/answer", "GET /v1/evidence/none/verdict")
	add(gateway.Invalid, 400, "GET /v1/range?limit=0", "GET /v1/watch?after=x", "POST /v1/snapshot?x=1", "GET /v1/history/", "POST /v1/charter")
	add(gateway.Invalid, 400, "GET /v1/receipts/k", "GET "+gateway.MissingPath) // as it keeps none
	add(gateway.Denied, 403, "GET /v1/watch?prefix=h/", "GET /v1/history/h/secret/")
	add(gateway.Refused, 503, "GET /healthz", "GET /v1/watch?prefix=k", "POST /v1/snapshot", "GET /v1/history/k")
	add(gateway.Compacted, 410, "GET /v1/watch?prefix=k&after=5")
	return rows
}

func everyRow() []row { return slices.Concat(keyRows(), manyKeyRows(), otherRows()) }

var methodOf = map[string]string{
	"RangeRequest": pb.KV_Range_FullMethodName, "PutRequest": pb.KV_Put_FullMethodName,
	"DeleteRangeRequest": pb.KV_DeleteRange_FullMethodName, "TxnRequest": pb.KV_Txn_FullMethodName,
	"MemberListRequest": pb.Cluster_MemberList_FullMethodName, "StatusRequest": pb.Maintenance_Status_FullMethodName,
	"AlarmRequest": pb.Maintenance_Alarm_FullMethodName, "HealthCheckRequest": health.Health_Check_FullMethodName,
	"LeaseGrantRequest": pb.Lease_LeaseGrant_FullMethodName, "LeaseRevokeRequest": pb.Lease_LeaseRevoke_FullMethodName,
	"LeaseTimeToLiveRequest": pb.Lease_LeaseTimeToLive_FullMethodName, "LeaseLeasesRequest": pb.Lease_LeaseLeases_FullMethodName,
}

func TestTheTableHasEveryRouteAndOutcome(t *testing.T) {
	t.Parallel()
	d, rows := lonely(t), everyRow()
	for path, item := range described().Paths.Map() { // which another test holds to the router
		for method := range item.Operations() {
			route := regexp.MustCompile("^" + method + " " + regexp.MustCompile(`{\w+}`).ReplaceAllString(path, "[^/]+") + `(\?|$)`)
			if !slices.ContainsFunc(rows, func(r row) bool { return route.MatchString(r.request) }) {
				t.Errorf("no row has %s %s", method, path)
			}
		}
	}
	for outcome := range front.Outcomes() {
		if !slices.ContainsFunc(rows, func(r row) bool { return r.outcome == outcome && r.op != "" }) {
			t.Errorf("no row counts the outcome %s", outcome)
		}
	}
	if listed := slices.Sorted(maps.Values(methodOf)); !slices.Equal(listed, d.Methods()) {
		t.Errorf("the rows have %q, and the gateway serves %q", listed, d.Methods())
	}
}

// A way is how a caller reaches one gateway.
type way struct {
	web  string
	conn *grpc.ClientConn // if it uses etcd's API
}

// take returns what is wrong with a row's answer, or "".
func (w way) take(t *testing.T, r row) string {
	if w.conn != nil {
		var trailer metadata.MD
		err := w.conn.Invoke(t.Context(), methodOf[string(proto.MessageName(r.rpc).Name())], r.rpc, new(emptypb.Empty), grpc.Trailer(&trailer))
		if status.Code(err) != r.rpcCode || slices.Contains(trailer.Get("ledgerwatch-outcome"), "refused") != (r.outcome == gateway.Refused) {
			return fmt.Sprint(err, trailer)
		}
		return ""
	}
	var condition []string
	if r.code == 412 {
		condition = []string{"If-Match", `"5"`}
	}
	method, path, _ := strings.Cut(r.request, " ")
	got := fetch(w.web, method, path, r.body, condition...)
	if got.code != r.code || r.code != 200 && got.problem().Outcome != r.outcome || (got.header.Get("Retry-After") != "") != (r.outcome == gateway.Refused) {
		return fmt.Sprintf("%d %.200s", got.code, got.body)
	}
	return ""
}

func (w way) count(r row) string {
	name := map[bool]string{true: "http", false: "etcd"}[w.conn == nil]
	return regexp.MustCompile(fmt.Sprintf(`{door=%q,op=%q,outcome=%q} \d+`, name, r.op, r.outcome)).FindString(fetch(w.web, "GET", "/metrics", "").body)
}

func (w way) checkGuards(t *testing.T, r row) {
	method, path, _ := strings.Cut(r.request, " ")
	guards := [][]string{{"Host", "other.example"}, {"Sec-Fetch-Site", "cross-site"}, {"Origin", "http://other.example"}}
	if method == "GET" { // whose answer a browser keeps from the page
		guards = guards[:1]
	}
	for _, header := range guards {
		if got := fetch(w.web, method, path, r.body, header...); got.code != 403 {
			t.Errorf("%s with %q got %d", r.request, header, got.code)
		}
	}
}

func writesLost(_ string, f frame.Frame) bool {
	asks, ok := f.(*frame.Requests)
	return ok && slices.ContainsFunc(asks.Calls, func(c frame.Call) bool {
		if step := c.Request.Step; step != nil && step.Txn != nil {
			return slices.ContainsFunc(step.Txn.Actions, func(a reference.Action) bool { return string(a.Key) == "lost" })
		}
		return !c.Request.IsRead() && string(c.Request.Key) == "lost"
	})
}

func takeEveryRow(t *testing.T, reach func(gateway.Config) way) {
	u, plain := serving(t, 1, secrets)
	door{t, plain}.put("k", "0")
	door{t, plain}.put("k", "1")
	door{t, plain}.put("spare", "1")
	u.Amend(charter.Change{Kind: charter.SetTerm, Name: "history-window", Term: "1s"}, charter.Change{Kind: charter.SetTerm, Name: "retention", Term: "1s"})
	u.Lose(writesLost)
	hasty, alone := u.config(t, "c5"), silentUnion(t).config(t, "c1")
	hasty.Timeout, alone.Timeout = 400*time.Millisecond, 100*time.Millisecond
	usual, unusual := reach(u.config(t, "c2")), map[gateway.Outcome]way{gateway.Unknown: reach(hasty), gateway.Refused: reach(alone)}
	for _, r := range everyRow() {
		w := cmp.Or(unusual[r.outcome], usual)
		if w.conn == nil && r.request == "" || w.conn != nil && r.rpc == nil {
			continue
		}
		var before string
		if r.op != "" {
			before = w.count(r)
		}
		// It takes a while for a revision to expire, and on a crowded machine a hasty gateway may refuse what it was to leave in doubt.
		fault := w.take(t, r)
		for end := time.Now().Add(patience); fault != "" && time.Now().Before(end) && !t.Failed(); fault = w.take(t, r) {
			time.Sleep(50 * time.Millisecond)
		}
		if fault != "" {
			t.Errorf("%s was to be %s, and got %s", r.request, r.outcome, fault)
		} else if r.op != "" && w.count(r) == before {
			t.Errorf("%s is not counted as %s", r.request, r.outcome)
		}
		if w.conn == nil {
			w.checkGuards(t, r)
		}
	}
}

func TestEveryRouteAndOutcomeOverHTTP(t *testing.T) {
	t.Parallel()
	takeEveryRow(t, func(cfg gateway.Config) way { return way{web: open(t, cfg).HTTPAddress()} })
}

func TestEveryRouteAndOutcomeOverEtcdsAPI(t *testing.T) {
	t.Parallel()
	takeEveryRow(t, func(cfg gateway.Config) way {
		g := open(t, cfg)
		return way{g.HTTPAddress(), dialAs(t, g, "")}
	})
}

func TestToolsEveryRouteAndOutcomeBehindNginx(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "nginx")
	takeEveryRow(t, func(cfg gateway.Config) way {
		_, address := behindNginx(t, cfg, open)
		return way{web: address}
	})
}
