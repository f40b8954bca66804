package gateway_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/archive"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// losses are the members from which a gateway can be cut off.
var losses = map[string]func(*charter.Charter) []charter.ID{
	"everybody":       func(c *charter.Charter) []charter.ID { return slices.Concat(c.Servers(), c.Councillors()) },
	"the servers":     (*charter.Charter).Servers,
	"the councillors": (*charter.Charter).Councillors,
}

// severable returns a gateway's configuration, and a function that cuts that gateway off from some members.
func (u union) severable(t *testing.T, name string) (gateway.Config, func([]charter.ID)) {
	cfg := u.config(t, name)
	cfg.Routes = filepath.Join(t.TempDir(), "routes.json")
	cut := func(from []charter.ID) {
		routes := map[string]string{}
		for _, id := range from {
			routes[u.Charter.Member(id).Name] = labtest.Address(t)
		}
		must(0, os.WriteFile(cfg.Routes, must(json.Marshal(routes)), 0o600))
	}
	cut(nil)
	return cfg, cut
}

func TestEtcdsGoClientGoesRoundAGatewayThatIsCutOff(t *testing.T) {
	t.Parallel()
	for name, lost := range losses {
		t.Run(name, func(t *testing.T) {
			u, sound := serving(t, 1)
			cfg, cut := u.severable(t, "c5")
			cfg.Timeout = gateway.DefaultTimeout
			ailing := door{t, open(t, cfg)}
			ailing.put("k", "v")
			c := must(etcd.New(etcd.Config{Endpoints: []string{ailing.EtcdAddress(), sound.EtcdAddress()}, DialTimeout: patience, Logger: zap.NewNop()}))
			defer c.Close()
			cut(lost(u.Charter))
			eventually(t, "it sends writes away", func() bool { return ailing.Handicap() != "" })
			for i := range int64(10) {
				must(c.Put(t.Context(), "counted", "v"))
				if got := must(c.Get(labtest.Context(t), "counted")).Kvs; got[0].Version != i+1 {
					t.Fatalf("after %d puts there is %v", i+1, got)
				}
			}
			cut(nil)
			eventually(t, "it is well again", func() bool { return ailing.send("GET", "/healthz", nil).code == 200 })
		})
	}
}

// Its servers still answer now and then, and what it knows of the time lasts a little longer.
func TestAGatewayThatHasLostTheCouncillorsGoesOnSendingWritesAway(t *testing.T) {
	t.Parallel()
	u := union{labtest.InProcess(t, 4, 4, 5, 1)}
	cfg, cut := u.severable(t, "c5")
	ailing := door{t, open(t, cfg)}
	ailing.put("k", "v")
	cut(u.Charter.Councillors())
	eventually(t, "it sends writes away", func() bool { return ailing.Handicap() != "" })
	for i := range 200 {
		if time.Sleep(20 * time.Millisecond); ailing.Handicap() == "" {
			t.Fatalf("it takes writes again at look %d", i)
		}
	}
}

// Between two rounds of asking the servers, it hears nobody for longer than it takes to count as alone.
func TestAnIdleGatewayThatHasLostTheCouncillorsKeepsItsReads(t *testing.T) {
	t.Parallel()
	u := union{labtest.InProcess(t, 4, 4, 5, 1)}
	cfg, cut := u.severable(t, "c5")
	ailing := door{t, open(t, cfg)}
	ailing.put("k", "v")
	cut(u.Charter.Councillors())
	blamesTheTime := func() bool { return strings.Contains(ailing.Handicap(), "time") }
	eventually(t, "it blames only the time for two rounds", func() bool {
		for range 100 {
			if time.Sleep(20 * time.Millisecond); !blamesTheTime() {
				return false
			}
		}
		return true
	})
}

func TestToolsNginxGoesRoundAGatewayThatIsCutOff(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "nginx")
	u := union{labtest.InProcess(t, 4, 4, 5, 1)}
	own, caller, soundCfg := certificate(t), certificate(t), u.config(t, "c1")
	cfg, cut := u.severable(t, "c5")
	cfg.TLS = must(front.ServerTLS(own, own, caller, cfg.Logger))
	cfg.Timeout, soundCfg.TLS = time.Hour, cfg.TLS // so a call that it holds ends the test
	ailing := open(t, cfg)
	address := nginx(t, "192.0.2.11:8080", ailing.HTTPAddress(), "192.0.2.12:8080", open(t, soundCfg).HTTPAddress(), "proxy_read_timeout 15s", "proxy_read_timeout 1h",
		"/etc/ledgerwatch/caller.crt", caller, "/etc/ledgerwatch/caller.key", caller, "/etc/ledgerwatch/ca.crt", own)
	eventually(t, "nginx serves", func() bool { return fetch(address, "PUT", "/v1/kv/k", "v").code == 200 })
	cut(losses["everybody"](u.Charter))
	eventually(t, "it sends calls away", func() bool { return ailing.Handicap() != "" })
	for _, request := range [][3]string{
		{"GET", "/v1/kv/k"}, {"PUT", "/v1/kv/k", "v"}, {"GET", "/v1/range?prefix=k"}, {"GET", "/v1/watch?prefix=k"}, {"GET", "/v1/history/k"},
		{"POST", gateway.SnapshotPath}, {"POST", gateway.TxnPath, `{"then": [{"put": "l", "value": "v"}]}`},
	} {
		for range 2 {
			if got := fetch(address, request[0], request[1], request[2]); got.code != 200 {
				t.Errorf("%s got %v", request, got)
			}
		}
	}
}

// A hangingArchive answers nothing until it is released.
type hangingArchive struct {
	gateway.Archive
	released chan struct{}
}

func (a hangingArchive) Add([]archive.Receipt) error {
	<-a.released
	return nil
}

func (a hangingArchive) Find([]byte, uint64, int) ([]archive.Receipt, error) {
	<-a.released
	return nil, nil
}

func (hangingArchive) Fault() string { return "" }

func TestADiskThatHangsHoldsNoCallBeyondItsTime(t *testing.T) {
	t.Parallel()
	u, plain := serving(t, 1)
	cfg, disk := u.config(t, "c5"), hangingArchive{released: make(chan struct{})}
	cfg.Archive, cfg.Timeout = disk, time.Second
	d := door{t, open(t, cfg)}
	says := func(code int, method, path string) func() bool {
		return func() bool {
			got := d.send(method, path, strings.NewReader(""))
			return got.code == code && (code == 200 || strings.Contains(got.body, "disk"))
		}
	}
	eventually(t, "a write is in doubt", says(504, "PUT", "/v1/kv/first"))
	for _, path := range []string{"/healthz", "/v1/receipts/first"} {
		eventually(t, fmt.Sprint(path, " blames the disk"), says(503, "GET", path))
	}
	eventually(t, "a write is refused", says(503, "PUT", "/v1/kv/second"))
	door{t, plain}.want(404, "GET", "/v1/kv/second", "")
	eventually(t, "gets go on", says(200, "GET", "/v1/kv/first"))
	close(disk.released)
	eventually(t, "writes go on", says(200, "PUT", "/v1/kv/second"))
}
