package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/wire"
)

func useFolder(dir string) {
	d := must(disk.Open(dir, disk.Options{FileBytes: 16 << 10}))
	d.Set([]byte("l"), []byte("whose disk this is"))
	orPanic(disk.CommitAndSync(d))
	orPanic(d.Close())
}

func listFolder(dir string) (list string) {
	for _, file := range must(os.ReadDir(dir)) {
		list += fmt.Sprintln(file.Name(), wire.Sum(must(os.ReadFile(filepath.Join(dir, file.Name())))))
	}
	return list
}

func TestFolderOfAnotherFormatIsLeftAlone(t *testing.T) {
	for label, advice := range map[string]string{"rules-10": "export", "unlabelled": "export", "format-5": "run the program that wrote it"} {
		dir := t.TempDir()
		useFolder(dir)
		orPanic(os.WriteFile(filepath.Join(dir, label), nil, 0o600))
		before := listFolder(dir)
		if err := store.ClaimFolder(dir); err == nil || !strings.Contains(err.Error(), advice) || listFolder(dir) != before {
			t.Errorf("%s: %v, and the folder has\n%s", label, err, listFolder(dir))
		}
	}
}

func TestNewFolderIsLabelled(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "data")
	for range 2 {
		orPanic(store.ClaimFolder(dir))
		useFolder(dir)
	}
	// The second design's servers refuse a folder that names rules which they lack.
	if list := listFolder(dir); !strings.Contains(list, "rules-0 ") {
		t.Fatalf("the folder has\n%s", list)
	}
}

func TestRowsOfAnotherFormatAreRefused(t *testing.T) {
	checker := newTruth().checker
	for key, row := range map[string]string{"l": "whose disk this is", "x": "format-5"} {
		d := disk.NewMemory()
		d.Set([]byte(key), []byte(row))
		orPanic(disk.CommitAndSync(d))
		if _, err := store.Open(d, checker, 0); err == nil || !strings.Contains(err.Error(), "keep it") || d.Pending() > 0 {
			t.Errorf("row %s: %v", key, err)
		}
	}
}
