package salvage_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"quayside.example/ledgerwatch/internal/recovery/salvage"
)

func TestAFileIsWholeOrAbsent(t *testing.T) {
	const name = "shard-0" + salvage.Extension
	dir := salvage.Dir(filepath.Join(t.TempDir(), salvage.FolderName))
	writing := func(content string, then func() error) func(io.Writer) error {
		return func(w io.Writer) error {
			_, err := io.WriteString(w, content)
			return errors.Join(err, then())
		}
	}
	expect := func(when string, files int, pending ...string) {
		t.Helper()
		all, _ := os.ReadDir(string(dir))
		if got, err := dir.Pending(); err != nil || !slices.Equal(got, pending) || len(all) != files {
			t.Fatalf("%s, the folder has %v and lists %v (%v)", when, all, got, err)
		}
	}

	if err := dir.Keep(name, writing("half", func() error { return syscall.ENOSPC })); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a full disk gives %v", err)
	}
	expect("after the disk was full", 0)

	crashed := filepath.Join(t.TempDir(), salvage.FolderName)
	_ = dir.Keep(name, writing("half", func() error { return errors.Join(os.CopyFS(crashed, os.DirFS(string(dir))), io.EOF) }))
	dir = salvage.Dir(crashed)
	expect("after a crash", 1)

	for _, content := range []string{"whole", "again"} {
		if err := dir.Keep(name, writing(content, func() error { return nil })); err != nil {
			t.Fatal(err)
		}
		expect("after the next try", 1, name)
		if got, _ := os.ReadFile(filepath.Join(string(dir), name)); string(got) != "whole" {
			t.Fatalf("the file has %q", got)
		}
	}
}
