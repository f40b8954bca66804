package labtest

import (
	"context"
	"sync"
	"testing"

	"quayside.example/ledgerwatch/internal/lab"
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

// Background runs a function until the test ends, or until stop is called.
func Background(t testing.TB, run func(context.Context) error) (stop func()) {
	stop = start(t, run)
	t.Cleanup(stop)
	return stop
}

func start(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx); err != nil {
			t.Error(err)
		}
	})
	return func() { cancel(); running.Wait() }
}
