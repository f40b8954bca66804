package storage

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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

func (stalledDisk) cold() bool  { return true }
func (stalledDisk) send(errand) {}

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
