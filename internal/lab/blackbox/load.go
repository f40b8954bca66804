package main

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// secret begins every value, so that it can be looked for where no value may be.
const secret = "zq7SECRET"

const (
	burst        = 20 * time.Millisecond // calls leave together this often, so that they race
	callsPerDoor = 512                   // in flight; a door that has as many skips its turns
	// These keep a key's history small enough to decide. They count each door apart, so
	// that one which is cut off leaves the others free to change the key behind its back.
	doubtsPerDoor, doubtsPerKey, callsPerKey = 2, 6, 1500
)

// A hot key is one that all doors fight over, until its next generation takes its place.
type hot struct {
	name                      string
	generation, calls, doubts int
	revision                  int64       // the last that was seen
	unsettled                 map[int]int // by door: writes in flight or in doubt
}

// A load calls every door of a union on a fixed schedule, and keeps the record.
type load struct {
	u       *union
	stopped atomic.Bool
	running sync.WaitGroup

	mu     sync.Mutex
	record []*call
	hot    []*hot
}

func (u *union) startLoad(perSecond int) {
	l := &load{u: u, hot: make([]*hot, max(12, perSecond/25))}
	for slot := range l.hot {
		l.hot[slot] = newHot(slot, 0)
	}
	u.load = l
	for door := range u.doors {
		l.running.Go(func() { l.drive(door, time.Second*time.Duration(len(u.doors))/time.Duration(perSecond)) })
	}
}

func hotName(slot, generation int) string { return fmt.Sprintf("hot/%d/%d", slot, generation) }

func newHot(slot, generation int) *hot {
	return &hot{name: hotName(slot, generation), generation: generation, unsettled: map[int]int{}}
}

func (l *load) drive(door int, gap time.Duration) {
	name := strings.Replace(l.u.name, "false-grant", "false-voucher", 1) // its former name, so that a seed gives the load that it always gave
	source := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, *seed, name, door)))
	r, began, room := rand.New(source), time.Now(), make(chan struct{}, callsPerDoor)
	for n := 0; !l.stopped.Load(); n++ {
		time.Sleep(time.Until(began.Add(time.Duration(n) * gap).Truncate(burst)))
		if len(room) == cap(room) {
			continue
		}
		room <- struct{}{}
		c, settle := l.choose(r, door, n)
		var value []byte
		if c.Kind == "put" {
			size := 32 + r.IntN(1000)
			if r.IntN(400) == 0 {
				size = []int{1 << 20, 300_000, 70_000}[r.IntN(3)]
			}
			value = make([]byte, size)
			must(source.Read(value))
			copy(value, secret)
		}
		patience := l.u.patiences[r.IntN(len(l.u.patiences))]
		l.running.Go(func() {
			l.do(c, value, patience)
			settle()
			<-room
		})
	}
}

// choose returns a door's next call, and what to do once that has ended.
func (l *load) choose(r *rand.Rand, door, n int) (*call, func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	slot := r.IntN(r.IntN(len(l.hot)) + 1) // the first are the hottest
	h := l.hot[slot]
	c := &call{Door: door, Etcd: r.IntN(2) == 0, Kind: "put", Key: h.name}
	switch p := r.IntN(100); {
	case p < 25: // a record that is written once
		c.Key, c.If = fmt.Sprintf("once/%d/%d", door, n), p < 8
		return c, func() {}
	case p < 33 && len(l.record) > 0: // a key that some door has just used, so that every shard has readers
		c.Kind, c.Key = "get", l.record[len(l.record)-1-r.IntN(min(len(l.record), 1000))].Key
		return c, func() {}
	case p < 36:
		c.Kind, c.Key = "get", hotName(slot, r.IntN(h.generation+1))
		return c, func() {}
	case p < 57 || h.unsettled[door] >= doubtsPerDoor:
		c.Kind = "get"
	case p < 72:
	case p < 87:
		c.If, c.Expect = true, h.revision
	case p < 92:
		c.If = true
	case p < 97 || h.revision == 0:
		c.Kind = "delete"
	default:
		c.Kind, c.If, c.Expect = "delete", true, h.revision
	}
	if c.Kind != "get" {
		h.unsettled[door]++
	}
	return c, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if c.doubtful() {
			h.doubts++
		} else if c.Kind != "get" {
			h.unsettled[door]--
		}
		if c.Revision > 0 && c.Kind != "delete" {
			h.revision = c.Revision
		}
		if h.calls++; l.hot[slot] == h && (h.doubts >= doubtsPerKey || h.calls > callsPerKey) {
			l.hot[slot] = newHot(slot, h.generation+1)
		}
	}
}

// do makes a call and records it. By HTTP it waits for the gateway's own time-out.
func (l *load) do(c *call, value []byte, patience time.Duration) {
	if c.Kind == "put" {
		c.Value = digest(value)
	}
	c.Shard, c.Began = shardOf(c.Key, l.u.shards), l.u.now()
	if c.Etcd {
		l.u.doors[c.Door].viaEtcd(c, value, patience)
	} else {
		l.u.doors[c.Door].viaHTTP(c, value)
	}
	c.Ended = l.u.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.record) > 1000 && rand.IntN(len(l.record)/500) != 0 { // a sample of a few thousand
		c.Receipt = ""
	}
	l.record = append(l.record, c)
}

func (l *load) halt() {
	l.stopped.Store(true)
	l.running.Wait()
}

// calls returns the record so far.
func (l *load) calls() []*call {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.record)
}

// A tally sums up the calls that ended in some span of time.
type tally struct {
	answered, unanswered int
	longest              time.Duration
}

func (l *load) tally(from, to time.Duration) (t tally) {
	for _, c := range l.calls() {
		if c.Ended < from || c.Ended >= to {
			continue
		}
		if t.longest = max(t.longest, (c.Ended - c.Began).Round(time.Millisecond)); c.answered() {
			t.answered++
		} else {
			t.unanswered++
		}
	}
	return t
}

// readBack reads every key that was ever named, and returns how many it could not.
func (l *load) readBack() int64 {
	var unread atomic.Int64
	var readers sync.WaitGroup
	keys := byKey(l.calls())
	work, end := make(chan string), time.Now().Add(40*time.Second+time.Duration(len(keys))*time.Second/5000)
	for reader := range 32 * len(l.u.doors) {
		readers.Go(func() {
			for key := range work {
				c := &call{}
				for try := 0; !c.answered() && time.Now().Before(end); try++ {
					sleep(0.05 * float64(min(try, 1)))
					c = &call{Door: (reader + try) % len(l.u.doors), Kind: "get", Key: key}
					l.do(c, nil, 0)
				}
				if !c.answered() {
					unread.Add(1)
				}
			}
		})
	}
	for key := range keys {
		work <- key
	}
	close(work)
	readers.Wait()
	return unread.Load()
}

func byKey(record []*call) map[string][]*call {
	histories := map[string][]*call{}
	for _, c := range record {
		histories[c.Key] = append(histories[c.Key], c)
	}
	return histories
}
