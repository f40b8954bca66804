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
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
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

func TestRestoringSaysWhatMayBeLostAndFindsTheCopies(t *testing.T) {
	founded, _ := chartertest.New(4, 4, 1, 1)
	home, spare := founded.Seats(0), founded.Outside(0)[0]
	moved := chartertest.Moved(founded, 0, 0, spare)
	at := func(c *charter.Charter, server charter.ID, hour int) *Manifest {
		return &Manifest{
			Union: c.Union().String(), Server: c.Member(server).Name, Time: time.Date(2030, 1, 1, hour, 0, 0, 0, time.UTC),
			Shards: []Shard{{Roster: c.Roster(0).Number, Seats: c.Seats(0)}},
		}
	}
	for name, c := range map[string]struct {
		copies []*Manifest
		seats  [charter.Seats]charter.ID
		says   string
	}{
		"three copies":         {[]*Manifest{at(founded, home[0], 1), at(founded, home[1], 3), at(founded, home[2], 2)}, home, "T02"},
		"two after a move":     {[]*Manifest{at(founded, home[1], 1), at(moved, spare, 3), at(moved, home[2], 4)}, moved.Seats(0), "T03"},
		"one after a move":     {[]*Manifest{at(founded, home[0], 1), at(founded, home[1], 2), at(moved, home[2], 4)}, home, "T01"},
		"one copy":             {copies: []*Manifest{at(founded, home[0], 1)}, says: "needs two"},
		"one copy named twice": {copies: []*Manifest{at(founded, home[0], 1), at(founded, home[0], 2)}, says: "two copies of"},
	} {
		changes, err := Restoring(moved, c.copies)
		if err != nil {
			if c.seats[0] != 0 || !strings.Contains(err.Error(), c.says) {
				t.Errorf("%s: %v", name, err)
			}
			continue
		}
		restored := chartertest.Amended(moved, changes...)
		if got := restored.Roster(0); got.Seats != c.seats || got.Waiver() != 1 || !strings.Contains(restored.RestoredTo().Format(time.RFC3339), c.says) {
			t.Errorf("%s: the roster is %+v, and the union goes back to %v", name, got, restored.RestoredTo())
		}
	}
}
