package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/next/charter"
	"quayside.example/ledgerwatch/next/charter/chartertest"
	"quayside.example/ledgerwatch/next/client"
	"quayside.example/ledgerwatch/next/internal/council"
	"quayside.example/ledgerwatch/next/internal/server"
)

// What the examples take for granted, and the union of those tests that do it no harm.
var (
	c      *client.Client
	ctx    context.Context
	shared *union
)

// TestMain starts a union, and runs the examples beside its charter and a client's key.
func TestMain(m *testing.M) {
	slog.SetLogLoggerLevel(slog.LevelError)
	var cancel context.CancelFunc
	ctx, cancel = context.WithTimeout(context.Background(), 4*time.Minute)
	defer cancel()
	dir, err := os.MkdirTemp("", "ledgerwatch-test-")
	must(err)
	defer os.RemoveAll(dir)
	shared = found(dir)
	defer shared.close()
	must(errors.Join(os.Chdir(dir), os.WriteFile("charter.json", shared.charter.File(), 0o600), keyfile.Write("client.key", chartertest.Key("c1"))))
	c, err = client.Open(shared.config("c2"))
	must(err)
	m.Run()
	must(c.Close())
}

// must is for setting up.
func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// A union is four firms' real servers and councillors, in this process.
type union struct {
	dir     string
	charter *charter.Charter
	stops   map[charter.ID]func()
}

const shards = 4

func found(dir string) *union {
	u := &union{dir: dir, stops: map[charter.ID]func(){}}
	var reserved []net.Listener
	address := func() string {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(err)
		reserved = append(reserved, l)
		return l.Addr().String()
	}
	d := chartertest.Draft(4, 4, 5, shards) // c1 and c5 are of one firm
	for i := range d.Servers {
		key, err := council.Init(filepath.Join(dir, d.Councillors[i].Name))
		must(err)
		d.Servers[i].Address, d.Councillors[i].Address, d.Councillors[i].Key = address(), address(), key.String()
	}
	must(chartertest.Sign(d))
	var err error
	u.charter, err = d.Charter()
	must(err)
	for _, l := range reserved {
		must(l.Close())
	}
	u.start(u.charter.Councillors()...)
	u.start(u.charter.Servers()...)
	return u
}

func (u *union) data(id charter.ID) string { return filepath.Join(u.dir, u.charter.Member(id).Name) }

func (u *union) start(members ...charter.ID) {
	for _, id := range members {
		running, cancel := context.WithCancel(context.Background())
		var done sync.WaitGroup
		done.Go(func() {
			logger := slog.With("member", u.charter.Member(id).Name)
			if u.charter.Is(id, charter.Councillor) {
				must(council.Run(running, council.Config{Charter: u.charter, Dir: u.data(id), Logger: logger}))
			} else {
				must(server.Run(running, server.Config{Charter: u.charter, Key: chartertest.KeyOf(u.charter, id), Dir: u.data(id), Logger: logger}))
			}
		})
		u.stops[id] = func() { cancel(); done.Wait() }
	}
}

func (u *union) stop(members ...charter.ID) {
	var all sync.WaitGroup
	for _, id := range members {
		all.Go(u.stops[id])
	}
	all.Wait()
}

func (u *union) close() { u.stop(append(u.charter.Servers(), u.charter.Councillors()...)...) }

func (u *union) config(name string) client.Config {
	return client.Config{Charter: u.charter, Key: chartertest.Key(name)}
}

// deadEnd returns an address at which every connection is dropped.
func deadEnd(t *testing.T) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	t.Cleanup(func() { must(l.Close()) })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			_ = conn.Close()
		}
	}()
	return l.Addr().String()
}

// routesWithout returns a routes file under which those members cannot be reached.
func (u *union) routesWithout(t *testing.T, members ...charter.ID) string {
	routes := map[string]string{}
	for _, id := range members {
		routes[u.charter.Member(id).Name] = deadEnd(t)
	}
	file, err := json.Marshal(routes)
	path := filepath.Join(t.TempDir(), "routes.json")
	must(errors.Join(err, os.WriteFile(path, file, 0o600)))
	return path
}

func open(t *testing.T, cfg client.Config) *client.Client {
	t.Helper()
	c, err := client.Open(cfg)
	expect(t, err, nil)
	t.Cleanup(func() { expect(t, c.Close(), nil) })
	return c
}

func expect(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("the error is %v; want %v", err, want)
	}
}

// awaitStatus polls until the status passes a test.
func awaitStatus(t *testing.T, c *client.Client, test func(client.Status) bool) client.Status {
	t.Helper()
	for end := time.Now().Add(time.Minute); ; {
		status := c.Poll(ctx)
		if test(status) {
			return status
		}
		if time.Now().After(end) {
			t.Fatalf("the status stays %+v", status)
		}
	}
}

func allServe(status client.Status) bool { return len(status.Stopped()) == 0 }
