package hostiletest

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

func (s *siege) awaitTrusted() {
	s.Eventually("every server to be trusted", func() error {
		for _, m := range s.poll().Servers {
			if m.State != client.Trusted {
				return fmt.Errorf("%s is %s", m.Name, m.State)
			}
		}
		return nil
	})
}

// One firm offers a leader 400,000 reads a second, and heeds nothing that it is told. Another uses the same shard.
func TestLongOneFirmsFloodStarvesNobodyAndChallengesAreAnswered(t *testing.T) {
	labtest.Long(t)
	s, key := newSiege(t), []byte("flood")
	shard, flooder, asked := s.Charter.ShardOf(key), s.Bare("c1"), uint64(0)
	leader, ctx := s.Charter.Home(shard)[0], labtest.Context(t)
	stop := labtest.Background(t, func(ctx context.Context) error {
		for lab.Sleep(ctx, 10*time.Millisecond) == nil {
			calls := make([]frame.Call, frame.MaxCalls)
			for i := range calls {
				asked++
				calls[i].Request = reference.Request{Op: reference.Get, Client: s.Charter.Named("c1").ID, Key: key}
				binary.BigEndian.PutUint64(calls[i].Request.Nonce[:], asked)
			}
			flooder.Send(transport.Peer{Member: leader}, &frame.Requests{Calls: calls})
		}
		return nil
	})
	began, rounds := time.Now(), 0
	for ; rounds < 20 || time.Since(began) < 3*time.Second; rounds++ {
		value := s.noise(16)
		_, err := s.honest.Put(ctx, key, value)
		s.Must(err)
		got, err := s.honest.Get(ctx, key)
		if s.Must(err); string(got.Value) != string(value) {
			t.Fatalf("%x reads as %x", value, got.Value)
		}
		if rounds%8 == 7 {
			_, err = s.honest.Retry(ctx, evidence.File(s.Charter, proving.NewSummons(s.signer("c2"), leader, shard, [16]byte(value))))
			s.Must(err)
		}
	}
	t.Logf("a write and a read took %v meanwhile, on average", time.Since(began)/time.Duration(rounds))
	stop()
	s.withstood("a flood of reads")
	s.awaitTrusted()
}

// Clients of one firm are asked for more writes to one shard than they have time for.
func TestLongExcessIsRefusedWithNoEffect(t *testing.T) {
	labtest.Long(t)
	s := newSiege(t)
	outcomes, value := make([]error, 30_000), make([]byte, 16<<10)
	key := func(i int) []byte { return fmt.Append(nil, "{one shard}", i) }
	var clients []*client.Client
	for range 8 {
		clients = append(clients, s.Client("c1"))
	}
	var pending sync.WaitGroup
	for i := range outcomes {
		pending.Add(1)
		clients[i%len(clients)].Start(client.Op{Kind: client.Put, Key: key(i), Value: value}, time.Second, func(_ *client.Result, err error) {
			outcomes[i] = err
			pending.Done()
		})
	}
	pending.Wait()

	ctx, window, refused := labtest.Context(t), make(chan struct{}, 64), 0
	for i, outcome := range outcomes {
		if window <- struct{}{}; errors.Is(outcome, client.ErrRefused) {
			refused++
		}
		pending.Go(func() {
			defer func() { <-window }()
			if got, err := s.honest.Get(ctx, key(i)); err != nil {
				t.Error(err)
			} else if got.Found && errors.Is(outcome, client.ErrRefused) || !got.Found && outcome == nil {
				t.Errorf("write %d ended with %v, yet found is %v", i, outcome, got.Found)
			}
		})
	}
	if pending.Wait(); refused == 0 {
		t.Error("no write was refused")
	}
	t.Logf("%d of %d writes were refused", refused, len(outcomes))
	s.withstood("too many writes")
	s.awaitTrusted()
}
