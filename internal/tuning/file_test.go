package tuning

import (
	"os"
	"path/filepath"
	"testing"
)

type osFile struct{ *os.File }

func (f osFile) SyncData() error { return f.Sync() }

func TestAHeldFileWritesInPlaceAndReportsFailures(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	if err := os.WriteFile(path, []byte("0123456789"), 0o600); err != nil {
		t.Fatal(err)
	}
	open := func(flag int) File {
		f, err := os.OpenFile(path, flag, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = f.Close() })
		return Holding(osFile{f})
	}
	f := open(os.O_RDWR)
	if n, err := f.WriteAt([]byte("abcd"), 8); n != 4 || err != nil || f.SyncData() != nil {
		t.Fatalf("wrote %d bytes: %v", n, err)
	}
	if got, _ := os.ReadFile(path); string(got) != "01234567abcd" {
		t.Errorf("the file holds %q", got)
	}
	if _, err := open(os.O_RDONLY).WriteAt([]byte("x"), 0); err == nil {
		t.Error("a write to a file that is open for reading succeeds")
	}
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	if Holding(osFile{w}).SyncData() == nil {
		t.Error("a pipe is synced")
	}
}
