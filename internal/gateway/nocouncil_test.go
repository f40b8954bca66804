package gateway_test

import (
	"strings"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"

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

// The gateway would hold each for longer than this test waits.
func TestListingsAndTxnsThatOnlyReadLeaveAGatewayThatIsCutOff(t *testing.T) {
	t.Parallel()
	u, sound := serving(t, 1)
	cfg, cut := u.severable(t, "c5")
	cfg.Timeout = 2 * patience
	ailing := door{t, open(t, cfg)}
	revision := int64(ailing.put("k", "v"))
	ops := []etcd.Op{
		etcd.OpGet("k", etcd.WithPrefix()), etcd.OpTxn(nil, []etcd.Op{etcd.OpGet("k")}, nil), etcd.OpTxn(nil, []etcd.Op{etcd.OpGet("k", etcd.WithRev(revision))}, nil),
	}
	c, ctx, failures := failingOver(t, ailing.EtcdAddress(), sound.EtcdAddress()), labtest.Context(t), make(chan error)
	for i := range 8 * len(ops) {
		go func() {
			var err error
			for err == nil && ailing.Handicap() == "" {
				_, err = c.Do(ctx, ops[i%len(ops)])
			}
			failures <- err
		}()
	}
	cut(losses["everybody"](u.Charter))
	for range 8 * len(ops) {
		if err := <-failures; err != nil {
			t.Error(err)
		}
	}
}
