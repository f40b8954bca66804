package gateway_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

var crowdSeed = flag.Uint64("crowd-seed", 1, "chooses the watchers, writes and faults of the tests of crowds")

// There are more tags than a gateway has narrow subscriptions.
const crowdShards, crowdTags, keysPerTag = 4, 80, 2

// A change is a write as a watcher must see it. An empty value is a delete.
type change struct {
	revision   uint64
	key, value string
}

func (c change) String() string { return fmt.Sprintf("%d %s=%.8s", c.revision, c.key, c.value) }

// A crowd is some hundreds of watchers at one gateway, and the writes that they must hear of. Keys are like "pay/{7}/1".
type crowd struct {
	*testing.T
	union
	random *rand.Rand
	writer *client.Client
	cfg    gateway.Config
	stop   func()
	web    string
	ctx    context.Context
	alive  sync.WaitGroup

	base      uint64 // before every write
	written   []change
	exists    map[string]bool
	listeners []*listener
	revokedAt uint64 // from which the gateway may not read "desk/", or 0
}

func (c *crowd) start(t *testing.T, cfg gateway.Config) *gateway.Gateway {
	g := must(gateway.Open(cfg))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { must(0, g.Run(ctx)) })
	c.cfg, c.stop = cfg, func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(c.stop)
	return g
}

func (c *crowd) anyTag() string {
	tag := c.random.IntN(crowdTags)
	return fmt.Sprintf("%s/{%d}/", []string{"desk", "pay", "pay", "pay"}[tag%4], tag)
}

func (c *crowd) anyKey() string { return fmt.Sprint(c.anyTag(), c.random.IntN(keysPerTag)) }

// write makes transactions of up to three keys, all at once. Some values are large, so that watchers who do not read fall behind.
func (c *crowd) write(mayUse func(key string) bool) {
	var writers sync.WaitGroup
	var mu sync.Mutex
	used := map[string]bool{}
	for range 20 {
		txn := client.Txn{IdempotencyKey: fmt.Sprint(c.random.Uint64())}
		for keys := 1 + c.random.IntN(3); len(txn.Then) < keys; {
			key := c.anyKey()
			if used[key] || !mayUse(key) {
				continue
			}
			a := client.Action{Kind: client.Put, Key: []byte(key), Value: fmt.Appendf(nil, "%-*d", 1<<c.random.IntN(13), c.random.Uint32())}
			if c.exists[key] && c.random.IntN(3) == 0 {
				a.Kind, a.Value = client.Delete, nil
			}
			txn.Then, used[key], c.exists[key] = append(txn.Then, a), true, a.Kind == client.Put
		}
		writers.Go(func() {
			done, err := c.writer.Txn(c.ctx, txn)
			for end := time.Now().Add(patience); err != nil && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				done, err = c.writer.Txn(c.ctx, txn)
			}
			mu.Lock()
			defer mu.Unlock()
			for _, a := range txn.Then {
				c.written = append(c.written, change{must(done, err).Revision, string(a.Key), string(a.Value)})
			}
		})
	}
	writers.Wait()
	slices.SortFunc(c.written, func(a, b change) int {
		return cmp.Or(cmp.Compare(a.revision, b.revision), strings.Compare(a.key, b.key))
	})
}

func anyPrefix(string) bool { return true }

// hasHeardAll reports whether a watcher has all its changes, or the error that it is due. Anything else that it has fails the test.
func (c *crowd) hasHeardAll(l *listener) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	isDenied := c.revokedAt != 0 && !strings.HasPrefix(l.prefix, "pay/")
	due := slices.DeleteFunc(slices.Clone(c.written), func(w change) bool {
		return w.revision <= l.after || !strings.HasPrefix(w.key, l.prefix) || isDenied && w.revision > c.revokedAt
	})
	switch {
	case len(l.heard) > len(due) || !slices.Equal(l.heard, due[:len(l.heard)]):
		c.Fatalf("%s heard\n%v, and not\n%v", l.name, l.heard, due)
	case l.ending != "" && (!isDenied || !strings.Contains(l.ending, "access rules")):
		c.Fatalf("%s was ended: %s", l.name, l.ending)
	case isDenied:
		return l.ending != ""
	}
	return l.after != 0 && len(l.heard) == len(due)
}

func (c *crowd) awaitListeners(isServed func(prefix string) bool) {
	began := time.Now()
	defer func() { c.Logf("the watchers had heard all %v after the writes", time.Since(began)) }()
	for _, l := range c.listeners {
		if isServed(l.prefix) {
			eventually(c.T, l.name+" has heard all", func() bool { return c.hasHeardAll(l) })
		}
	}
}

func (c *crowd) stopAShard() {
	stopped := charter.Shard(c.random.IntN(crowdShards))
	c.Lose(func(_ string, f frame.Frame) bool { // each server has decoded a frame of its own
		switch f := f.(type) {
		case *frame.Requests:
			f.Calls = slices.DeleteFunc(f.Calls, func(q frame.Call) bool { return q.Shard == stopped && q.Request.Step == nil })
			return len(f.Calls) == 0
		case *frame.ClaimsAsk:
			f.Parts = slices.DeleteFunc(f.Parts, func(p frame.Part) bool { return p.Shard == stopped })
			return len(f.Parts) == 0
		}
		return false
	})
	defer c.Lose(func(string, frame.Frame) bool { return false })
	isServed := func(prefix string) bool {
		return strings.Contains(prefix, "}") && c.Charter.ShardOf([]byte(prefix)) != stopped
	}
	c.write(isServed)
	c.awaitListeners(isServed)
}

func (c *crowd) restartAServer() {
	name := fmt.Sprint("s", 1+c.random.IntN(4))
	c.Stop(name)
	c.write(anyPrefix)
	c.Start(name)
}

func (c *crowd) restartTheGateway() {
	c.stop()
	c.write(anyPrefix)
	c.start(c.T, c.cfg)
}

func (c *crowd) revoke() {
	c.Amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "desk/", Read: []string{"f1"}, Write: []string{"f1"}}}})
	c.revokedAt = must(c.writer.Snapshot(labtest.Context(c)))
}

// playCrowd has watchers join before each fault. Each must get exactly its changes, unless it is denied, and must then be told so.
func playCrowd(t *testing.T, reach func(*crowd, gateway.Config) (web string, kinds []listening)) {
	t.Logf("repeat this with -crowd-seed %d", *crowdSeed)
	c := &crowd{T: t, union: union{labtest.InProcess(t, 4, 4, 5, crowdShards)}, random: rand.New(rand.NewPCG(*crowdSeed, 0)), exists: map[string]bool{}, ctx: t.Context()}
	c.writer = c.Client("c5")
	c.base = must(c.writer.Snapshot(labtest.Context(t)))
	cfg := c.config(t, "c2")
	cfg.Etcd, cfg.HTTP, cfg.Logger = labtest.Address(t), labtest.Address(t), slog.New(slog.DiscardHandler)
	var kinds []listening
	c.web, kinds = reach(c, cfg)
	t.Cleanup(c.alive.Wait)
	faults := []func(){c.stopAShard, c.restartAServer, c.restartTheGateway, c.revoke}
	for _, i := range c.random.Perm(len(faults)) {
		for range 75 {
			c.join(kinds[c.random.IntN(len(kinds))])
		}
		c.addGreedyNeighbours(kinds)
		c.write(anyPrefix)
		c.awaitListeners(anyPrefix)
		t.Logf("fault %d", i)
		faults[i]()
	}
	c.write(anyPrefix)
	c.awaitListeners(anyPrefix)
}

func TestACrowdOfWatchersHearsEveryChange(t *testing.T) {
	t.Parallel()
	playCrowd(t, func(c *crowd, cfg gateway.Config) (string, []listening) {
		g := c.start(t, cfg)
		return g.HTTPAddress(), []listening{c.overHTTP, overEtcd(dial(t, g, nil), false), overEtcd(dial(t, g, nil), true)}
	})
}

func TestToolsACrowdOfWatchersHearsEveryChangeBehindNginx(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "nginx")
	playCrowd(t, func(c *crowd, cfg gateway.Config) (string, []listening) {
		_, address := behindNginx(t, cfg, c.start)
		return address, []listening{c.overHTTP}
	})
}
