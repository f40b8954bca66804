package durable_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/durable"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// wantOnly checks that a file has this content, and is alone in its folder.
func wantOnly(t *testing.T, path, want string) {
	t.Helper()
	got, err := os.ReadFile(path)
	check(t, err)
	beside, err := os.ReadDir(filepath.Dir(path))
	check(t, err)
	if string(got) != want || len(beside) != 1 {
		t.Errorf("%s has %q, want %q, and its folder has %v", path, got, want, beside)
	}
}

func TestWriteFileReplaces(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	check(t, durable.WriteFile(path, []byte("the first"), 0o600))
	check(t, durable.WriteFile(path, []byte("second"), 0o644))
	wantOnly(t, path, "second")
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o644 {
		t.Errorf("got %v, %v", info, err)
	}
}

func TestAFailedWriteLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	check(t, durable.MkdirAll(dir+"/folder/within/", 0o700))
	if durable.WriteFile(dir+"/folder", nil, 0o600) == nil {
		t.Error("replaced a folder")
	}
	err := durable.WriteFile(dir+"/absent/file", nil, 0o600)
	if !errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), "absent/file") {
		t.Errorf("in a folder that is absent: %v", err)
	}
	if left, _ := os.ReadDir(dir); len(left) != 1 {
		t.Errorf("left %v", left)
	}
}

func TestCreateAndRename(t *testing.T) {
	from, to := filepath.Join(t.TempDir(), "from"), filepath.Join(t.TempDir(), "to")
	check(t, durable.CreateFile(from, []byte("first"), 0o600))
	if err := durable.CreateFile(from, []byte("second"), 0o600); !errors.Is(err, fs.ErrExist) {
		t.Errorf("creating it again: %v", err)
	}
	check(t, durable.Rename(from, to))
	wantOnly(t, to, "first")
}

func TestMkdirAllRefusesWhatIsNoFolder(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	check(t, durable.CreateFile(file, nil, 0o600))
	for _, path := range []string{"", file, file + "/below"} {
		if durable.MkdirAll(path, 0o700) == nil {
			t.Errorf("made %q", path)
		}
	}
}
