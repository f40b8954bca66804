package labtest

import (
	"context"
	"sync"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/server"
)

// Some tests run servers and gateways within their own process, to wrap them or to reach inside.

// Address returns one on loopback that no lab or other test will take while this test lasts.
func Address(t testing.TB) string {
	t.Helper()
	address, release, err := lab.ReserveAddress()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return address
}

// FounderDir returns a data directory on which `ledgerwatch init` has been run, for a server of a [chartertest] union.
func FounderDir(t testing.TB, c *charter.Charter, id charter.ID) string {
	t.Helper()
	cfg := server.Config{Charter: c, Key: chartertest.KeyOf(c, id), Dir: t.TempDir()}
	if err := server.Init(cfg); err != nil {
		t.Fatal(err)
	}
	return cfg.Dir
}

// Background runs a function until the test ends, or until stop is called.
func Background(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}
