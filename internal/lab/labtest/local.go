package labtest

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/council"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/reference"
)

// A Local is a union whose real servers and councillors run in the test's own process, on loopback and on real disks.
// It needs no program to be built. Its names and keys are those of [chartertest], but for the councillors'
// keys, which are made in their folders. Each of its methods ends the test if it fails.
//
// A busy machine moves no seat in it: a server is replaced only if the test has stopped it, or it is exposed or evicted.
// That ends with the first [Local.Lose], after which servers judge each other as the program's do.
type Local struct {
	Charter *charter.Charter // with every amendment that Amend has made
	// Archives are the directories of the servers that are to keep one, from their next start.
	Archives map[string]string

	t       testing.TB
	dir     string
	log     *slog.Logger
	running map[string]func() // what stops each member
	watcher *client.Client
	sound   sync.Map // has the ID of each server that runs, or is about to
	isLost  atomic.Pointer[func(string, frame.Frame) bool]
	change  atomic.Pointer[func(string, frame.Frame) frame.Frame]
}

// InProcess starts the union of [chartertest.New], which must have a client, and returns once every shard serves at home.
func InProcess(t testing.TB, firms, servers, clients, shards int, edit ...func(*charter.Draft)) *Local {
	t.Helper()
	l := &Local{t: t, dir: Dir(t), running: map[string]func(){}}
	logFile, err := os.Create(filepath.Join(l.dir, "union.log"))
	l.must(err)
	t.Cleanup(func() { _ = logFile.Close() })
	l.log = slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelDebug}))
	l.Charter, _ = chartertest.New(firms, servers, clients, shards, slices.Insert(slices.Clone(edit), 0, l.settle)...)
	t.Cleanup(l.stopAll)
	l.Found(l.Charter)
	return l
}

// Found starts every server and councillor under a charter, such as a successor's, and returns once every shard serves at home.
func (l *Local) Found(c *charter.Charter) {
	l.t.Helper()
	l.Charter = c
	for _, id := range c.Servers() {
		l.sound.Store(id, true)
	}
	for _, id := range slices.Concat(l.Charter.Councillors(), l.Charter.Servers()) {
		l.Start(l.Charter.Member(id).Name)
	}
	l.watcher = l.Client("c1")
	l.AwaitHome()
}

// settle gives a draft free addresses, and councillors that have folders.
func (l *Local) settle(d *charter.Draft) {
	d.Rules = reference.NewestRules
	for i := range d.Servers {
		d.Servers[i].Address = Address(l.t)
	}
	for i := range d.Councillors {
		m := &d.Councillors[i]
		key, err := council.Init(l.DataDir(m.Name))
		l.must(err)
		m.Key, m.Address = key.String(), Address(l.t)
	}
}

func (l *Local) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// DataDir returns the path of a server's or councillor's disk.
func (l *Local) DataDir(name string) string { return filepath.Join(l.dir, name) }

// Start starts servers and councillors, unless they are running.
func (l *Local) Start(names ...string) {
	l.t.Helper()
	for _, name := range names {
		c, m, dir, log := l.Charter, l.Charter.Named(name), l.DataDir(name), l.log.With("member", name)
		switch {
		case m == nil || m.Role == charter.Client:
			l.t.Fatalf("the union has no server or councillor %q", name)
		case l.running[name] != nil:
		case m.Role == charter.Councillor:
			l.running[name] = start(l.t, func(ctx context.Context) error {
				return council.Run(ctx, council.Config{Charter: c, Dir: dir, Logger: log})
			})
		default:
			archive := l.Archives[name]
			l.sound.Store(m.ID, true)
			stop := start(l.t, func(ctx context.Context) error {
				return backup.Run(ctx, server.Config{Charter: c, Key: chartertest.KeyOf(c, m.ID), Dir: dir, Archive: archive, CacheBytes: 16 << 20, Logger: log, NewCore: l.lossyCore(name)})
			})
			l.running[name] = func() {
				l.sound.Delete(m.ID)
				stop()
			}
		}
	}
}

// Stop stops servers and councillors together, as an operator would, and returns once they have ended.
func (l *Local) Stop(names ...string) {
	var stopping sync.WaitGroup
	for _, name := range names {
		if stop := l.running[name]; stop != nil {
			stopping.Go(stop)
			delete(l.running, name)
		}
	}
	stopping.Wait()
}

func (l *Local) stopAll() { l.Stop(slices.Collect(maps.Keys(l.running))...) }

// ClientConfig returns the configuration of a client. It has no Dir.
func (l *Local) ClientConfig(name string) client.Config {
	return client.Config{Charter: l.Charter, Key: chartertest.KeyOf(l.Charter, l.Charter.Named(name).ID), Logger: l.log.With("member", name)}
}

// Client opens a client that lasts as long as the test.
func (l *Local) Client(name string) *client.Client {
	l.t.Helper()
	c, err := client.Open(l.ClientConfig(name))
	l.must(err)
	l.t.Cleanup(func() { _ = c.Close() })
	return c
}

// Amend has every firm sign an amendment and the council certify it. It returns once every running server has it.
// It is published as c1, so that client cannot be revoked.
func (l *Local) Amend(changes ...charter.Change) {
	l.t.Helper()
	l.must(l.watcher.Publish(Context(l.t), chartertest.Propose(l.Charter, changes...)))
	l.Charter = l.watcher.Charter()
	l.Await(func(status client.Status) error {
		for _, s := range status.Servers {
			if l.running[s.Name] != nil && s.Charter < l.Charter.Version() && l.Charter.Member(s.ID).Standing == charter.Active {
				return fmt.Errorf("%s lacks amendment %d", s.Name, l.Charter.Version())
			}
		}
		return nil
	})
}

// AwaitHome returns once the union is [lab.AtHome].
func (l *Local) AwaitHome() {
	l.t.Helper()
	l.Await(lab.AtHome)
}

// Await polls the union until check finds no fault with its status, for up to [Patience].
func (l *Local) Await(check func(client.Status) error) {
	l.t.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(l.t.Context(), 2*time.Second)
		err := check(l.watcher.Poll(ctx))
		cancel()
		if err == nil || l.t.Failed() || time.Now().After(deadline) {
			l.must(err)
			return
		}
	}
}
