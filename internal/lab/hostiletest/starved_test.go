package hostiletest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// Honest servers get no processor in turn, until each has been suspected. The load never stops.
func TestLongSuspicionAmongHonestServersEndsUnderLoad(t *testing.T) {
	labtest.Long(t)
	u := labtest.Stage(t, lab.Config{Terms: lab.Terms{Firms: 4, Servers: 4, Shards: 4, Patience: time.Second}})
	c := u.Client("c1")
	var writers sync.WaitGroup
	var written atomic.Int64
	ctx, stop := context.WithCancel(t.Context())
	defer writers.Wait()
	defer stop()
	for i := range 16 {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if _, err := c.Put(ctx, fmt.Append(nil, "key ", i), make([]byte, 4<<10)); err == nil {
					written.Add(1)
				}
			}
		})
	}
	for _, server := range []string{"s1", "s2"} {
		u.Must(u.Pause(server))
		u.Eventually(server+" to be suspected by a peer", func() error {
			if !slices.ContainsFunc(u.Status(ctx).Servers, func(s client.ServerStatus) bool { return slices.Contains(s.Suspects, server) }) {
				return errors.New("it is not")
			}
			return nil
		})
		u.Must(u.Resume(server))
	}
	before := written.Load()
	u.By(time.Now().Add(time.Minute), "all to be trusted, with writes going on", func() error {
		if n := written.Load() - before; n < 500 {
			return fmt.Errorf("only %d writes are done", n)
		}
		for _, s := range slices.Concat(u.Status(ctx).Servers, c.Poll(labtest.Context(t)).Servers) {
			if s.State != "trusted" || !s.Reachable || len(s.Suspects) > 0 {
				return fmt.Errorf("%s is %s (reachable: %t), and suspects %v", s.Name, s.State, s.Reachable, s.Suspects)
			}
		}
		return nil
	})
}
