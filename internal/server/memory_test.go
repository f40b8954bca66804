package server_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/server"
)

// Of 84 shards s2 has 63, and is the only server that could stand in for s3 in the others.
func TestAServerTakesOnlyTheSeatsThatFitInItsMemory(t *testing.T) {
	t.Parallel()
	const cacheMiB, fit = 16, 69
	union := labtest.InProcess(t, 4, 4, 1, 84)
	small := union.Charter.Named("s2")
	union.Stop(small.Name)
	labtest.Background(t, func(ctx context.Context) error {
		return server.Run(ctx, server.Config{
			Charter: union.Charter, Key: chartertest.KeyOf(union.Charter, small.ID), Dir: union.DataDir(small.Name),
			CacheBytes: cacheMiB << 20, MemoryBytes: server.LeastMemoryMiB(cacheMiB, fit) << 20, Logger: slog.New(slog.DiscardHandler),
		})
	})
	union.AwaitHome()
	union.Stop("s3")
	union.Await(func(status client.Status) error {
		for _, s := range status.Servers {
			if s.ID == small.ID && s.Seats != fit {
				return fmt.Errorf("it has %d seats, and %d fit", s.Seats, fit)
			}
		}
		return nil
	})
	union.Start("s3")
	union.AwaitHome()
}

func TestAServerHasALimitOnMemoryByDefault(t *testing.T) {
	for _, c := range []struct{ machine, givenCache, memory, cache int }{
		{0, 0, 0, 128}, {64 << 10, 0, 48 << 10, 128}, {600, 0, 450, 60}, {256, 0, 384, 16}, {1024, 1000, 1860, 1000},
	} {
		if memory, cache := server.DefaultMemoryMiB(c.machine, c.givenCache, 24); memory != c.memory || cache != c.cache {
			t.Errorf("%+v: the limit is %d MiB, and the caches have %d", c, memory, cache)
		}
	}
}
