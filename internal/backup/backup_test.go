package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/storage"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func rowsOf(t *testing.T, r storage.Reader) (rows []string) {
	must(t, r.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%x=%s", key, value))
		return true
	}))
	return rows
}

// A brokenView fails after the rows that it has.
type brokenView struct{ storage.View }

func (v brokenView) Scan(lo, hi []byte, each func(key, value []byte) bool) error {
	return errors.Join(v.View.Scan(lo, hi, each), errors.New("a bad sector"))
}

func TestCopyIsWholeOrAbsent(t *testing.T) {
	t.Parallel()
	c, _ := chartertest.New(4, 4, 1, 1)
	disk, dataDir, copies := storage.NewMemory(), t.TempDir(), t.TempDir()
	disk.Set([]byte{storage.RowOwner}, nil)
	for i := range 5 {
		disk.Set([]byte{storage.RowEvidence, byte(i)}, bytes.Repeat([]byte{'a' + byte(i)}, chunkBytes/2))
	}
	_, err := disk.Commit()
	must(t, err)
	views := make(chan storage.View, 2)
	views <- brokenView{disk.View()}
	views <- disk.View()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go Serve(ctx, dataDir, "s1", func() (Snapshot, bool) { return Snapshot{View: <-views, Charter: c}, true }, slog.New(slog.DiscardHandler))

	to := filepath.Join(copies, "s1")
	_, err = Take(ctx, dataDir, to, 1<<30)
	if left, _ := os.ReadDir(copies); err == nil || len(left) > 0 {
		t.Fatalf("a copy that was cut short gives %v, and leaves %v", err, left)
	}
	taken, err := Take(ctx, dataDir, to, 1<<30)
	must(t, err)
	if read, err := ReadManifest(to); err != nil || read.Server != "s1" || !read.Time.Equal(taken.Time) {
		t.Errorf("the manifest is %+v (%v)", read, err)
	}
	if _, err := Take(ctx, dataDir, to, 1<<30); err == nil {
		t.Error("a copy was written over")
	}
	copied, err := storage.OpenDisk(to, storage.Options{})
	must(t, err)
	defer copied.Close()
	if !slices.Equal(rowsOf(t, copied), rowsOf(t, disk)) {
		t.Error("the copy differs")
	}
}
