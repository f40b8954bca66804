package fetch_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

var (
	union, _ = chartertest.New(4, 4, 1, 2)
	source   = fetch.Source{Server: 2, Wait: time.Second}
)

// A line is a fetcher's host. It holds the want that was sent last.
type line struct {
	now  time.Duration
	want *frame.Want
}

func (l *line) Now() time.Duration                   { return l.now }
func (l *line) Send(_ transport.Peer, f frame.Frame) { l.want = f.(*frame.Want) }

// ledger returns a copy with so many entries that they need several answers, and those entries.
func ledger(t *testing.T, data string) (*store.Copy, []*reference.Entry) {
	s, err := store.Open(disk.NewMemory(), charter.NewChecker(union), 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	l, client := referencetest.Ledger{Charter: union}, referencetest.NewClient(union, "c1", 1)
	var entries []*reference.Entry
	for range 10 {
		e := l.Append(1, client.Put(referencetest.Key(union, 0, "k"), strings.Repeat(data, reference.MaxValue)))
		s.Copy(0).Append(e, store.Note{})
		entries = append(entries, e)
	}
	return s.Copy(0), entries
}

func TestEntriesComeWholeOrNotAtAll(t *testing.T) {
	supplier, entries := ledger(t, "a")
	_, rivals := ledger(t, "b")
	for name, lie := range map[string]func(*frame.Supply){
		"honest":  nil,
		"nothing": func(s *frame.Supply) { s.Entries = nil },
		"one is left out": func(s *frame.Supply) {
			s.Entries = slices.DeleteFunc(s.Entries, func(e *reference.Entry) bool { return e.Index == 5 })
		},
		"one is of a rival": func(s *frame.Supply) { s.Entries[0] = rivals[s.Entries[0].Index-1] },
	} {
		host := new(line)
		f := fetch.New(host, fetch.NewPool(1<<20, 0), 0)
		var got []*reference.Entry
		f.Entries(source, fetch.Stretch{To: entries[9].Point(), Floor: 1}, func(entries []*reference.Entry, _ bool) { got = entries })
		for f.IsBusy() {
			s := fetch.Supply(supplier, host.want)
			if lie != nil {
				lie(s)
			}
			f.Take(source.Server, s)
		}
		isWhole := slices.EqualFunc(got, entries[1:], func(a, b *reference.Entry) bool { return a.Point() == b.Point() })
		if lie == nil && !isWhole || lie != nil && got != nil {
			t.Errorf("%s: %d entries came", name, len(got))
		}
	}
}

func TestOnlyTheAwaitedAnswerEndsAFetch(t *testing.T) {
	host, ended := new(line), 0
	f := fetch.New(host, fetch.NewPool(1<<20, 0), 0)
	f.Records(source, nil, func([]byte) { ended++ })
	f.Take(source.Server+1, fetch.Refuse(host.want))
	f.Take(source.Server, &frame.Supply{ID: host.want.ID + 1})
	if f.Tick(); ended != 0 {
		t.Fatal("another server's answer, or that to another want, has ended the fetch")
	}
	host.now += 2 * source.Wait
	f.Tick()
	if f.Take(source.Server, fetch.Refuse(host.want)); ended != 1 {
		t.Errorf("after its time-out and a late answer, the fetch has ended %d times", ended)
	}
}

func TestAnUrgentFetchEndsByTheTimeOutOfNow(t *testing.T) {
	for _, isUrgent := range []bool{true, false} {
		host := new(line)
		f := fetch.New(host, fetch.NewPool(1<<20, 0), 0)
		f.Records(fetch.Source{Server: 2, Urgent: isUrgent, Wait: time.Minute}, nil, func([]byte) {})
		host.now += 5 * time.Second
		f.Shorten(4 * time.Second)
		if f.Tick(); f.IsBusy() == isUrgent {
			t.Errorf("urgent and still under way are both %t", isUrgent)
		}
	}
}

func TestOnlyASyncedReceiptOfThisShardIsBelieved(t *testing.T) {
	for _, tc := range []struct {
		shard            charter.Shard
		synced, believed bool
	}{{0, true, true}, {1, true, false}, {0, false, false}} {
		e, host := epochtest.AtHome(union, tc.shard, 1), new(line)
		vouch := epoch.Vouch{Point: reference.Point{Index: 1}, Results: wire.Hash{1}, NeedsNonce: tc.synced}
		final := epoch.Final{Epoch: epochtest.Certify(union, e), Vouches: *epochtest.Vouches(union, &e, vouch)}
		f, believed := fetch.New(host, fetch.NewPool(1<<20, 0), 0), false
		f.Newest(source, charter.NewChecker(union), func(f *epoch.Final) { believed = f != nil })
		if f.Take(source.Server, &frame.Supply{ID: host.want.ID, Bytes: final.Append(nil)}); believed != tc.believed {
			t.Errorf("%+v: believed is %v", tc, believed)
		}
	}
}

func TestAPoolKeepsToItsRate(t *testing.T) {
	const rate, part = 1 << 20, 64 << 10
	host, pool, fetched := new(line), fetch.NewPool(rate, 0), 0
	for f := fetch.New(host, pool, 0); host.now < 10*time.Second; host.now += 10 * time.Millisecond {
		for pool.HasRoom(host.now) {
			f.Records(source, nil, func(reply []byte) { fetched += len(reply) })
			f.Take(source.Server, &frame.Supply{ID: host.want.ID, Bytes: make([]byte, part)})
		}
	}
	if fetched < 9*rate || fetched > 10*rate+part {
		t.Errorf("%d bytes were fetched in 10 s, at a rate of %d", fetched, rate)
	}
}

func TestAKeptAnswerDoesNotTimeOutButCanBeCancelled(t *testing.T) {
	const size = 64 << 10
	host, fetched := new(line), 0
	f := fetch.New(host, fetch.NewPool(1<<20, 0), 0)
	keep := func(from fetch.Source, by charter.ID) bool {
		f.Records(from, nil, func(reply []byte) { fetched += len(reply) })
		return f.Keep(by, &frame.Supply{ID: host.want.ID, Bytes: make([]byte, size)})
	}
	if keep(fetch.Source{Server: 2, Urgent: true}, 2) || keep(source, 3) || !keep(source, 2) {
		t.Fatal("it must keep an answer only if that is awaited, and not urgent")
	}
	host.now += 2 * source.Wait
	if f.Tick(); !f.HasKept() || fetched > 0 {
		t.Fatal("the answer has not waited")
	}
	if f.TakeKept(); fetched != size || f.IsBusy() {
		t.Fatalf("%d bytes have come", fetched)
	}
	keep(source, 2)
	if f.Cancel(); f.HasKept() {
		t.Error("the answer to a cancelled fetch is still kept")
	}
}

// K43. A rogue on real processes reaches only some of a server's shards at one time. This one supplies all of them in turn, and finishes none.
func TestOneSourceFillsNoMoreThanItsBoundInAllShardsTogether(t *testing.T) {
	const shards, length = 256, 8
	type hoard struct {
		line
		*fetch.Fetcher
		entries []*reference.Entry
		given   int
	}
	heavy := slices.Repeat([]referencetest.Call{referencetest.NewClient(union, "c1", 1).Put("k", strings.Repeat("a", reference.MaxValue))}, 4)
	pool, hoards := fetch.NewPool(1<<20, 0), make([]hoard, shards)
	for i := range hoards {
		h, l := &hoards[i], referencetest.Ledger{Charter: union, Shard: charter.Shard(i)}
		for range length {
			h.entries = append(h.entries, l.Append(1, heavy...))
		}
		h.Fetcher = fetch.New(&h.line, pool, l.Shard)
		h.Entries(fetch.Source{Server: source.Server, Urgent: true}, fetch.Stretch{To: l.Head}, func([]*reference.Entry, bool) {})
	}
	held, most := 0, 0
	for range length - 1 {
		for i := range hoards {
			if h := &hoards[i]; h.IsBusy() {
				e := h.entries[h.want.To.Index-1]
				h.Take(source.Server, &frame.Supply{ID: h.want.ID, Entries: []*reference.Entry{e}})
				held, h.given = held+fetch.Weight(e), h.given+fetch.Weight(e)
				if !h.IsBusy() {
					held -= h.given
				}
				most = max(most, held)
			}
		}
	}
	if most > fetch.MaxBytes || most < fetch.MaxBytes*9/10 {
		t.Errorf("the fetches have held %d MiB, and should come close to %d", most>>20, fetch.MaxBytes>>20)
	}

	supplier, entries := ledger(t, "b")
	host, honest, isWhole := new(line), fetch.Source{Server: source.Server + 1}, false
	f := fetch.New(host, pool, 0)
	f.Entries(honest, fetch.Stretch{To: entries[len(entries)-1].Point()}, func(_ []*reference.Entry, ok bool) { isWhole = ok })
	for f.IsBusy() {
		f.Take(honest.Server, fetch.Supply(supplier, host.want))
	}
	if !isWhole {
		t.Error("the rogue has left no room for an honest source")
	}
}
