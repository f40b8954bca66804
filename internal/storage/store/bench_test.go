package store_test

import (
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

var benchRecords = flag.Int("records", 200_000, "the `number` of records in the shard of a benchmark")

const benchCacheBytes = 32 << 20

// A load drives one shard on a real disk. Its clock gains 20 ms with each request, so that values and versions
// expire while it runs. It times only the Store: not the making of requests, nor the wait for a sync.
type load struct {
	*server
	random *rand.Rand
	zipf   *rand.Zipf
	keys   int
	seq    uint64
	proof  []byte

	spent, worst time.Duration
	written      int
}

func realServer(b *testing.B, u *truth) *server {
	d := must(disk.Open(b.TempDir(), disk.Options{}))
	b.Cleanup(func() { orPanic(d.Close()) })
	return u.serverOn(d, benchCacheBytes)
}

func loadOn(s *server) *load {
	l := &load{server: s, random: rand.New(rand.NewPCG(1, 2)), proof: make([]byte, 2600)}
	l.zipf = rand.NewZipf(l.random, 1.01, 1, uint64(*benchRecords-1))
	return l
}

func newLoad(b *testing.B) *load {
	l := loadOn(realServer(b, newTruth()))
	for l.keys < *benchRecords {
		l.step(128, 100, 0)
	}
	return l
}

func (l *load) timed(call func()) {
	start := time.Now()
	call()
	l.spent, l.worst = l.spent+time.Since(start), max(l.worst, time.Since(start))
}

// scatteredKey has 32 bytes, in no order.
func scatteredKey(i int) []byte {
	hash := wire.Sum(wire.AppendCount(nil, i))
	return hex.AppendEncode(nil, hash[:16])
}

// entry makes an entry in which so many requests of a hundred are inserts and puts. One signature covers its writes.
func (l *load) entry(requests, inserts, puts int) *reference.Entry {
	calls := make([]referencetest.Call, requests)
	var writes []*reference.Request
	for i := range calls {
		q, luck, key := &calls[i], l.random.IntN(100), int(l.zipf.Uint64())
		if luck < inserts {
			key = l.keys
			l.keys++
		}
		q.Request = reference.Request{Op: reference.Get, Client: l.truth.client.Signer.Member, Key: scatteredKey(key)}
		if luck < inserts+puts {
			l.seq++
			q.Op, q.Seq, q.Done, q.Beside = reference.Put, l.seq, l.seq, fmt.Appendf(nil, "%01040d", l.seq)
			q.SetValue(q.Beside)
			writes = append(writes, &q.Request)
		}
	}
	if len(writes) > 0 {
		reference.SignWrites(l.truth.client.Signer, writes)
		writes[0].Signed(l.truth.checker) // as a server does on another goroutine
	}
	l.truth.now += reference.Time(requests) * reference.Time(20*time.Millisecond)
	return l.truth.ledger.Append(l.truth.now, calls...)
}

func (l *load) step(requests, inserts, puts int) {
	e := l.entry(requests, inserts, puts)
	var o *reference.Outcome
	l.timed(func() { l.Append(e, store.Note{}) })
	l.timed(func() {
		o = l.Run()
		for i := range o.Results {
			l.Value(&o.Results[i].Record)
		}
	})
	l.timed(func() { l.Settle(store.Final{Point: o.Point, Checkpoint: o.Checkpoint, Proof: l.proof}) })
	l.timed(func() {
		l.Truncate(l.truth.now - reference.Time(10*time.Minute))
		l.store.Maintain(l.truth.now)
		l.store.EndBatch()
	})
	l.written += l.disk.Pending()
	l.commit()
}

func (l *load) report(b *testing.B, unit string, count int) {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	b.ReportMetric(float64(l.spent.Microseconds())/float64(count), "store-µs/"+unit)
	b.ReportMetric(float64(l.written)/float64(count), "bytes/"+unit)
	b.ReportMetric(float64(l.worst.Microseconds())/1000, "worst-call-ms")
	b.ReportMetric(float64(m.HeapAlloc>>20), "heap-MiB")
	l.spent, l.worst, l.written = 0, 0, 0
}

// BenchmarkShard appends, runs and settles entries of 16 requests, with a sync for each, and then fills another copy.
func BenchmarkShard(b *testing.B) {
	l := newLoad(b)
	l.spent, l.worst, l.written = 0, 0, 0
	for _, mix := range []struct {
		name          string
		inserts, puts int
	}{{"peak", 11, 10}, {"writes", 50, 50}} {
		b.Run(mix.name, func(b *testing.B) {
			for b.Loop() {
				l.step(16, mix.inserts, mix.puts)
			}
			l.report(b, "call", 16*b.N)
		})
	}
	b.Run("fill", func(b *testing.B) {
		for b.Loop() {
			s := realServer(b, l.truth)
			s.FillTo(l.Final())
			for want := s.FillWant(); want != nil; want = s.FillWant() {
				var reply []byte
				l.timed(func() { reply = l.Supply(want) })
				l.timed(func() { orPanic(s.FillTake(reply)) })
				l.written += s.disk.Pending()
				s.commit()
			}
		}
		l.report(b, "record", l.keys*b.N)
	})
}

// BenchmarkIdle is one second of 750 idle shards.
func BenchmarkIdle(b *testing.B) {
	const shards = 750
	c, _ := chartertest.New(4, 4, 1, shards)
	l := &load{server: realServer(b, &truth{checker: charter.NewChecker(c)}), proof: make([]byte, 2600)}
	for now := founding; b.Loop(); now += reference.Time(time.Second) {
		for shard := range charter.Shard(shards) {
			own := l.store.Copy(shard)
			e := (&referencetest.Ledger{Charter: c, Shard: shard, Head: own.Head()}).Append(now)
			l.timed(func() {
				own.Append(e, store.Note{})
				o := own.Run()
				own.Settle(store.Final{Point: o.Point, Checkpoint: o.Checkpoint, Proof: l.proof})
				own.Truncate(now - reference.Time(time.Minute))
			})
		}
		for range 20 {
			l.timed(func() { l.store.Maintain(now) })
		}
		l.timed(l.store.EndBatch)
		l.written += l.disk.Pending()
		l.commit()
	}
	l.report(b, "tick", shards*b.N)
}
