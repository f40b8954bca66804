package store_test

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// A slowDisk counts its owner's reads of nodes and values.
type slowDisk struct {
	disk.Disk
	reads int
}

func (*slowDisk) ReadsWait() bool { return true }

func (d *slowDisk) Get(key []byte) ([]byte, error) {
	if key[0] == 'b' || key[0] == 'v' || key[0] == 'r' {
		d.reads++
	}
	return d.Disk.Get(key)
}

func openFiles(t *testing.T) disk.Disk {
	d := must(disk.Open("/data", disk.Options{FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { orPanic(d.Close()) })
	return d
}

// coldServer has all of the truth on its disk, and none in its caches.
func (u *truth) coldServer(t *testing.T) (*server, *slowDisk) {
	d := &slowDisk{Disk: openFiles(t)}
	u.serverOn(d, 8<<20).follow(u.last()).commit()
	d.View().Close()
	s := u.serverOn(d, 8<<20)
	s.Records()
	d.reads = 0
	return s, d
}

// readAhead does what the owner is given to do while another goroutine reads.
func (s *server) readAhead(meanwhile func()) {
	r, done := s.store.BeginReading(), make(chan struct{})
	go func() {
		defer close(done)
		r.Read()
	}()
	meanwhile()
	<-done
	s.store.EndReading(r, func(charter.Shard) {})
}

func (s *server) expectGets(keys int) (t store.Ticket) {
	for i := range keys {
		t = max(t, s.Expect(new(s.truth.client.Get(keyOf(i)).Request), true))
	}
	return t
}

func (s *server) checkGets(t *testing.T, keys int) {
	t.Helper()
	for i := range keys {
		key := []byte(keyOf(i))
		r := must(s.Records().Lookup(key))
		if s.checkValue(t, r); r != must(s.truth.machine.Lookup(key)) {
			t.Fatalf("%s has the record %+v", key, r)
		}
	}
}

func TestTheOwnerReadsNothingThatItHasExpected(t *testing.T) {
	t.Parallel()
	const stored, asked = 2000, 2100
	u := newTruth()
	u.put(0, stored, 200)
	s, d := u.coldServer(t)
	ticket := s.expectGets(asked)
	if s.HasRead(ticket) {
		t.Fatal("nothing is to be waited for, though the caches are empty")
	}
	s.readAhead(func() {})
	s.checkGets(t, asked)
	if again := s.expectGets(asked); !s.HasRead(ticket) || again != 0 || d.reads > 0 {
		t.Errorf("after ticket %d the owner made %d reads, and got ticket %d", ticket, d.reads, again)
	}
}

func TestFullCachesKeepWhatWasReadAheadUntilItIsUsed(t *testing.T) {
	t.Parallel()
	const keys, atOnce, cacheBytes = 6000, 60, 1 << 20
	u := newTruth()
	u.put(0, keys, 200)
	_, d := u.coldServer(t)
	s := u.serverOn(d, cacheBytes)
	s.Records()
	d.reads = 0
	for first := 0; first < keys; first += atOnce {
		for i := range atOnce {
			s.Expect(new(u.client.Get(keyOf(first+i)).Request), true)
		}
		s.readAhead(func() {})
		for i := range atOnce {
			s.checkValue(t, must(s.Records().Lookup([]byte(keyOf(first+i)))))
		}
	}
	if d.reads > keys/50 { // the hand of so small a cache sometimes passes an entry twice
		t.Errorf("the owner made %d reads", d.reads)
	}
}

func TestReadingAheadBringsBackNothingOld(t *testing.T) {
	t.Parallel()
	const keys = 500
	for name, change := range map[string]func(*server){"overwritten": func(*server) {}, "deleted first": func(s *server) { s.Delete() }} {
		t.Run(name, func(t *testing.T) {
			u := newTruth()
			u.put(0, keys, 200)
			s, _ := u.coldServer(t)
			u.put(0, keys, 300)
			s.expectGets(keys)
			s.readAhead(func() {
				change(s)
				s.follow(u.last()).tidy()
			})
			s.checkGets(t, keys)
		})
	}
}

func TestAReplayReadsItsRecordsAhead(t *testing.T) {
	t.Parallel()
	const keys = 300
	u := newTruth()
	u.put(0, 10*keys, 20)
	s, d := u.coldServer(t)
	for i := range keys {
		u.add(time.Millisecond, u.client.Put(keyOf(i), "new"))
		s.Append(u.entries[u.last()], store.Note{})
	}
	for s.Ran() != s.Head() {
		if !s.HasRead(s.ExpectNext()) {
			s.readAhead(func() {})
		}
		if o := s.Run(); o.Root != u.outcomes[o.Point.Index].Root {
			t.Fatalf("entry %d has other results", o.Point.Index)
		}
	}
	if d.reads > keys/30 { // sessions and the header are not read ahead
		t.Errorf("the owner made %d reads for %d writes", d.reads, keys)
	}
}

func TestAShadowSuppliesTheSameAsItsCopyOrSaysSo(t *testing.T) {
	t.Parallel()
	u := newTruth()
	u.put(0, 600, 200)
	supplier, heir := u.serverOn(openFiles(t), 1<<20).follow(u.last()), u.newServer()
	supplier.commit()
	supplier.disk.View().Close()
	u.put(300, 900, 100)
	heir.FillTo(supplier.follow(u.last()).Final())
	supplier.commit()

	var wants [][]byte
	for want := heir.FillWant(); want != nil; want = heir.FillWant() {
		wants = append(wants, want)
		orPanic(heir.FillTake(supplier.Supply(want)))
	}
	for want := heir.VersionsWant(); want != nil; want = heir.VersionsWant() {
		wants = append(wants, want)
		orPanic(heir.VersionsTake(supplier.Supply(want), store.NoSecondOpinion))
	}
	for _, hasAll := range []bool{false, true} {
		for i, want := range wants {
			var reply []byte
			isComplete := supplier.Shadow().Use(func(c *store.Copy) { reply = c.Supply(want) })
			if hasAll && !isComplete || isComplete && !bytes.Equal(reply, supplier.Supply(want)) {
				t.Errorf("with all rows %v, the reply to want %d has %d bytes, and is complete %v", hasAll, i, len(reply), isComplete)
			}
		}
		supplier.disk.View().Close()
	}
}
