package hostiletest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// These tests are not parallel, so each has the machine to itself as far as this package goes.

// oneShard starts a union in which every key has the same leader.
func oneShard(t *testing.T) *labtest.Scene {
	return labtest.Stage(t, lab.Config{Terms: lab.Terms{Firms: 4, Servers: 4, Shards: 1}})
}

// A bare member speaks frames, and heeds nothing that it is told.
type bare struct {
	*loop.Loop
	signer chain.Signer
}

func openBare(u *labtest.Scene, name string) bare {
	cfg, err := u.ClientConfig(name)
	u.Must(err)
	return bare{u.Bare(name), chain.Signer{Member: u.Charter.Named(name).ID, Union: u.Charter.Union(), Key: cfg.Key}}
}

func (b bare) read() replica.Request {
	return replica.Request{Op: replica.Get, Client: b.signer.Member, Key: []byte("flood"), Nonce: rand.Uint64()}
}

// flood keeps far more reads before a server than its queue holds, and challenges
// it once it has turned some away. It counts both kinds of answer.
func (b bare) flood(ctx context.Context, t *testing.T, server charter.ID, busy, answered *atomic.Int64) {
	to := transport.Peer{Member: server}
	lull := time.NewTicker(250 * time.Millisecond)
	defer lull.Stop()
	owed := 0 // calls that were neither answered nor turned away
	defer func() {
		for owed > 0 {
			select {
			case <-time.After(10 * time.Second):
				t.Errorf("%d calls were neither answered nor turned away", owed)
				return
			case e := <-b.Events:
				e.Run(func(transport.Peer, frame.Frame) {}) // which frees its place
				switch f := e.Frame.(type) {
				case *frame.Parcel:
					owed -= len(f.Items)
				case *frame.Busy:
					owed -= 256
				}
			}
		}
	}()
	for outstanding := 0; ; {
		for ; outstanding < 1<<15; outstanding += 256 {
			batch := &frame.Requests{Calls: make([]frame.Call, 256)}
			for i := range batch.Calls {
				batch.Calls[i].Request = b.read()
			}
			b.Send(to, batch)
			owed += 256
		}
		select {
		case <-ctx.Done():
			return
		case <-lull.C:
			// Replies that are read slowly must not end the flood.
			outstanding = 0
		case e := <-b.Events:
			e.Run(func(transport.Peer, frame.Frame) {}) // which frees its place
			switch f := e.Frame.(type) {
			case *frame.Parcel:
				outstanding -= len(f.Items)
				owed -= len(f.Items)
			case *frame.Evidence:
				answered.Add(1)
			case *frame.Busy:
				owed -= 256
				lull.Reset(250 * time.Millisecond)
				if outstanding -= 256; busy.Add(1)%100 == 0 {
					in := replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{b.read()}}
					ch := &evidence.Challenge{Accused: server, Send: &evidence.SendDemand{Entry: in.Append(nil), Values: [][]byte{nil}}}
					ch.Sign(b.signer)
					b.Send(to, &frame.Evidence{Item: ch})
				}
			}
		}
	}
}

func TestOneFirmsFloodStarvesNobodyAndChallengesAreAnswered(t *testing.T) {
	u, ctx := oneShard(t), labtest.Context(t)
	flooder, other := openBare(u, "c1"), u.Client("c2")
	var busy, answered atomic.Int64
	var flooding sync.WaitGroup
	floodCtx, stop := context.WithCancel(ctx)
	defer flooding.Wait()
	defer stop()
	flooding.Go(func() { flooder.flood(floodCtx, t, u.Charter.Seats(0)[0], &busy, &answered) })

	for served := 0; served < 20 || answered.Load() < 3; {
		turnedAway, key := busy.Load(), fmt.Append(nil, "key ", served)
		_, err := other.Put(ctx, key, key)
		u.Must(err)
		got, err := other.Get(ctx, key)
		if u.Must(err); string(got.Value) != string(key) {
			t.Fatalf("%s holds %q", key, got.Value)
		}
		if busy.Load() > turnedAway {
			served++
		}
	}
	u.Must(other.Confirm(ctx)) // the audit keeps up while the flood lasts
	for _, s := range u.Status(ctx).Servers {
		if s.State != "trusted" || len(s.Suspects) > 0 {
			t.Errorf("%s is %s, and suspects %v", s.Name, s.State, s.Suspects)
		}
	}
}

// Clients of one firm are asked for more writes than they have time for.
func TestExcessIsRefusedWithNoEffect(t *testing.T) {
	u, ctx := oneShard(t), labtest.Context(t)
	const writes = 30_000
	outcomes, value := make([]error, writes), make([]byte, 16<<10)
	key := func(i int) []byte { return fmt.Append(nil, "key ", i) }
	var clients []*client.Client
	for range 8 {
		clients = append(clients, u.Client("c1"))
	}
	var pending sync.WaitGroup
	for i := range writes {
		pending.Add(1)
		clients[i%len(clients)].Start(client.Op{Kind: client.Put, Key: key(i), Value: value}, time.Second, func(_ *client.Result, err error) {
			outcomes[i] = err
			pending.Done()
		})
	}
	pending.Wait()

	// The union is none the worse, and each outcome was true. The first writes are
	// the ones that were sent.
	reader, refused := u.Client("c2"), 0
	window := make(chan struct{}, 64)
	for i, outcome := range outcomes[:6000] {
		window <- struct{}{}
		pending.Go(func() {
			defer func() { <-window }()
			if got, err := reader.Get(ctx, key(i)); err != nil {
				t.Error(err)
			} else if got.Found && errors.Is(outcome, client.ErrRefused) || !got.Found && outcome == nil {
				t.Errorf("write %d ended with %v, yet found is %v", i, outcome, got.Found)
			}
		})
	}
	pending.Wait()
	for _, outcome := range outcomes {
		if errors.Is(outcome, client.ErrRefused) {
			refused++
		}
	}
	t.Logf("%d of %d writes were refused", refused, writes)
	u.Must(reader.Confirm(ctx))
	u.Must(u.AwaitTrusted(ctx))
}

// A server that turned everything away would censor without signing anything.
func TestAServerThatIsAlwaysBusyIsChallengedAndAvoided(t *testing.T) {
	u, ctx := oneShard(t), labtest.Context(t)
	name := u.Charter.Member(u.Charter.Seats(0)[0]).Name
	u.Must(u.Kill(name))
	censor := openBare(u, name)
	c, challenged := u.Client("c1"), false
	outcome, stored := make(chan error, 1), false
	c.Start(client.Op{Kind: client.Put, Key: []byte("key")}, labtest.Patience, func(_ *client.Result, err error) { outcome <- err })
	handle := func(from transport.Peer, f frame.Frame) {
		switch f := f.(type) {
		case *frame.Requests:
			censor.Send(from, &frame.Busy{Batch: f.Batch})
		case *frame.Evidence:
			ch, ok := f.Item.(*evidence.Challenge)
			if ok && from.Conn != 0 && ch.Send != nil {
				in, err := replica.ParseInput(ch.Send.Entry)
				challenged = challenged || err == nil && len(in.Requests) == 1 && in.Requests[0].Op == replica.Put
			}
		}
	}
	for !challenged || !stored {
		select {
		case <-censor.Knock():
			censor.Admit(1<<30, handle)
		case e := <-censor.Events:
			e.Run(handle)
		case err := <-outcome:
			u.Must(err)
			stored = true
		case <-ctx.Done():
			t.Fatalf("challenged with the write: %v; stored by the others: %v", challenged, stored)
		}
	}
}
