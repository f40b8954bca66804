package gateway_test

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// Another firm's writes take the shard's clock beyond all that this gateway knows to have passed.
func TestOldValuesAreGotWithoutTheCouncillorsAndAfterARestart(t *testing.T) {
	t.Parallel()
	u, sound := serving(t, 1)
	cfg, cut := u.severable(t, "c5")
	cfg.Timeout = gateway.DefaultTimeout
	ailing := door{t, must(gateway.Open(cfg))}
	stop := labtest.Background(t, ailing.Gateway.Run)
	ailing.put("k", "old")
	cut(u.Charter.Councillors())
	eventually(t, "it lacks the time", func() bool { return strings.Contains(ailing.Handicap(), "time") })
	eventually(t, "a new value is beyond its time", func() bool {
		door{t, sound}.put("new", "")
		return ailing.send("GET", "/v1/kv/new", nil).code == 503
	})
	getsIt := func() bool {
		got := ailing.send("GET", "/v1/kv/k", nil)
		return got.code == 200 && got.body == "old" && got.header.Get(gateway.ReceiptHeader) != ""
	}
	eventually(t, "it gets the old value", getsIt)
	stop()
	ailing = door{t, open(t, cfg)}
	eventually(t, "it gets that after a restart", getsIt)
}
