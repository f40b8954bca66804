package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	callTimeout = 13 * time.Second // a gateway gives up after 10
	maxValue    = 1 << 20
	prefix      = "k/"
	unrecorded  = "unrecorded-"    // begins the keys whose writes are not in the record
	marker      = "PROMISED-VALUE" // begins every value that is not empty
)

var oddKeys = []string{prefix + strings.Repeat("x", 1024-len(prefix)), prefix + "\x00\xff\n", prefix + "../%2F?#é ", prefix + "/"}

// A recorder makes calls, and keeps each with its answer.
type recorder struct {
	began   time.Time
	shardOf func(key string) int
	inLull  atomic.Bool // the load sends nothing, and a bank hardly pays

	mu    sync.Mutex
	calls []*Call
	ids   int
	known map[string]seen     // the newest that any caller has seen of a key
	sent  map[sizedKey]string // the digest of each value that was put
	fresh []string            // keys that are written once
}

type seen struct {
	rev   int64
	value []byte // if it is small
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

// record returns the calls that have ended.
func (r *recorder) record() []*Call {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.calls)
}

func (r *recorder) keep(c *Call, value []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ids++
	c.Shard = r.shardOf(c.Key)
	c.ID, r.calls = r.ids, append(r.calls, c)
	if c.answered() && c.Op != "history" && c.Rev > r.known[c.Key].rev {
		if c.Outcome != wrote || len(value) > 4096 {
			value = nil
		}
		r.known[c.Key] = seen{c.Rev, value}
	}
}

// strike takes a call out of the record.
func (r *recorder) strike(c *Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls = slices.DeleteFunc(r.calls, func(other *Call) bool { return other == c })
}

// wasSent reports whether any put had the value with a digest.
func (r *recorder) wasSent(digest string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(slices.Collect(maps.Values(r.sent)), digest)
}

// A sizedKey names a value: no two puts on a key have the same size, unless they are empty.
type sizedKey struct {
	key  string
	size int
}

func (k sizedKey) value() []byte {
	value := make([]byte, k.size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, k))).Read(value) // it cannot fail
	copy(value, marker)
	return value
}

// newValue gives a put the size nearest to its own that its key has not had, and returns the value of that size.
func (r *recorder) newValue(c *Call) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	step := 1
	if c.Size > maxValue/2 {
		step = -1
	}
	for c.Size > 0 && r.sent[sizedKey{c.Key, c.Size}] != "" {
		c.Size += step
	}
	name := sizedKey{c.Key, c.Size}
	value := name.value()
	c.Value = digest(value)
	r.sent[name] = c.Value
	return value
}

// valueOf returns the digest of the value of a size that was put on a key.
func (r *recorder) valueOf(key string, size int) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return cmp.Or(r.sent[sizedKey{key, size}], fmt.Sprint(size, " bytes that nobody sent"))
}

// do makes a call, and keeps it.
func (r *recorder) do(ctx context.Context, g *gateway, c *Call, ifValue []byte) *Call {
	var value []byte
	if c.Op == "put" {
		value = r.newValue(c)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	c.Firm, c.Start = g.Firm, r.now()
	switch {
	case c.Op == "history":
		g.history(ctx, c, r.valueOf)
	case c.Door == "etcd":
		g.byEtcd(ctx, c, value, ifValue)
	default:
		g.byHTTP(ctx, c, value)
	}
	c.End = r.now()
	r.keep(c, value)
	return c
}

// A mix says what a load is made of.
type mix struct {
	rate int  // calls a second
	lean bool // mostly reads, and no large values: for high rates
}

// next draws a call.
func (r *recorder) next(rng *rand.Rand, m mix) (c *Call, ifValue []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c = &Call{Door: []string{"http", "etcd"}[rng.IntN(2)], Op: "get", IfRev: always}
	size := 32 + rng.IntN(2000)
	if n := rng.IntN(1000); n < 3 && !m.lean {
		size = 1 << 20
	} else if n < 20 && !m.lean {
		size = 32 + rng.IntN(200<<10)
	}
	readOnly := m.lean && rng.IntN(100) < 55
	switch n := rng.IntN(100); {
	case n < 15 && !readOnly:
		c.Op, c.Size, c.IfRev, c.Key = "put", size, 0, fmt.Sprint(prefix, "once-", len(r.fresh))
		r.fresh = append(r.fresh, c.Key)
		return c, nil
	case n < 22 && len(r.fresh) > 0:
		c.Key = r.fresh[rng.IntN(len(r.fresh))]
		return c, nil
	case n < 30 && len(r.fresh) > 0:
		c.Key = r.fresh[len(r.fresh)-1-rng.IntN(min(len(r.fresh), 50))]
		return c, nil
	case n < 33:
		c.Key = oddKeys[rng.IntN(len(oddKeys))]
	case n < 65:
		c.Key = fmt.Sprint(prefix, "warm-", rng.IntN(m.rate))
	default:
		c.Key = fmt.Sprint(prefix, "hot-", rng.IntN(max(6, m.rate/50)))
	}
	last := r.known[c.Key]
	switch n := rng.IntN(100); {
	case n < 42 || readOnly:
	case n < 45 && !m.lean:
		c.Op, c.Door = "history", "http"
	case n < 48:
		c.Op = "put" // an empty value
	case n < 70:
		c.Op, c.Size, c.WantPrev = "put", size, c.Door == "etcd" && n < 54
	case n < 74 && c.Door == "etcd" && len(last.value) > 0:
		c.Op, c.Size, c.IfValue, ifValue = "put", size, digest(last.value), last.value
	case n < 86:
		c.Op, c.Size, c.IfRev = "put", size, last.rev
	case n < 92:
		c.Op, c.Size, c.IfRev = "put", size, 0
	case n < 95 && last.rev > 0:
		c.Op, c.IfRev = "delete", last.rev
	default:
		c.Op = "delete"
	}
	return c, ifValue
}

// load sends calls on a fixed schedule until stop is called. Each gateway has a bounded number under way
// for each shard, so that a shard that is down holds up no other.
func (r *recorder) load(ctx context.Context, gateways []*gateway, shards int, m mix, rng *rand.Rand) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	underWay := make([]atomic.Int32, len(gateways)*shards)
	limit := int32(max(25, 4*m.rate/len(underWay)))
	var wg sync.WaitGroup
	wg.Go(func() {
		for due := time.Now(); sleep(running, time.Until(due)); due = due.Add(time.Second / time.Duration(m.rate)) {
			if r.inLull.Load() {
				continue
			}
			c, ifValue := r.next(rng, m)
			g := rng.IntN(len(gateways))
			if n := &underWay[g*shards+shardOf(c.Key, shards)]; n.Load() < limit {
				n.Add(1)
				wg.Go(func() {
					r.do(ctx, gateways[g], c, ifValue)
					n.Add(-1)
				})
			}
		}
	})
	if shards >= manyShards {
		keys, own := keyOfEachShard(shards), rand.New(rand.NewPCG(*seed, 0))
		wg.Go(func() {
			paced(min(shards/2, 200), func(n int, rng *rand.Rand) {
				wg.Go(func() { // so that shards which are down hold up no other
					r.do(ctx, pick(rng, gateways), &Call{Door: "http", Op: "put", Key: keys[n%shards], Size: 32, IfRev: always}, nil)
					r.do(ctx, pick(rng, gateways), &Call{Door: "etcd", Op: "get", Key: keys[n%shards], IfRev: always}, nil)
				})
			})(running, own)
		})
	}
	return func() { cancel(); wg.Wait() }
}

// Among manyShards the draws would leave some without calls, so the load also goes round them all.
const manyShards = 64

func keyOfEachShard(shards int) []string {
	keys := make([]string, shards)
	for n := 0; slices.Contains(keys, ""); n++ {
		key := fmt.Sprint(prefix, "round-", n)
		keys[shardOf(key, shards)] = key
	}
	return keys
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err() == nil
}
