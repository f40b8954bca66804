package gateway_test

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/internal/knownbug"
)

func TestPythonsOtherWatchesOutlastOneThatIsDenied(t *testing.T) {
	knownbug.Open(t, "H2096", "has ended them all")
	u, _ := serving(t, 1, secrets)
	s := watchAs(t, open(t, u.config(t, "c2")), "grpc-python/1.51")
	must(s.create(&pb.WatchCreateRequest{Key: []byte("pay")}))
	if _, err := s.create(&pb.WatchCreateRequest{Key: []byte("h/"), RangeEnd: []byte("h0")}); err != nil {
		t.Errorf("one watch has ended them all: %v", err)
	}
}

func TestNodesGetTakesNoLock(t *testing.T) {
	knownbug.Open(t, "H2102", "ran as a transaction")
	_, g := serving(t, 1)
	must(pb.NewKVClient(dialAs(t, g, "grpc-node-js/1.12")).Range(t.Context(), &pb.RangeRequest{Key: []byte("k")}))
	if metrics := (door{t, g}).want(200, "GET", "/metrics", "").body; !strings.Contains(metrics, `{door="etcd",op="txn",outcome="ok"} 0`) {
		t.Error("the get ran as a transaction, which takes turns with adds")
	}
}

func TestATxnIsNotFailedByTheBranchThatItLeaves(t *testing.T) {
	knownbug.Open(t, "H2104", "future revision")
	_, g := serving(t, 1)
	future := int64(door{t, g}.put("k", "1")) + int64(time.Hour)
	if _, err := dial(t, g, nil).Txn(t.Context()).Then(etcd.OpPut("k", "2")).Else(etcd.OpGet("k", etcd.WithRev(future))).Commit(); err != nil {
		t.Error(err)
	}
}
