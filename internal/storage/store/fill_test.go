package store_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func sum(sizes []int) (n int) {
	for _, size := range sizes {
		n += size
	}
	return n
}

// Both sides are on files here, and the power fails after every seventh reply.
func TestLargeFillTurnsAndRestarts(t *testing.T) {
	t.Parallel()
	u := newTruth()
	open := func(fs vfs.FS) *server {
		return u.serverOn(must(disk.Open("/data", disk.Options{FS: fs, FileBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})), 64<<10)
	}
	u.put(0, 3000, 200)
	u.put(3000, 3006, reference.MaxValue)
	fs := vfs.NewCrashableMem()
	supplier, s := open(vfs.NewMem()), open(fs)
	defer func() { orPanic(errors.Join(supplier.disk.Close(), s.disk.Close())) }()

	fetched, rounds := 0, 0
	for ; s.Ran().Index == 0; rounds++ {
		u.put(rounds*10, rounds*10+20, 200)
		s.FillTo(supplier.follow(u.last()).Final())
		supplier.Truncate(forEver)
		supplier.store.Maintain(u.now)
		for i := 0; i < 7 && s.FillWant() != nil; i++ {
			reply := supplier.Supply(s.FillWant())
			fetched += len(reply)
			orPanic(s.FillTake(reply))
		}
		s.commit()
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		orPanic(s.disk.Close())
		s = open(fs)
	}
	atOnce := u.newServer()
	atOnce.FillTo(supplier.Final())
	sizes := atOnce.fetch(supplier)
	if rounds < 2 || fetched > sum(sizes)*5/4 || slices.Max(sizes) > 4<<20+64<<10 {
		t.Errorf("%d rounds took %d bytes, and an undisturbed fill takes %v", rounds, fetched, sizes)
	}
	s.fetch(supplier)
	s.checkHistories(t, 0)
	s.checkNothingLeaks(t)
}

func TestOldCopyFetchesOnlyWhatDiffers(t *testing.T) {
	t.Parallel()
	u := newTruth()
	u.put(0, 1000, 1000)
	s := u.newServer().follow(u.last())
	u.put(0, 10, 1000)
	s.FillTo(u.final(u.last()))
	if n := sum(s.fetch(u.newServer().follow(u.last()))); n > 50<<10 {
		t.Errorf("ten records took %d bytes", n)
	}
	s.checkHistories(t, 0)
}

// One node of the target may stand for more items than a step removes, and one list of garbage for more entries.
func TestFillPassesOverMuch(t *testing.T) {
	t.Parallel()
	u := newTruth()
	for i := range 25 {
		var calls []referencetest.Call
		for j := range 100 {
			calls = append(calls, u.client.Put("key", "", referencetest.Idempotent(fmt.Sprint(i, j))))
		}
		u.add(time.Minute, calls...)
	}
	s := u.newServer().follow(u.last())
	before := s.checkCheckpoint(t, s.Final().Checkpoint)
	for range 700 {
		u.add(time.Hour, u.client.Put("key", "data"))
		s.Append(u.entries[u.last()], store.Note{})
	}
	s.FillTo(u.final(u.last()))
	s.fetch(u.newServer().follow(u.last()))
	if after := s.checkCheckpoint(t, s.Final().Checkpoint); after > before/5 {
		t.Fatalf("the idempotency keys have not expired: %d nodes became %d", before, after)
	}
	s.checkNothingLeaks(t)
}

func TestSupplierThatCannotHelpIsTold(t *testing.T) {
	u := newTruth()
	u.put(0, 50, 10)
	early := u.final(u.last())
	u.put(0, 50, 10)
	supplier, s := u.newServer().follow(u.last()), u.newServer()
	supplier.tidy()
	s.FillTo(early)
	if err := s.FillTake(supplier.Supply(s.FillWant())); !errors.Is(err, store.ErrGone) {
		t.Fatalf("a truncated checkpoint: %v", err)
	}
	s.FillTo(supplier.Final())
	s.fill(supplier)
	// It has each newest version, and none of those that they replaced.
	if err := s.VersionsTake(s.Supply(s.VersionsWant()), store.NoSecondOpinion); !errors.Is(err, store.ErrShort) || s.VersionsWant() == nil {
		t.Fatalf("withheld versions: %v", err)
	}
}

func TestVersionsThatTwoFillsLeftOutAreFetched(t *testing.T) {
	u := newTruth()
	supplier, s := u.newServer(), u.newServer()
	for range 2 {
		u.put(0, 5, 10)
		u.put(0, 5, 10)
		u.add(45 * time.Minute)
		s.FillTo(supplier.follow(u.last()).Final())
		s.fill(supplier)
	}
	supplier.tidy()
	s.fetch(supplier)
	s.checkHistories(t, 0)
	first := u.outcomes[1].Changes[0].Record
	s.checkSalt(t, first)
	if s.Value(&first) != nil {
		t.Fatal("a value that has expired was fetched")
	}
}

// beginFill returns a copy that has run an unsettled checkpoint, and then begun to fill.
func beginFill() (s, supplier *server) {
	u := newTruth()
	u.put(0, 600, 1)
	s = u.newServer().follow(u.last())
	u.add(time.Minute, u.client.Put(keyOf(0), ""))
	s.Append(u.entries[u.last()], store.Note{})
	s.runAll()
	u.add(time.Minute, u.client.Put(keyOf(1), ""))
	u.put(0, 600, 1)
	supplier = u.newServer().follow(u.last())
	s.FillTo(supplier.Final())
	return s, supplier
}

func TestTruncationSparesWhatAFillShares(t *testing.T) {
	t.Parallel()
	s, supplier := beginFill()
	s.Settle(s.truth.final(s.Head().Index))
	s.tidy()
	s.checkHistories(t, 0)
	s.fetch(supplier)
	s.checkNothingLeaks(t)
}

func TestFillThatWasGivenUpLeavesNothing(t *testing.T) {
	t.Parallel()
	s, supplier := beginFill()
	for strings.Count(rowsOf(s.disk), "w") == 600 {
		orPanic(s.FillTake(supplier.Supply(s.FillWant())))
	}
	u := s.truth
	for _, e := range u.entries[s.Head().Index+1:] {
		s.Append(e, store.Note{})
	}
	s.Settle(u.final(u.last()))
	if s.FillWant() == nil || s.Run() == nil || s.FillWant() != nil {
		t.Fatal("running did not take the fill's place")
	}
	// What that fill brought is replaced and expires, and another fill is asked for before the ledger has run.
	u.put(0, 600, 1)
	u.add(2 * history)
	s.FillTo(supplier.follow(u.last()).Final())
	s.fetch(supplier)
	s.follow(u.last()).checkNothingLeaks(t)
}

// givenUpFill returns a server whose fill has found 600 old records replaced, by writes that a new era then gives up, and the last index of those.
func givenUpFill(u *truth) (*server, uint64) {
	u.put(0, 600, 1)
	s, lost := u.newServer().follow(u.last()), newTruth()
	lost.checker, lost.client, lost.ledger, lost.now = u.checker, u.client, u.ledger, u.now
	for _, e := range u.entries[1:] {
		lost.entries, lost.outcomes = append(lost.entries, e), append(lost.outcomes, must(lost.machine.Run(e)))
	}
	lost.put(0, 600, 2)
	supplier := lost.newServer().follow(lost.last())
	s.Skip(supplier.Head())
	s.Settle(supplier.Final())
	s.FillTo(supplier.Final())
	for strings.Count(rowsOf(s.disk), "w") == 600 {
		orPanic(s.FillTake(supplier.Supply(s.FillWant())))
	}
	s.GiveUpGap()
	return s, lost.last()
}

func TestRecordsOutliveAFillOfALedgerThatWasGivenUp(t *testing.T) {
	t.Parallel()
	u := newTruth()
	s, lost := givenUpFill(u)
	for u.last() <= lost {
		u.add(history)
	}
	s.follow(u.last()).tidy()
	s.checkHistories(t, 0)
}

func TestVersionsDoNotExpireByALedgerThatWasGivenUp(t *testing.T) {
	t.Parallel()
	u := newTruth()
	s, _ := givenUpFill(u)
	u.add(history + time.Hour)
	s.follow(u.last()).tidy()
	u.put(0, 600, 3)
	u.add(time.Minute)
	s.follow(u.last()).tidy()
	for i := range 600 {
		key := []byte(keyOf(i))
		if r := must(s.Records().Lookup(key)); len(s.History(key, r.Link(), 9)) != 2 {
			t.Fatalf("%s lacks the version that was replaced a minute ago", key)
		}
	}
}

// FuzzFill gives any bytes to both sides of a fill, which must then end as if nothing had happened.
func FuzzFill(f *testing.F) {
	u := newTruth()
	u.put(0, 20, 5)
	u.put(0, 5, 5)
	supplier, s := u.newServer().follow(u.last()), u.newServer()
	s.FillTo(supplier.Final())
	for want := s.FillWant(); want != nil; want = s.FillWant() {
		f.Add(want)
		f.Add(supplier.Supply(want))
		orPanic(s.FillTake(supplier.Supply(want)))
	}
	f.Add(s.VersionsWant())
	f.Fuzz(func(t *testing.T, b []byte) {
		s := u.newServer()
		s.FillTo(supplier.Final())
		_, _ = s.FillTake(b), s.FillTake(supplier.Supply(b))
		s.fetch(supplier)
		s.checkHistories(t, 0)
		orPanic(errors.Join(s.store.Err(), supplier.store.Err()))
	})
}
