package disk_test

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"quayside.example/ledgerwatch/internal/storage/disk"
)

func TestARestartGivesBackReservedSpace(t *testing.T) {
	const fileBytes = 8 << 20
	dir := t.TempDir()
	for _, batches := range [][]int{{fileBytes, 1}, nil} {
		d, err := disk.Open(dir, disk.Options{FileBytes: fileBytes})
		if err != nil {
			t.Fatal(err)
		}
		for i, size := range batches {
			d.Set(fmt.Append(nil, i), make([]byte, size))
			if err := disk.CommitAndSync(d); err != nil {
				t.Fatal(err)
			}
		}
		if err := d.Close(); err != nil {
			t.Fatal(err)
		}
	}
	var second syscall.Stat_t
	if err := syscall.Stat(filepath.Join(dir, "00000004.batches"), &second); err != nil {
		t.Fatal(err)
	}
	if taken := second.Blocks * 512; taken > fileBytes/2 {
		t.Errorf("a file of %d bytes still takes %d", second.Size, taken)
	}
}

func TestTheReserveTakesItsRoom(t *testing.T) {
	dir := t.TempDir()
	d, err := disk.Open(dir, disk.Options{Reserve: true})
	if err != nil {
		t.Fatal(err)
	}
	if err := d.Close(); err != nil {
		t.Fatal(err)
	}
	var reserve syscall.Stat_t
	if err := syscall.Stat(filepath.Join(dir, "reserve"), &reserve); err != nil {
		t.Fatal(err)
	}
	if taken := reserve.Blocks * 512; reserve.Size == 0 || taken < reserve.Size {
		t.Errorf("a reserve of %d bytes takes %d", reserve.Size, taken)
	}
}
