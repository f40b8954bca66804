package comet_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// LevelDB writes a manifest, and then the file CURRENT. It never opens a folder that has only the first.
func TestAKillWhileATermsDatabaseIsMadeDoesNoHarm(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	unfinished, named := filepath.Join(b.folder(0), "0", "unfinished.db"), filepath.Join(b.folder(0), "0", "blocks.db")
	if err := errors.Join(os.MkdirAll(unfinished, 0o700), os.WriteFile(filepath.Join(unfinished, "MANIFEST-000000"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	first := b.start(0, b.term(0))
	for _, err := os.Stat(named); err != nil && !t.Failed(); _, err = os.Stat(named) {
		runtime.Gosched()
	}
	if _, err := os.Stat(filepath.Join(named, "CURRENT")); err != nil {
		t.Fatal("a kill at this moment would leave a database that cannot be opened:", err)
	}
	b.awaitIndex(0, 1, first, b.start(1, b.term(0)), b.start(2, b.term(0)))
}
