package store_test

import (
	"bytes"
	"testing"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// An overlapCounter counts the deleted ranges that begin below the end of an earlier one.
type overlapCounter struct {
	disk.Disk
	end      []byte
	overlaps int
}

func (d *overlapCounter) DeleteRange(lo, hi []byte) {
	if bytes.Compare(lo, d.end) < 0 {
		d.overlaps++
	}
	d.end = bytes.Clone(hi)
	d.Disk.DeleteRange(lo, hi)
}

// H2049
func TestTruncatingTheLogDeletesNoRangeTwice(t *testing.T) {
	d := &overlapCounter{Disk: disk.NewMemory()}
	s := must(store.Open(d, nil, 1<<20))
	for number := range uint64(100) {
		s.AppendLog(number, []byte("row"))
	}
	for before := range uint64(99) {
		s.TruncateLog(before, 7)
	}
	if d.overlaps > 0 || s.ReadLog(7) == nil || s.ReadLog(97) != nil || s.ReadLog(98) == nil {
		t.Errorf("%d ranges overlap, or the wrong rows are left", d.overlaps)
	}
	if s.TruncateLog(99); s.ReadLog(7) != nil {
		t.Error("the row that was spared stays for ever")
	}
}
