package store_test

import (
	"reflect"
	"testing"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// A notingDisk says which versions, values and nodes its owner reads that no view has read before.
type notingDisk struct {
	disk.Disk
	warm map[string]bool
	cold int
}

type notingView struct {
	disk.View
	of *notingDisk
}

func (d *notingDisk) Older() disk.View { return notingView{d.View(), d} }

func (v notingView) Get(key []byte) ([]byte, error) {
	v.of.warm[string(key)] = true
	return v.View.Get(key)
}

func (d *notingDisk) Get(key []byte) ([]byte, error) {
	if isScattered := key[0] == 'b' || key[0] == 'v' || key[0] == 'w'; isScattered && !d.warm[string(key)] {
		d.cold++
	}
	return d.Disk.Get(key)
}

func TestAWarmedWalkFindsTheSameAndWaitsForNothing(t *testing.T) {
	t.Parallel()
	u := newTruth()
	u.put(0, 1500, 200)
	u.put(0, 700, 300)
	ran := u.newServer().follow(u.last())
	ran.commit()
	filled := u.newServer()
	filled.FillTo(u.final(u.last()))
	filled.fetch(ran)
	filled.tidy()
	filled.commit()
	q := &reference.Query{Spans: reference.Spans{reference.Prefix(nil)}, Through: ran.Settled()}
	walk := store.Walk{Query: q, Detail: reference.WithValues, Start: "key2", Stop: reference.EndOfKeys, Lines: 256, Bytes: 1 << 20, IsLate: func() bool { return false }}
	_, want, _ := ran.Walk(walk)

	for name, from := range map[string]*server{"has run its ledger": ran, "was filled": filled} {
		d := &notingDisk{Disk: from.disk, warm: map[string]bool{}}
		s := u.serverOn(d, 8<<20)
		s.Records()
		w := s.BeginWarming(walk)
		for more := true; more; more = w.GoOn() {
			w.Read()
		}
		d.cold = 0
		if _, got, ok := s.Walk(walk); !ok || len(want) != walk.Lines || !reflect.DeepEqual(got, want) || d.cold > 0 {
			t.Errorf("a copy that %s finds %d rows of %d, or others, with %d cold reads", name, len(got), len(want), d.cold)
		}
	}
}
