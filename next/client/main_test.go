package client_test

import (
	"context"
	"errors"
	"log"
	"log/slog"
	"os"
	"testing"
	"time"

	"quayside.example/ledgerwatch/next/client"
	"quayside.example/ledgerwatch/next/internal/lab"
)

// What the examples take for granted.
var (
	c   *client.Client
	ctx context.Context
)

// TestMain starts a union, and runs the examples beside its charter and a client's key.
func TestMain(m *testing.M) {
	if err := withUnion(m); err != nil {
		log.Fatal(err)
	}
}

func withUnion(m *testing.M) (err error) {
	slog.SetLogLoggerLevel(slog.LevelWarn)
	var cancel context.CancelFunc
	ctx, cancel = context.WithTimeout(context.Background(), 8*time.Minute) // it may have to compile the programs
	defer cancel()
	dir, err := os.MkdirTemp("", "ledgerwatch-test-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	u, err := lab.Up(ctx, lab.Config{Dir: dir, Terms: lab.Terms{Firms: 4, Servers: 4, Shards: 4}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, u.Close()) }()
	if err := errors.Join(os.Chdir(u.Path), os.Link(u.KeyFile("c1"), "client.key")); err != nil {
		return err
	}
	if c, err = u.OpenClient("c2"); err != nil {
		return err
	}
	m.Run()
	return c.Close()
}
