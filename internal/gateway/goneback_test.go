package gateway_test

import (
	"os"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// Every server goes back to an earlier disk while the gateway is stopped.
func TestARestartedGatewayRefusesAShardThatWentBack(t *testing.T) {
	t.Parallel()
	u := newUnion(t, 1)
	restart := func(meanwhile func(id charter.ID)) {
		for _, id := range u.Servers() {
			u.stop[id]()
			meanwhile(id)
		}
		u.start(t, u.Servers()...)
	}
	u.start(t, u.Servers()...)
	cfg := u.config(t, "c1")
	first := door{t, must(gateway.Open(cfg))}
	stopFirst := labtest.Background(t, first.Gateway.Run)
	first.want(200, "PUT", "/v1/kv/k", "old", gateway.ConfirmHeader, "true")
	copies := map[charter.ID]string{}
	restart(func(id charter.ID) {
		copies[id] = t.TempDir()
		must(0, os.CopyFS(copies[id], os.DirFS(u.dirs[id])))
	})
	first.want(200, "PUT", "/v1/kv/k", "new")
	stopFirst()
	restart(func(id charter.ID) { u.dirs[id] = copies[id] })

	d := door{t, open(t, cfg)}
	answers := make(chan response, 1)
	go func() { answers <- d.send("GET", "/v1/kv/k", nil) }()
	eventually(t, "the status names a waiver", func() bool {
		if len(answers) > 0 {
			t.Fatalf("before any waiver, the read is answered: %s", (<-answers).body)
		}
		return strings.HasPrefix(d.status().Amendment, "waive-grant 0 ")
	})
	d.want(200, "POST", "/v1/charter", string(chartertest.Amended(u.Charter, u.Waiver(0, u.Seats(0))).File()))
	if got := <-answers; got.body != "old" || d.status().Amendment != "" {
		t.Fatalf("after the waiver the read gives %s, and the status is %+v", got.body, d.status())
	}
}
