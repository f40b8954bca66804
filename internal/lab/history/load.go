package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
)

// A Door is a way into the union: a [client.Client], or a gateway.
type Door interface {
	Start(op client.Op, timeout time.Duration, done func(*client.Result, error))
}

// maxRivals bounds the clients that share a key, and with it the search.
const maxRivals = 8

// A Workload has clients contend for a few fresh keys on every shard with gets,
// puts, swaps, creates and deletes.
type Workload struct {
	Charter      *charter.Charter
	Clients      []*client.Client
	Doors        []Door // further clients, such as gateways
	KeysPerShard int
	// Inserts is the percentage of calls that instead create a key which nothing else
	// writes, so that no later write can hide its loss.
	Inserts int
	Every   time.Duration // between one client's calls
	Timeout time.Duration // of an operation
	Seed    uint64
	Prefix  string // of every key
}

// A Load is a workload that is running and being recorded.
type Load struct {
	*Recorder
	workload Workload
	doors    []Door
	keys     []string // key i is on shard i / KeysPerShard
	stopping chan struct{}
	running  sync.WaitGroup

	mu    sync.Mutex
	fresh *progress
}

// progress counts, by shard, the answers to operations that began after a mark.
type progress struct{ reads, writes []int }

// A lane is one client's reads, or its writes, of one key. It has one operation
// at a time, which keeps the search small. Reads have their own, so that they go
// on at a server that is cut off and leaves writes hanging: that is where a
// stale answer would come from.
type lane struct {
	busy bool
	seen uint64 // the revision that its last answer showed
}

// Start starts the workload.
func (w Workload) Start() *Load {
	l := &Load{Recorder: NewRecorder(), workload: w, stopping: make(chan struct{}), keys: make([]string, w.Charter.Shards()*w.KeysPerShard)}
	for i, n := 0, 0; i < len(l.keys); n++ {
		key := fmt.Sprintf("%s%x/%d", w.Prefix, w.Seed, n)
		if int(w.Charter.ShardOf([]byte(key))) == i/w.KeysPerShard {
			l.keys[i] = key
			i++
		}
	}
	for _, c := range w.Clients {
		l.doors = append(l.doors, c)
	}
	l.doors = append(l.doors, w.Doors...)
	l.Mark()
	for number := range l.doors {
		l.running.Go(func() { l.drive(number) })
	}
	return l
}

// Stop waits for the operations in flight, and returns the history.
func (l *Load) Stop() History {
	select {
	case <-l.stopping:
	default:
		close(l.stopping)
	}
	l.running.Wait()
	return l.History()
}

// Mark restarts the count that Served looks at.
func (l *Load) Mark() {
	l.mu.Lock()
	defer l.mu.Unlock()
	shards := l.workload.Charter.Shards()
	l.fresh = &progress{make([]int, shards), make([]int, shards)}
}

// Served returns nil once every shard has answered n reads and applied n writes
// that began after the latest Mark.
func (l *Load) Served(n int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for shard, reads := range l.fresh.reads {
		if writes := l.fresh.writes[shard]; min(reads, writes) < n {
			return fmt.Errorf("shard %d has served %d reads and %d writes, of %d each", shard, reads, writes, n)
		}
	}
	return nil
}

func (l *Load) drive(number int) {
	w := l.workload
	rng := rand.New(rand.NewPCG(w.Seed, uint64(number)))
	lanes := make([]struct{ reads, writes lane }, len(l.keys))
	ticker := time.NewTicker(w.Every)
	defer ticker.Stop()
	for n := 0; ; n++ {
		select {
		case <-ticker.C:
		case <-l.stopping:
			return
		}
		if w.Inserts > 0 && rng.IntN(100) < w.Inserts {
			key := fmt.Appendf(nil, "%s%x/%s%d.%d", w.Prefix, w.Seed, insertMark, number, n)
			l.send(number, client.Op{Kind: client.Put, Key: key, Value: bytes.Repeat(key, 1+rng.IntN(32)), If: true}, new(lane), new(int))
			continue
		}
		key := rng.IntN(len(l.keys))
		for tries := 0; (key+number)%len(l.doors) >= maxRivals && tries < 100; tries++ {
			key = rng.IntN(len(l.keys))
		}
		op := client.Op{Kind: client.Put, Key: []byte(l.keys[key]), Value: fmt.Appendf(nil, "%d.%d", number, n)}
		l.mu.Lock()
		own, seen := &lanes[key].writes, max(lanes[key].reads.seen, lanes[key].writes.seen)
		counts := l.fresh.writes
		switch draw := rng.IntN(100); {
		case draw < 55:
			op.Kind, op.Value, own, counts = client.Get, nil, &lanes[key].reads, l.fresh.reads
			op.Undated = draw%2 == 0 // so that both ways of reading meet the faults
		case draw < 75: // a plain put
		case draw < 90:
			op.If, op.Expect = true, seen
		case draw < 94:
			op.If = true
		case draw < 97:
			op.Kind, op.Value = client.Delete, nil
		default:
			op.Kind, op.Value, op.If, op.Expect = client.Delete, nil, true, seen
		}
		busy := own.busy
		own.busy = true
		l.mu.Unlock()
		if !busy {
			l.send(number, op, own, &counts[key/w.KeysPerShard])
		}
	}
}

func (l *Load) send(number int, op client.Op, own *lane, count *int) {
	end := l.Begin(number, op)
	l.running.Add(1)
	l.doors[number].Start(op, l.workload.Timeout, func(r *client.Result, err error) {
		defer l.running.Done()
		end(r, err)
		l.mu.Lock()
		defer l.mu.Unlock()
		if own.busy = false; err != nil {
			return
		}
		if own.seen = r.Revision; r.Conflict {
			return
		}
		if *count++; op.Kind == client.Put {
			own.seen = r.Index
		}
	})
}
