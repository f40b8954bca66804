package client_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/client"
)

// Each answer takes the client's goroutine a quarter of a millisecond, and leads to three more gets. The union has next to nothing to do.
func TestAClientThatFallsBehindRefusesTheExcess(t *testing.T) {
	const tooMany = 60_000 // 15 s of work
	cfg, err := client.ReadConfig("charter.json", "client.key")
	expect(t, err, nil)
	slow, err := client.Open(cfg)
	expect(t, err, nil)
	defer slow.Close()

	var open sync.WaitGroup
	var start func()
	key, waiting, longest, refused := fresh(t), 1, 0, 0
	start = func() {
		open.Add(1)
		slow.Start(client.Op{Kind: client.Get, Key: key}, 2*time.Second, func(_ *client.Result, err error) {
			defer open.Done()
			if waiting--; errors.Is(err, client.ErrOverloaded) {
				refused++
			}
			if refused > 0 || longest >= tooMany {
				return
			}
			for began := time.Now(); time.Since(began) < time.Millisecond/4; {
				continue
			}
			waiting, longest = waiting+3, max(longest, waiting+3)
			for range 3 {
				start()
			}
		})
	}
	start()
	if open.Wait(); longest >= tooMany {
		t.Errorf("%d gets waited, and none had been refused", longest)
	}
	t.Logf("%d gets waited at most", longest)
	_, err = slow.Get(ctx, key)
	expect(t, err, nil)
}
