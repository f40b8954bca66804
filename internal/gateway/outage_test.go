package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/reference"
)

func (d door) isHealthyToEtcd() bool {
	got, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(must(http.NewRequest("GET", "http://"+d.EtcdAddress()+"/health", nil)))
	must(0, err)
	defer got.Body.Close()
	return strings.Contains(string(must(io.ReadAll(got.Body))), `"health":"true"`)
}

func TestAWriteThatReachedNobodyIsRefused(t *testing.T) {
	t.Parallel()
	cfg := silentUnion(t).config(t, "c1")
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
	if s := d.status(); s.Serving != 0 || len(s.Servers) != 4 || s.Servers[0].Reachable || d.isHealthyToEtcd() {
		t.Errorf("status: %+v", s)
	}
}

// Whether a write leaves the gateway depends on when that sees the outage. Either way its answer must be true.
func TestAWriteInDoubtIsNeverCalledRefused(t *testing.T) {
	t.Parallel()
	u, patient := serving(t, 1)
	cfg := u.config(t, "c5")
	cfg.Timeout = time.Second
	d := door{t, open(t, cfg)}
	u.Stop("council-f1", "council-f2") // so that nobody can stand in
	var stopping sync.WaitGroup
	stopping.Go(func() { u.Stop(u.member(1)) })
	var key string
	got := response{code: 200}
	for i := 0; got.code == 200; i++ {
		key = fmt.Sprint("/v1/kv/", i)
		got = d.send("PUT", key, strings.NewReader("v"), gateway.IdempotencyHeader, "once")
	}
	stopping.Wait()
	t.Log(got.body)
	if want := map[int]gateway.Outcome{503: gateway.Refused, 504: gateway.Unknown}[got.code]; want == "" || got.problem().Outcome != want {
		t.Errorf("got %v", got)
	}
	eventually(t, "the status gives the reason", func() bool {
		s := d.status()
		return len(s.Stopped) == 1 && s.Stopped[0].Cause == client.NoCouncil && strings.Contains(s.Stopped[0].Reason, "council-f1, council-f2") &&
			slices.Equal(s.Stopped[0].Shards, []charter.Shard{0}) && strings.Contains(s.Warnings[0], "has lost its quorum")
	})
	eventually(t, "writes are held back", func() bool { return d.send("PUT", "/v1/kv/later", nil).code == 503 })

	u.Start("council-f1", "council-f2") // as the status says
	again := door{t, patient}.want(200, "PUT", key, "v", gateway.IdempotencyHeader, "once")
	kv := must(dial(t, patient, nil).Get(t.Context(), strings.TrimPrefix(key, gateway.KeyPath))).Kvs[0]
	if hadApplied := again.header.Get(gateway.RepeatedHeader) != ""; hadApplied && got.code == 503 || kv.Version != 1 {
		t.Errorf("after a %d, the write had applied: %v, and the key is %v", got.code, hadApplied, kv)
	}
}

func TestStatusFollowsAFirmThatLeavesAndReturns(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 4, func(d *charter.Draft) { d.Rules = reference.NewestRules })
	d := door{t, g}
	isWell := func() bool {
		s := d.status()
		return s.Serving == 4 && s.AtHome == 4 && s.Council.Voting == 4 && len(s.Stopped)+len(s.StandIns)+len(s.Warnings) == 0
	}
	eventually(t, "all is well", isWell)
	for i := range 32 {
		d.want(200, "PUT", fmt.Sprint("/v1/kv/", i), "v")
	}
	u.Stop("s1", "council-f1")
	eventually(t, "others stand in, and the status warns", func() bool {
		s := d.status()
		return s.Serving == 4 && s.Servers[0].Seats == 0 && !s.Servers[0].Reachable && len(s.StandIns) > 0 &&
			len(s.Warnings) == 1 && strings.Contains(s.Warnings[0], "one failure from") && strings.Contains(s.Warnings[0], "reconnect council-f1.")
	})
	if shards := d.want(200, "GET", "/v1/shards", "").body; strings.Contains(shards, `"s1"`) || !d.isHealthyToEtcd() {
		t.Errorf("without s1 the shards are %s", shards)
	}
	if metrics := d.want(200, "GET", "/metrics", "").body; !strings.Contains(metrics, `ledgerwatch_councillor_voting{councillor="council-f1",firm="f1"} 0`) {
		t.Error(metrics)
	}
	u.Start("s1", "council-f1")
	eventually(t, "all is well again", isWell)
}
