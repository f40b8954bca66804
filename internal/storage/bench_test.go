package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/tuning"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

func benchKey(i int) wire.Hash { return wire.Sum(wire.AppendCount(nil, i)) }

// A load writes to one shard of a real disk.
type load struct {
	*State
	keys  int
	value []byte // nil to write records only
	rng   *rand.Rand
}

func benchStore(b *testing.B) *Store {
	d := got(OpenDisk(b.TempDir(), Options{}))
	b.Cleanup(func() { orPanic(d.Close()) })
	return got(NewStore(d, 256<<20))
}

func newLoad(store *Store, shard charter.Shard, keys int, value []byte) *load {
	l := &load{got(store.State(shard)), keys, value, rand.New(rand.NewPCG(1, uint64(shard)))}
	for first := 0; first < keys; first += 50_000 {
		l.write(min(50_000, keys-first), func(i int) int { return first + i })
		orPanic(errors.Join(l.DropRoots(l.latest.index), l.DropValues(l.latest.index)))
		flush(l.disk)
	}
	return l
}

// write makes n writes and keeps the root. As on a server, the shard's replica
// and its two witnesses each advance.
func (l *load) write(n int, key func(int) int) {
	changes := make([]trie.Record, n)
	for i := range changes {
		c := trie.Record{Key: benchKey(key(i)), Revision: l.latest.index + uint64(i) + 1, Version: 1}
		if l.value != nil {
			l.PutValue(c.Revision, l.value)
			l.PutVersion(c.Revision, 0, testVersion(c.Revision))
			c.Value, c.History = wire.Sum(l.value), wire.Sum(testVersion(c.Revision))
		}
		changes[i] = c
	}
	slices.SortFunc(changes, trie.Compare)
	changes = slices.CompactFunc(changes, func(a, b trie.Record) bool { return a.Key == b.Key })
	from := l.latest
	orPanic(l.Keep(from.index+uint64(n), got(l.Advance(from.Hash, changes)), replica.Link{}))
	got(l.Advance(from.Hash, changes))
	got(l.Advance(from.Hash, changes))
}

// root writes 128 random keys, and collects what is older than lag roots.
func (l *load) root(lag uint64) {
	l.write(128, func(int) int { return l.rng.IntN(l.keys) })
	old := l.latest.index - min(l.latest.index, 128*lag)
	orPanic(errors.Join(l.DropRoots(old), l.DropValues(old)))
}

// committer returns a commit that lets a few syncs run behind it, as a server does.
func committer(b *testing.B, d Disk) func() {
	syncs, done := make(chan func() error, 8), make(chan struct{})
	go func() {
		defer close(done)
		for synced := range syncs {
			orPanic(synced())
		}
	}()
	b.Cleanup(func() { close(syncs); <-done })
	return func() { syncs <- got(d.Commit()) }
}

func BenchmarkState(b *testing.B) {
	for _, keys := range []int{2_000, 1_000_000} {
		b.Run(fmt.Sprint(keys, "keys"), func(b *testing.B) {
			l := newLoad(benchStore(b), 1, keys, nil)
			b.Run("Get", func(b *testing.B) {
				hashed := make([]wire.Hash, keys)
				for i := range hashed {
					hashed[i] = benchKey(i)
					got(l.Get(l.latest.Hash, hashed[i]))
				}
				for i := 0; b.Loop(); i++ {
					got(l.Get(l.latest.Hash, hashed[i%keys]))
				}
			})
			b.Run("GetUncached", func(b *testing.B) {
				cold := got(got(NewStore(l.disk, 1<<20)).State(1))
				for b.Loop() {
					got(cold.Get(l.latest.Hash, benchKey(l.rng.IntN(keys))))
				}
			})
			b.Run("Root", func(b *testing.B) {
				commit, size := committer(b, l.disk), 0
				for b.Loop() {
					l.root(16)
					size += l.disk.Pending()
					commit()
				}
				b.ReportMetric(float64(size)/float64(b.N)/128, "disk-B/write")
			})
		})
	}
}

// BenchmarkCommit syncs batches of one size, one after another.
func BenchmarkCommit(b *testing.B) {
	for _, size := range []int{2_000, 6_000, 14_000, 50_000} {
		b.Run(fmt.Sprint(size, "bytes"), func(b *testing.B) {
			d := got(OpenDisk(b.TempDir(), Options{}))
			defer func() { orPanic(d.Close()) }()
			value, before := bytes.Repeat([]byte{7}, size), tuning.ProcessorTime()
			var waits []time.Duration
			for i := uint64(0); b.Loop(); i++ {
				start := time.Now()
				d.Set(nodeKey(i), value)
				flush(d)
				waits = append(waits, time.Since(start))
			}
			slices.Sort(waits)
			b.ReportMetric(float64((tuning.ProcessorTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
		})
	}
}

// BenchmarkSustained writes 1 KiB values to 8 shards as fast as it can, and
// reports what the disk makes of it. Run it for some tens of seconds.
func BenchmarkSustained(b *testing.B) {
	store, value := benchStore(b), make([]byte, 1024)
	var loads []*load
	for shard := range charter.Shard(8) {
		loads = append(loads, newLoad(store, shard, 20_000, value))
	}
	commit, worst := committer(b, store.disk), time.Duration(0)
	for i := 0; b.Loop(); i++ {
		start := time.Now()
		loads[i%len(loads)].root(500)
		commit()
		worst = max(worst, time.Since(start))
	}
	size, written := store.disk.(interface{ Usage() (uint64, uint64) }).Usage()
	b.ReportMetric(float64(128*b.N)/b.Elapsed().Seconds(), "writes/s")
	b.ReportMetric(float64(written)/1e6, "index-written-MB")
	b.ReportMetric(float64(size)/1e6, "disk-MB")
	b.ReportMetric(float64(worst.Milliseconds()), "worst-ms")
}

// BenchmarkSnapshot fetches a shard of 200,000 values of 1 KiB onto an empty disk.
func BenchmarkSnapshot(b *testing.B) {
	from := newLoad(benchStore(b), testShard, 200_000, make([]byte, 1024))
	trips := 0
	for b.Loop() {
		to := got(benchStore(b).State(testShard))
		commit := committer(b, to.disk)
		for f := got(to.Fetch(from.Latest())); f.Want() != nil; trips++ {
			orPanic(f.Receive(Supply(from.disk, testShard, f.Want())))
			commit()
		}
		orPanic(to.Keep(from.latest.index, from.latest.Hash, replica.Link{}))
	}
	b.ReportMetric(float64(trips)/float64(b.N), "round-trips")
}
