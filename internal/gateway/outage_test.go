package gateway_test

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
)

func TestAWriteThatReachedNobodyIsRefused(t *testing.T) {
	t.Parallel()
	cfg := newUnion(t, 1).config(t, "c1")
	cfg.Timeout = 300 * time.Millisecond
	d := door{t, open(t, cfg)}
	for _, method := range []string{"GET", "PUT", "DELETE"} {
		if got := d.want(503, method, "/v1/kv/k", "").problem(); got.Outcome != gateway.Refused {
			t.Errorf("%s: %+v", method, got)
		}
	}
	if _, err := dial(t, d.Gateway, nil).Put(t.Context(), "k", "v"); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "no effect") {
		t.Errorf("etcd: %v", err)
	}
	if s := d.status(); s.Serving != 0 || len(s.Servers) != 4 || s.Servers[0].Reachable {
		t.Errorf("status: %+v", s)
	}
}

// A leader that has lost its followers logs writes that it cannot commit. They
// may take effect later, unless the gateway said that they were refused.
func TestAWriteInDoubtIsNeverCalledRefused(t *testing.T) {
	t.Parallel()
	u, patient := serving(t, 1)
	cfg := u.config(t, "c2")
	cfg.Timeout = 2 * time.Second
	d := door{t, open(t, cfg)}
	c := dial(t, d.Gateway, nil)
	seats := u.Seats(0)
	eventually(t, "the first seat leads and serves", func() bool {
		return d.status().Servers[seats[0]-1].Leads == 1 && d.send("PUT", "/v1/kv/warm", nil).code == 200
	})
	u.stop[seats[1]]()
	u.stop[seats[2]]()

	viaEtcd := make(chan error)
	go func() {
		_, err := c.Put(context.Background(), "etcd", "v")
		viaEtcd <- err
	}()
	got := d.send("PUT", "/v1/kv/http", strings.NewReader("v"))
	err := <-viaEtcd
	t.Logf("HTTP: %d %setcd: %v", got.code, got.body, err)
	if want := map[int]gateway.Outcome{503: gateway.Refused, 504: gateway.Unknown}[got.code]; want == "" || got.problem().Outcome != want {
		t.Errorf("HTTP: %v", got)
	}
	if want := map[codes.Code]string{codes.Unavailable: "no effect", codes.Unknown: "outcome unknown"}[status.Code(err)]; want == "" || !strings.Contains(err.Error(), want) {
		t.Errorf("etcd: %v", err)
	}

	u.start(t, seats[1], seats[2])
	reader := dial(t, patient, nil)
	must(reader.Put(t.Context(), "later", "v"))
	for key, refused := range map[string]bool{"http": got.code == 503, "etcd": status.Code(err) == codes.Unavailable} {
		if kvs := must(reader.Get(t.Context(), key)).Kvs; len(kvs) > 0 && (refused || kvs[0].Version > 1) {
			t.Errorf("refused is %v, and yet: %v", refused, kvs)
		}
	}
}

func TestASilentServerIsSuspectedAndThenCleared(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	d, silent := door{t, g}, u.Member(u.Seats(0)[2])
	d.want(200, "PUT", "/v1/kv/k", "")
	u.stop[silent.ID]()

	var list []gateway.Evidence
	eventually(t, "a challenge is listed", func() bool {
		d.want(200, "PUT", "/v1/kv/k", "") // an idle shard asks nothing of anyone
		if err := json.Unmarshal([]byte(d.want(200, "GET", "/v1/evidence", "").body), &list); err != nil {
			t.Fatal(err)
		}
		list = slices.DeleteFunc(list, func(e gateway.Evidence) bool { return e.Kind != "challenge" || e.Server != silent.Name })
		return len(list) > 0
	})
	path := "/v1/evidence/" + list[0].ID
	challenge := []byte(d.want(200, "GET", path, "").body)
	if v, err := evidence.Judge(u.Charter, challenge, nil); err != nil || !v.Open || d.status().Servers[silent.ID-1].State != "suspected" {
		t.Fatalf("%v, %v, with %+v", v, err, d.status())
	}
	d.want(404, "GET", path+"/answer", "")
	if verdict := d.want(200, "GET", path+"/verdict", "").body; !strings.Contains(verdict, `"finding":"open"`) {
		t.Error(verdict)
	}

	u.start(t, silent.ID)
	eventually(t, "the server is trusted", func() bool { return d.status().Servers[silent.ID-1].State == "trusted" })
	if v, err := evidence.Judge(u.Charter, challenge, []byte(d.want(200, "GET", path+"/answer", "").body)); err != nil || v.Open || v.Guilt != nil {
		t.Errorf("with its answer: %v, %v", v, err)
	}
}
