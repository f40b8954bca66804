package store_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// A1740. A witness passes an answer that the version after it bears out.
func TestAFalseFillThatIsGivenUpHidesNoLie(t *testing.T) {
	for name, isInTruePlace := range map[string]bool{"its version stays": false, "a true version takes its place": true} {
		t.Run(name, func(t *testing.T) {
			p := newPlot(t)
			put := func(key string) reference.Link { return new(must(reference.ParseRecord(p.put(key, "1")))).Link() }
			first, between, second, third := put(p.key), put(p.ghost), put(p.key), put(p.key)
			if !isInTruePlace {
				between.Position++
			}
			invented := p.invent(p.lookalike(p.key, between))
			p.fillAndGiveUp(p.falsify(only(recordItem(p.key, invented.Append(nil)), recordItem(p.ghost, nil))))
			p.Wait(time.Minute)
			p.settle()
			if got := p.honest.VersionAfter([]byte(p.key), first.Index, third); got == nil || got.Link() != second {
				t.Errorf("the version after the first is %+v, want %+v", got, second)
			}
			if p.honest.Diverged() || p.honest.store.Err() != nil {
				t.Errorf("the search has stopped the copy, or the store: %v", p.honest.store.Err())
			}
		})
	}
}

type countingDisk struct {
	disk.Disk
	gets int
}

func (d *countingDisk) Get(key []byte) ([]byte, error) {
	d.gets++
	return d.Disk.Get(key)
}

// H2881. Each doubt names an entry, which has left the cache if a checkpoint has been stored since.
func TestThePointOfARecentEntryCostsNoRead(t *testing.T) {
	u, d := newTruth(), &countingDisk{Disk: disk.NewMemory()}
	u.put(0, 1, 1)
	u.add(58 * time.Second)
	doubted := u.point(u.last())
	u.add(3 * time.Second)
	u.add(time.Second)
	s := u.serverOn(d, 1<<20).follow(u.last())
	s.commit()
	before := d.gets
	if !s.Has(doubted) || d.gets != before {
		t.Errorf("the entry is not found, or that took %d reads", d.gets-before)
	}
}

func TestARecordThatWasLatelyOvertakenCostsNoRead(t *testing.T) {
	u, d := newTruth(), &countingDisk{Disk: disk.NewMemory()}
	u.put(0, 1, 1)
	for range 3 {
		u.add(700*time.Millisecond, u.client.Put(keyOf(0), "v", referencetest.Alone))
	}
	s := u.serverOn(d, 1<<20).follow(u.last())
	s.commit()
	for key, changes := range u.changes(u.last()) {
		before, oldest := d.gets, changes[len(changes)-1].Record
		if got, ok := s.Overtaken([]byte(key), oldest.Index); !ok || got != oldest || d.gets != before {
			t.Errorf("the record is %+v (known: %v), after %d reads; want %+v", got, ok, d.gets-before, oldest)
		}
		u.add(time.Minute)
		if _, ok := s.follow(u.last()).Overtaken([]byte(key), oldest.Index); ok {
			t.Error("the edit is still kept after a minute")
		}
	}
}
