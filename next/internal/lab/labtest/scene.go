package labtest

import (
	"context"
	"errors"
	"testing"
	"time"

	"quayside.example/ledgerwatch/next/client"
	"quayside.example/ledgerwatch/next/internal/lab"
	"quayside.example/ledgerwatch/next/internal/loop"
)

// A Scene is a test with its union. Each of its methods ends the test if it fails.
type Scene struct {
	*testing.T
	*lab.Union
}

// Stage is [Up] for a test that does things to its union.
func Stage(t *testing.T, cfg lab.Config) *Scene {
	t.Helper()
	return &Scene{t, Up(t, cfg)}
}

// Must demands that there is no error. It reports any crash too, which is the likeliest cause.
func (s *Scene) Must(errs ...error) {
	s.Helper()
	if err := errors.Join(errs...); err != nil {
		s.Fatal(errors.Join(err, s.Crashes()))
	}
}

// By waits for a condition that is promised by a time.
func (s *Scene) By(deadline time.Time, what string, check func() error) {
	s.Helper()
	ctx, cancel := context.WithDeadline(s.Context(), deadline)
	defer cancel()
	if err := s.Await(ctx, check); err != nil {
		s.Fatalf("waiting for %s: %v", what, err)
	}
}

// Eventually waits for a condition, for up to [Patience].
func (s *Scene) Eventually(what string, check func() error) {
	s.Helper()
	s.By(time.Now().Add(Patience), what, check)
}

// Throughout demands a condition again and again for a while.
func (s *Scene) Throughout(d time.Duration, check func() error) {
	s.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		s.Must(check(), s.Crashes())
	}
}

// Client opens a client that lasts as long as the test.
func (s *Scene) Client(name string) *client.Client {
	s.Helper()
	return Client(s, s.Union, name)
}

// Bare connects with a member's key, for a test that sends and reads the frames itself.
func (s *Scene) Bare(name string) *loop.Loop {
	s.Helper()
	cfg, err := s.ClientConfig(name)
	s.Must(err)
	l, err := loop.Open(loop.Config{Charter: cfg.Charter, Key: cfg.Key, Routes: cfg.Routes, Logger: cfg.Logger})
	s.Must(err)
	s.Cleanup(func() { _ = l.Close() })
	return l
}
