package server_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/server"
)

func TestServersServeAcrossAPlannedStop(t *testing.T) {
	t.Parallel()
	union := labtest.InProcess(t, 4, 4, 1, 8)
	c, ctx := union.Client("c1"), labtest.Context(t)
	eachKey := func(check func(key []byte) error) {
		var callers sync.WaitGroup
		for i := range 200 {
			callers.Go(func() {
				if err := check(fmt.Append(nil, "key", i)); err != nil {
					t.Error(err)
				}
			})
		}
		callers.Wait()
	}
	last := ""
	advance := func(value string) {
		eachKey(func(key []byte) error {
			got, err := c.Get(ctx, key)
			if err != nil {
				return err
			}
			if string(got.Value) != last {
				return fmt.Errorf("%s is %q, not %q", key, got.Value, last)
			}
			_, err = c.Put(ctx, key, []byte(value))
			return err
		})
		last = value
	}
	advance("before")
	union.Stop("s2")
	advance("meanwhile")
	union.Start("s2")
	union.AwaitHome()
	advance("after")
}

// A stubborn core never thinks that it has left. At its first tick it begins a sync, if it has one.
type stubborn struct {
	*server.Node
	setup  server.Setup
	wait   func() error
	ticked chan struct{}
	failed error
}

func (s *stubborn) HasLeft() bool    { return false }
func (s *stubborn) Synced(err error) { s.failed = err }
func (s *stubborn) Flush() error     { return s.failed }

func (s *stubborn) Tick() {
	if s.wait != nil {
		s.setup.Sync(s.wait)
		s.wait = nil
	}
	select {
	case s.ticked <- struct{}{}:
	default:
	}
}

func (s *stubborn) run(ctx context.Context, t *testing.T) error {
	c, keys := chartertest.New(4, 4, 1, 1)
	return server.Run(ctx, server.Config{
		Charter: c, Key: keys[c.Servers()[0]], Dir: t.TempDir(), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler),
		NewCore: func(setup server.Setup) (server.Core, error) {
			node, err := server.NewNode(setup)
			s.Node, s.setup = node, setup
			return s, err
		},
	})
}

func TestPlannedStopEndsEvenIfNobodyTakesOver(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithCancel(t.Context())
	stop()
	began := time.Now()
	if err := new(stubborn).run(ctx, t); err != nil || time.Since(began) < 5*time.Second {
		t.Errorf("ended after %v with %v", time.Since(began), err)
	}
}

func TestServerTicksWhileASyncHangsAndStopsWhenItFails(t *testing.T) {
	t.Parallel()
	broken, core := errors.New("the disk is broken"), &stubborn{ticked: make(chan struct{})}
	ctx := labtest.Context(t)
	core.wait = func() error {
		for range 5 {
			select {
			case <-core.ticked:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return broken
	}
	if err := core.run(ctx, t); !errors.Is(err, broken) {
		t.Errorf("ended with %v", err)
	}
}
