package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

func TestADamagedCopyIsRefusedWhenFirstShown(t *testing.T) {
	t.Parallel()
	c, _ := chartertest.New(4, 4, 1, 1)
	rows, dataDir, sound := storage.NewMemory(), t.TempDir(), filepath.Join(t.TempDir(), "s1")
	rows.Set([]byte{storage.RowOwner}, []byte("s1"))
	rows.Set([]byte{storage.RowEvidence}, bytes.Repeat([]byte("evidence"), 1000))
	_, err := rows.Commit()
	must(t, err)
	go Serve(t.Context(), dataDir, "s1", func() (Snapshot, bool) { return Snapshot{View: rows.View(), Charter: c}, true }, slog.New(slog.DiscardHandler))
	_, err = Take(t.Context(), dataDir, sound, 1<<30)
	must(t, err)
	duplicate := func() string {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(sound)))
		return dir
	}
	show := func(dir string) error {
		m, err := ReadManifest(dir)
		if err != nil {
			return err
		}
		return m.CheckCopy(dir)
	}
	must(t, fs.WalkDir(os.DirFS(sound), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || name == CharterFile {
			return err
		}
		content, err := os.ReadFile(filepath.Join(sound, name))
		must(t, err)
		for how, damaged := range map[string][]byte{"cut": content[:len(content)/2], "zeroed": make([]byte, len(content)), "lost": nil} {
			if lost := how == "lost"; lost && name == ManifestFile || !lost && bytes.Equal(damaged, content) {
				continue
			}
			dir := duplicate()
			if must(t, os.Remove(filepath.Join(dir, name))); how != "lost" {
				must(t, os.WriteFile(filepath.Join(dir, name), damaged, 0o600))
			}
			for _, err := range []error{show(dir), BeginUse(dir), BeginUse(dir)} {
				if err == nil || !strings.Contains(err.Error(), name) {
					t.Errorf("with %s %s: %v", name, how, err)
				}
			}
		}
		return nil
	}))

	used := duplicate()
	must(t, show(used))
	for range 2 { // a server changes the files, and must start again all the same
		must(t, BeginUse(used))
		opened, err := storage.OpenDisk(used, storage.Options{})
		must(t, err)
		must(t, opened.Close())
	}
	sent := t.TempDir()
	must(t, os.Link(filepath.Join(sound, ManifestFile), filepath.Join(sent, ManifestFile)))
	if must(t, show(sent)); BeginUse(sent) == nil {
		t.Error("a server would start on a manifest alone")
	}
}
