package gateway_test

import (
	"log/slog"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
)

// patience bounds waits that end at once on a healthy machine.
const patience = time.Minute

// A union has four firms, each with a server and a councillor. Its clients c1 and c5 are of firm f1, and c2 of f2.
type union struct{ *labtest.Local }

// serving returns a running union and the gateway of its client c1.
func serving(t *testing.T, shards int, edits ...func(*charter.Draft)) (union, *gateway.Gateway) {
	u := union{labtest.InProcess(t, 4, 4, 5, shards, edits...)}
	return u, open(t, u.config(t, "c1"))
}

// silentUnion returns one of which no member runs.
func silentUnion(t *testing.T) union {
	c, _ := chartertest.New(4, 4, 1, 1, func(d *charter.Draft) {
		d.Rules = reference.NewestRules
		for i := range d.Servers {
			d.Servers[i].Address, d.Councillors[i].Address = labtest.Address(t), labtest.Address(t)
		}
	})
	return union{&labtest.Local{Charter: c}}
}

// member returns the name of the server that has a seat of shard 0 when that is at home. Seat 0 leads.
func (u union) member(seat int) string { return u.Charter.Called(u.Charter.Home(0)[seat]) }

func (u union) config(t *testing.T, name string) gateway.Config {
	return gateway.Config{
		Charter: u.Charter, Key: chartertest.Key(name), Dir: t.TempDir(), Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0", Timeout: patience,
		Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("at", name),
	}
}

func open(t *testing.T, cfg gateway.Config) *gateway.Gateway {
	t.Helper()
	g, err := gateway.Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	labtest.Background(t, g.Run)
	return g
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// must is for calls that no test expects to fail.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
