package storage

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/wire"
)

type countedDisk struct {
	*testDisk
	gets atomic.Int64
}

func (d *countedDisk) Get(key []byte) ([]byte, error) {
	d.gets.Add(1)
	return d.Disk.Get(key)
}

func TestExpectedKeysAreNotReadByTheOwner(t *testing.T) {
	r := newHolder(t, newHistory(1, 300, 32), true).applyTo(30)
	flush(r.disk)
	r.disk.crash(vfs.CrashCloneCfg{})
	d, p := &countedDisk{testDisk: r.disk}, r.h.at(30)
	s := got(got(NewStore(d, 1<<20)).State(testShard))
	before := d.gets.Load()
	for i := range r.h.keys {
		if i%4 != 0 { // those are ground, and have no preimage
			s.Expect(fmt.Append(nil, i), true)
		}
	}
	for i := range r.h.keys {
		if i%4 == 0 {
			continue
		}
		c := got(s.Get(p.root, testKey(i)))
		if c != p.records[testKey(i)] || c.Exists() && string(got(s.Value(c.Revision))) != string(r.h.values[c.Revision]) {
			t.Fatalf("key %d has %+v", i, c)
		}
	}
	if more := d.gets.Load() - before; more > 0 {
		t.Fatalf("%d reads were left for the owner", more)
	}
}

// A stalledDisk is cold, and runs no errand.
type stalledDisk struct{ *testDisk }

func (stalledDisk) Cold() bool  { return true }
func (stalledDisk) Send(errand) {}

func TestKeysThatMayNeverBeNeededMakeNobodyWaitForTheDevice(t *testing.T) {
	r := newHolder(t, newHistory(1, 300, 32), true).applyTo(30)
	s := got(got(NewStore(stalledDisk{r.disk}, 1<<20)).State(testShard))
	for i := 0; s.MayExpect(); i++ {
		s.Expect(fmt.Append(nil, "a rogue's ", i), false)
	}
	if out := s.store.ahead.out; out > maxExpected/2 {
		t.Fatalf("they have taken %d of %d errands", out, maxExpected)
	}
}

// A listingDisk is cold, and leaves its errands to the test.
type listingDisk struct {
	*testDisk
	errands []errand
}

func (*listingDisk) Cold() bool      { return true }
func (d *listingDisk) Send(e errand) { d.errands = append(d.errands, e) }

// One frame can name thousands of large values, and they are read while the owner sleeps.
func TestValuesThatAreReadAheadTakeBoundedMemory(t *testing.T) {
	h := newHistory(1, 300, 32)
	h.valueSize = 512 << 10
	r := newHolder(t, h, false).applyTo(3)
	d, p := &listingDisk{testDisk: r.disk}, h.at(3)
	s, held := got(got(NewStore(d, 1<<20)).State(testShard)), 0
	s.store.makeRoomForErrand()
	for _, c := range p.records {
		s.expectValue(c)
	}
	for _, e := range d.errands {
		e.Take(got(d.Get(e.Wants().Append(nil))))
		held += len(e.(*expectation).value)
	}
	if asked := len(d.errands) * h.valueSize; held == 0 || held > maxFetched || asked < 2*maxFetched {
		t.Errorf("of %d MiB, %d wait to be taken in", asked>>20, held>>20)
	}
	for _, c := range p.records {
		if c.Exists() && wire.Sum(got(s.Value(c.Revision))) != c.Value {
			t.Errorf("revision %d has another value", c.Revision)
		}
	}
	if left := s.store.ahead.fetched.Load(); left != 0 {
		t.Errorf("%d bytes are still counted", left)
	}
}

// A holdingDisk is cold, and keeps its errands.
type holdingDisk struct {
	stalledDisk
	held []errand
}

func (d *holdingDisk) Send(e errand) { d.held = append(d.held, e) }

// A runner finds a row by its key, and then checks it against that key. If the two differ, a sound disk is taken for a damaged one.
func TestErrandWantsTheSameRowAfterItsShardIsEmptied(t *testing.T) {
	r := newHolder(t, newHistory(1, 300, 32), true).applyTo(30)
	flush(r.disk)
	d := &holdingDisk{stalledDisk: stalledDisk{r.disk}}
	s := got(got(NewStore(d, 1<<20)).State(testShard))
	s.store.makeRoomForErrand()
	for _, record := range r.h.at(30).records {
		s.expectValue(record)
	}
	before := d.held[0].Wants()
	if err := s.GiveWay(nil); err != nil {
		t.Fatal(err)
	}
	if after := d.held[0].Wants(); after != before {
		t.Fatalf("it wanted %v, and now wants %v", before, after)
	}
}
