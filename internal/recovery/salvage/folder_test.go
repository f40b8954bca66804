package salvage_test

import (
	"bufio"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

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

func TestAFileReachesTheArchiveOnceThatCanBeWritten(t *testing.T) {
	dir, archive := salvage.Dir(filepath.Join(t.TempDir(), salvage.FolderName)), filepath.Join(t.TempDir(), "archive")
	const name = "shard-0" + salvage.Extension
	err := errors.Join(os.WriteFile(archive, nil, 0o600), dir.Keep(name, func(w io.Writer) error {
		_, err := io.WriteString(w, "whole")
		return err
	}))
	if _, failed := salvage.SignOff(filepath.Join(string(dir), name)); errors.Join(err, failed) != nil {
		t.Fatal(err, failed)
	}
	warnings, logged := io.Pipe()
	go dir.Mirror(t.Context(), salvage.Dir(filepath.Join(archive, salvage.FolderName)), slog.New(slog.NewTextHandler(logged, nil)))
	if _, err := bufio.NewReader(warnings).ReadString('\n'); errors.Join(err, os.Remove(archive)) != nil {
		t.Fatal("the failure is not reported:", err)
	}
	awaitCopy := func() {
		for end := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			if got, _ := os.ReadFile(filepath.Join(archive, salvage.FolderName, name)); string(got) == "whole" {
				return
			} else if time.Now().After(end) {
				t.Fatalf("the archive has %q", got)
			}
		}
	}
	awaitCopy()
	go func() { _, _ = io.Copy(io.Discard, warnings) }()
	if err := os.Rename(archive, archive+"-hidden"); err != nil { // as by a device that is mounted over it
		t.Fatal(err)
	}
	awaitCopy()
}
