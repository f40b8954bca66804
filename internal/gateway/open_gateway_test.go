package gateway_test

import (
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/labtest"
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

func TestToolsNginxPassesOnEveryKey(t *testing.T) {
	knownbug.Open(t, "A2224", "nginx refuses the key")
	labtest.Tool(t, "nginx")
	own := certificate(t)
	address := nginx(t, "192.0.2.11:8080", labtest.Address(t), "192.0.2.12:8080", labtest.Address(t),
		"/etc/ledgerwatch/caller.crt", own, "/etc/ledgerwatch/caller.key", own, "/etc/ledgerwatch/ca.crt", own)
	eventually(t, "nginx listens", func() bool {
		got, err := new(http.Transport).RoundTrip(must(http.NewRequest("GET", "http://"+address+"/v1/kv/a%00b", nil)))
		if err != nil {
			return false
		}
		if got.Body.Close(); got.StatusCode == http.StatusBadRequest {
			t.Error("nginx refuses the key itself")
		}
		return true
	})
}
