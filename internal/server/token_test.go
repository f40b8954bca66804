package server

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter/chartertest"
)

// tryStartWithToken returns what a start in two directories gives its Node.
func tryStartWithToken(dataDir, runDir string) (node NodeConfig, err error) {
	c, keys := chartertest.New(4, 4, 1, 1)
	cfg := Config{Charter: c, Key: keys[c.Servers()[0]], Dir: dataDir, RunDir: runDir, Logger: slog.New(slog.DiscardHandler)}
	_, err = cfg.useToken(&node)
	return node, err
}

func startWithToken(dataDir, runDir string) NodeConfig {
	node, err := tryStartWithToken(dataDir, runDir)
	if err != nil {
		panic(err)
	}
	return node
}

func TestTokenIsGoodForOneStart(t *testing.T) {
	t.Parallel()
	data, run, stopped := t.TempDir(), filepath.Join(t.TempDir(), "run"), chain.Incarnation{1}
	startWithToken(data, run).NoteStop(stopped)
	if next := startWithToken(data, run); !next.StoppedHere(stopped) || next.StoppedHere(chain.Incarnation{2}) {
		t.Error("the next start does not know which incarnation stopped")
	}
	if startWithToken(data, run).StoppedHere(stopped) {
		t.Error("the token counts twice")
	}
}

func TestOnlyTheLastStampCounts(t *testing.T) {
	t.Parallel()
	data, run, first, last := t.TempDir(), filepath.Join(t.TempDir(), "run"), []byte("first"), []byte("last")
	node := startWithToken(data, run)
	if err := errors.Join(node.NoteStamp(first), node.NoteStamp(last)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if next := startWithToken(data, run); next.HasStamp(first) || !next.HasStamp(last) {
			t.Error("a later start does not know which disk is current")
		}
	}
}

func TestOnlyADiskWithTheLastSyncedBatchCounts(t *testing.T) {
	t.Parallel()
	data, run := t.TempDir(), filepath.Join(t.TempDir(), "run")
	node := startWithToken(data, run)
	if !startWithToken(data, run).SyncedPast(7) {
		t.Error("a disk counts with no note")
	}
	if err := errors.Join(node.NoteSynced(6), node.NoteSynced(7)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if next := startWithToken(data, run); !next.SyncedPast(6) || next.SyncedPast(7) || next.SyncedPast(8) {
			t.Error("a later start does not know which disk has gone back")
		}
	}
}

func TestTokenIsNotKeptWhereItCouldBeCopiedOrPlanted(t *testing.T) {
	t.Parallel()
	data, shared := t.TempDir(), t.TempDir()
	if err := os.Chmod(shared, 0o777); err != nil {
		t.Fatal(err)
	}
	for _, run := range []string{data, filepath.Join(data, "run"), shared} {
		if node, err := tryStartWithToken(data, run); err == nil || node.StoppedHere != nil {
			t.Errorf("a token in %s would count", run)
		}
	}
}

// The run between the two may have signed a move.
func TestStampOutlastsNoRunThatKeptNone(t *testing.T) {
	t.Parallel()
	data, run, stamp := t.TempDir(), filepath.Join(t.TempDir(), "run"), []byte("old")
	if err := errors.Join(startWithToken(data, run).NoteStamp(stamp), os.Chmod(run, 0o777)); err != nil {
		t.Fatal(err)
	}
	if _, err := tryStartWithToken(data, run); err == nil {
		t.Error("it runs, and keeps no stamp")
	}
}

func TestStampOutlastsNoRunWithAnotherDirectory(t *testing.T) {
	t.Parallel()
	for _, other := range []string{"", filepath.Join(t.TempDir(), "other")} {
		data, run, image := t.TempDir(), filepath.Join(t.TempDir(), "run"), t.TempDir()
		stamp, stopped := []byte("old"), chain.Incarnation{1}
		first := startWithToken(data, run)
		first.NoteStop(stopped)
		if err := errors.Join(first.NoteStamp(stamp), os.CopyFS(image, os.DirFS(data))); err != nil {
			t.Fatal(err)
		}
		startWithToken(data, other)
		if back := startWithToken(image, run); back.HasStamp(stamp) || back.StoppedHere(stopped) {
			t.Errorf("an image from before the run with --run-dir %q passes for current", other)
		}
	}
}

// A link to itself stands for a directory that may not be searched, since root ignores permissions.
func TestServerDoesNotStartWhileItCannotSeeItsLastStamp(t *testing.T) {
	t.Parallel()
	data, run, other := t.TempDir(), filepath.Join(t.TempDir(), "run"), filepath.Join(t.TempDir(), "other")
	if err := errors.Join(startWithToken(data, run).NoteStamp([]byte("old")), os.Rename(run, run+".hidden"), os.Symlink(run, run)); err != nil {
		t.Fatal(err)
	}
	for _, next := range []string{run, other, "", other} {
		if _, err := tryStartWithToken(data, next); err == nil {
			t.Errorf("it starts with --run-dir %q", next)
		}
	}
	if err := os.Remove(run); err != nil {
		t.Fatal(err)
	}
	if _, err := tryStartWithToken(data, other); err != nil {
		t.Errorf("it does not start once that directory is deleted: %v", err)
	}
}

// leaveUnremovable returns the directories of a server that cannot use the second, nor remove the file with some suffix from it.
// A directory with a file in it stands for that, since root ignores permissions.
func leaveUnremovable(t *testing.T, suffix string) (data, run, left string) {
	data, run = t.TempDir(), filepath.Join(t.TempDir(), "run")
	startWithToken(data, run).NoteStop(chain.Incarnation{1})
	files, err := os.ReadDir(run)
	if err != nil {
		t.Fatal(err)
	}
	left = filepath.Join(run, files[0].Name()+suffix) // the token has the shortest name
	if err := errors.Join(os.RemoveAll(left), os.MkdirAll(filepath.Join(left, "file"), 0o700), os.Chmod(run, 0o777)); err != nil {
		t.Fatal(err)
	}
	return data, run, left
}

func TestServerDoesNotStartBesideAStampOrTokenThatItCannotRemove(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".stamp", ""} {
		data, run, left := leaveUnremovable(t, suffix)
		if _, err := tryStartWithToken(data, run); err == nil {
			t.Errorf("%s will vouch for an image from before this run", left)
		}
		if err := os.Chmod(left, 0o770); err != nil {
			t.Fatal(err)
		}
		if _, err := tryStartWithToken(data, run); err == nil {
			t.Errorf("%s is passed over, as its group may write to it", left)
		}
	}
}

// The stamp would count once the directory has been given back.
func TestServerDoesNotStartBesideAStampThatAThirdUserOwns(t *testing.T) {
	t.Parallel()
	data, run, left := leaveUnremovable(t, ".stamp")
	if err := os.Chown(left, os.Getuid()+1, -1); err != nil {
		run = "/" // only root can give a file away, so take a directory that is another user's already
	}
	if _, err := tryStartWithToken(data, run); err == nil {
		t.Errorf("%s will vouch for an image from before this run", left)
	}
}

// The directory's mode and owner are right, so only the file itself can stop the server.
func TestServerDoesNotRunInItsOwnDirectoryBesideAFileThatItCannotReplace(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{"", ".stamp", ".synced"} {
		data, run, left := leaveUnremovable(t, suffix)
		if err := os.Chmod(run, 0o700); err != nil {
			t.Fatal(err)
		}
		if node, err := tryStartWithToken(data, run); err == nil && node.NoteStamp([]byte("next")) == nil {
			t.Errorf("it runs beside %s", left)
		}
	}
}
