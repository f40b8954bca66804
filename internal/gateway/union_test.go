package gateway_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/server"
)

// patience bounds waits that end at once on a healthy machine.
const patience = time.Minute

// A union is real servers on loopback, each with its own directory.
type union struct {
	*charter.Charter
	stop map[charter.ID]func()
	dirs map[charter.ID]string
}

// newUnion returns a union of four firms, whose servers are yet to start.
func newUnion(t *testing.T, shards int) *union {
	return newUnionOf(t, 4, 2, shards, func(d *charter.Draft) { d.Limits.Patience = charter.Duration(time.Second) })
}

// newUnionOf returns a union with a server for each firm, none of which has started.
func newUnionOf(t *testing.T, firms, clients, shards int, edits ...func(*charter.Draft)) *union {
	c, _ := chartertest.New(firms, firms, clients, shards, func(d *charter.Draft) {
		for _, edit := range edits {
			edit(d)
		}
		for i := range d.Servers {
			d.Servers[i].Address = labtest.Address(t)
		}
	})
	u := &union{Charter: c, stop: map[charter.ID]func(){}, dirs: map[charter.ID]string{}}
	for _, id := range c.Servers() {
		u.dirs[id] = labtest.FounderDir(t, c, id)
	}
	return u
}

func logger(t *testing.T, name string) *slog.Logger {
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("at", name)
}

func (u *union) start(t *testing.T, servers ...charter.ID) {
	for _, id := range servers {
		name := u.Member(id).Name
		cfg := server.Config{Charter: u.Charter, Key: chartertest.Key(name), Dir: u.dirs[id], Logger: logger(t, name)}
		u.stop[id] = u.run(t, cfg)
	}
}

func (*union) run(t *testing.T, cfg server.Config) (stop func()) {
	return labtest.Background(t, func(ctx context.Context) error { return server.Run(ctx, cfg) })
}

func (u *union) config(t *testing.T, name string) gateway.Config {
	return gateway.Config{
		Charter: u.Charter, Key: chartertest.Key(name), Dir: t.TempDir(),
		Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0", Timeout: patience, Logger: logger(t, name),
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

// serving returns a running union and the gateway of its client c1.
func serving(t *testing.T, shards int) (*union, *gateway.Gateway) {
	u := newUnion(t, shards)
	u.start(t, u.Servers()...)
	return u, open(t, u.config(t, "c1"))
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
