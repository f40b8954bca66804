package server

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/tuning"
	"quayside.example/ledgerwatch/replica"
)

// Further ways to have something small keep much memory alive, or take much time. A test that counts
// the memory or the processor time of the whole process is not parallel.

// The leader runs correctly, and pads each parcel: with a feed of a stream that nobody follows, or with values that no entry names.
func TestPaddedParcelsAreNotKeptInMemory(t *testing.T) {
	const writes, padding = 60, 4
	value := make([]byte, replica.MaxValue)
	for name, pad := range map[string]func(p *frame.Parcel){
		"a feed": func(p *frame.Parcel) {
			p.Feeds = append(slices.Clone(p.Feeds), frame.Feed{Run: make([]byte, padding*len(value))})
		},
		"values": func(p *frame.Parcel) {
			p.Items = slices.Clone(p.Items)
			for i, item := range p.Items {
				if item.Reply != nil {
					p.Items[i].Values = slices.Repeat([][]byte{value}, padding)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUnion(t, longRetention)
			u.confirm()
			u.switchOff(2) // so that the client's receipts wait, and the log is kept
			u.lose(func(from, to charter.ID, f frame.Frame) bool {
				p, ok := f.(*frame.Parcel)
				if ok = ok && from == u.seats[0] && p.CarriesEntry(); ok {
					padded := *p
					pad(&padded)
					u.deliver(from, to, &padded)
				}
				return ok
			})
			before := liveBytes()
			var results []*session.Result
			for i := range writes {
				results = append(results, u.do(session.Op{Kind: replica.Put, Key: fmt.Append(nil, "key ", i), Value: []byte("v")}))
			}
			u.intercept = nil
			u.run(time.Second)
			if held := liveBytes() - before; held > 96<<20 {
				t.Errorf("after %d small writes, the follower and the client hold %d MiB", writes, held>>20)
			}
			runtime.KeepAlive(u)
			runtime.KeepAlive(results)
		})
	}
}

// The rogue fills its share of a client's receipts with marks that cost the most to keep in order.
func TestNoOrderOfMarksTakesAClientsGoroutine(t *testing.T) {
	skipUnderRaceDetector(t)
	const lasts = 20 * time.Second
	for name, point := range map[string]func(u *union, n uint64) chain.Point{
		"scattered": func(u *union, n uint64) chain.Point { return chain.Point{Position: 1 + n*7919%65536} },
		"scattered ahead": func(u *union, n uint64) chain.Point {
			return chain.Point{Number: u.stream(2).Number, Position: 1<<30 + n*7919%(1<<20)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUnion(t, longRetention)
			runtime.GC()
			var spent time.Duration
			timed := func(work func()) {
				before := tuning.ProcessorTime()
				work()
				spent += tuning.ProcessorTime() - before
			}
			handle := func(from charter.ID, f frame.Frame) {
				b, _ := frame.Encode(u.checkers[u.client], f)
				decoded, err := frame.Decode(u.checkers[u.client], from, u.client, b)
				u.must(err)
				timed(func() { u.session.Handle(transport.Peer{Member: from}, decoded) })
			}
			u.lose(func(from, to charter.ID, f frame.Frame) bool {
				if to == u.client {
					handle(from, f)
				}
				return to == u.client
			})
			u.every(moment, func() { timed(u.session.Tick) })
			var n uint64
			for end := u.now + lasts; u.now < end; u.step() {
				if held, _ := u.session.Unconfirmed(); held <= 7*frame.MaxItems {
					handle(u.seats[2], u.marks(2, frame.MaxItems, func(int) chain.Point { n++; return point(u, n) }))
				}
			}
			if spent > lasts/8 {
				t.Errorf("%d marks took %v of the client's goroutine in %v", n, spent.Round(time.Millisecond), lasts)
			}
			u.expectTruth()
		})
	}
}

// The rogue says that it leads, and that the shard has no root yet.
func TestSuccessorIsNotReadyOnOneHoldersWordThatThereAreNoRecords(t *testing.T) {
	u, spare := movingUnion(t)
	index, root := u.shard(0).state.Latest()
	u.every(time.Second, func() {
		u.deliver(u.seats[0], spare, &frame.Invite{Seat: 2, Leads: true})
		u.deliver(u.seats[1], spare, &frame.Invite{Seat: 2, Index: index, Root: root})
	})
	ready := false
	u.observe(func(_, _ charter.ID, f frame.Frame) {
		progress, ok := f.(*frame.Progress)
		ready = ready || ok && progress.Ready
	})
	u.await(patience, "it has begun to fetch, or is ready", func() bool { l := u.nodes[spare].learning.of[0]; return ready || l != nil && l.fetch != nil })
	u.keep(patience, "it is not ready, as nobody supplies the records", func() bool { return !ready })
}

// As TestReceiptsOfABusyKeyAreLookedUpInTime, but seat 1 is a rogue, and tries to use up what seat 2 allows for such work. Its own
// client asks for lookups without end. And it sends the honest client true marks from all over its old log, which that client must report.
func TestRogueCannotStarveTheLookingUpOfReceipts(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	log := u.shard(1).log
	var old []chain.Point
	for len(old) < 128 {
		for range 1000 {
			u.shard(1).logEvent(replica.Forget, 0)
		}
		u.run(TickEvery)
		old = append(old, log.Last)
	}
	lookup := frame.Sighting{Stream: u.head(0).Stream, Reply: u.receipt().Entry}
	u.run(forgotten)
	u.confirm()
	u.cutOff(2)
	for range 1000 {
		u.put(theKey, truth)
	}
	u.run(patience)
	u.intercept = nil
	u.every(TickEvery, func() {
		u.deliver(u.clientOf(1), u.seats[2], &frame.Report{Streams: slices.Repeat([]frame.Sighting{lookup}, 16)})
		u.deliver(u.seats[1], u.client, u.marks(1, len(old), func(i int) chain.Point { return old[i] }))
	})
	u.loseDisk(0, storage.NewMemory(), 2)
	began := u.now
	u.await(promised, "every result is confirmed", func() bool { return !u.session.AwaitsResult(began) })
	if u.missed() > 0 {
		t.Fatalf("true writes were given up\n%s", u)
	}
}
