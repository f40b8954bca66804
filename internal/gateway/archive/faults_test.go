package archive

import (
	"bytes"
	"errors"
	"flag"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quayside.example/ledgerwatch/internal/gateway/archive/parity"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// addSome opens an archive, adds receipts one by one, and closes it with those still in its log.
func addSome(dir string, revisions ...uint64) {
	a := must(Open(dir, day, slog.Default()))
	for _, revision := range revisions {
		must(0, a.Add([]Receipt{{Key: []byte("k"), Revision: revision, Time: time.Now(), Receipt: make([]byte, 900)}}))
	}
	must(0, a.close())
}

// dropParity leaves a folder as an older program does, so that no damage can be repaired.
func dropParity(dir string) { must(0, os.RemoveAll(filepath.Join(dir, parity.Folder))) }

// L2086: on a full disk the log, whose files are reused, can still be written, and only a flush fails.
func TestAFlushThatFailsEndsTheProcess(t *testing.T) {
	if flag.Arg(0) == "full" {
		full := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		}))
		a := must(open(full, "", day, slog.Default()))
		must(0, a.Add([]Receipt{{Key: []byte("k"), Revision: 1}}))
		t.Fatal(a.db.Flush())
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.timeout", "1m", "-test.run", t.Name(), "full")
	if said, err := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 1 || !bytes.Contains(said, []byte("cannot keep receipts")) {
		t.Errorf("it ended with %v, and said %.500s", err, said)
	}
}

// L2087: damage that looks like a crash to Pebble is reported, and costs no sound file.
func TestOneFlippedBitLosesNoReceiptInSilence(t *testing.T) {
	for pattern, fromEnd := range map[string]int{"MANIFEST-*": 10, "*.log": 500, "tally": 1} {
		t.Run(pattern, func(t *testing.T) {
			dir := t.TempDir()
			addSome(dir, 1, 2)
			addSome(dir, 3, 4)
			dropParity(dir)
			path, files := slices.Max(must(filepath.Glob(filepath.Join(dir, pattern)))), must(filepath.Glob(filepath.Join(dir, "*")))
			content := must(os.ReadFile(path))
			content[len(content)-fromEnd] ^= 1
			must(0, os.WriteFile(path, content, 0o600))
			if _, err := Open(dir, day, slog.Default()); err == nil || !strings.Contains(err.Error(), "damage") {
				t.Fatalf("opening it gave %v", err)
			}
			if left := must(filepath.Glob(filepath.Join(dir, "*"))); !slices.Equal(left, files) {
				t.Errorf("the files were %q, and are %q", files, left)
			}
			must(0, os.Remove(filepath.Join(dir, "tally"))) // as the error advises
			addSome(dir, 5)
			addSome(dir, 6)
		})
	}
}

// A firm may go back to a program that keeps no tally, and has Pebble's own merger.
func TestTheTallyOutlastsAProgramThatKeepsNone(t *testing.T) {
	dir := t.TempDir()
	addSome(dir, 1, 2)
	addSome(dir, 3)
	db := must(pebble.Open(dir, &pebble.Options{Logger: pebbleLog{slog.Default()}}))
	must(0, errors.Join(db.Compact(t.Context(), []byte{0}, bytes.Repeat([]byte{0xff}, 8), false), db.Close()))
	addSome(dir, 4)
	a := must(Open(dir, day, slog.Default()))
	defer a.Close()
	if found := must(a.Find([]byte("k"), 5, 10)); len(found) != 4 {
		t.Errorf("%d receipts of 4 are left", len(found))
	}
}

// L3122.
func TestDamageToTheReceiptsOwnFilesIsReported(t *testing.T) {
	for name, spoil := range map[string]func(path string, content []byte) error{
		"missing": func(path string, _ []byte) error { return os.Remove(path) },
		"cut":     func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
		"flipped": func(path string, content []byte) error {
			content[10] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			addSome(dir, 1, 2)
			addSome(dir, 3, 4)
			dropParity(dir)
			path := must(filepath.Glob(filepath.Join(dir, "*.blob")))[0]
			must(0, spoil(path, must(os.ReadFile(path))))
			if _, err := Open(dir, day, slog.Default()); err == nil || !strings.Contains(err.Error(), "damage") {
				t.Fatalf("opening it gave %v", err)
			}
		})
	}
}

// openDamaged returns an archive with revisions 1 to 3, of which the first has a flipped bit.
// Without its tally a start reads no receipt, as it reads none beyond mostChecked.
func openDamaged(t *testing.T, hasParity bool) *Archive {
	dir := t.TempDir()
	a := must(Open(dir, day, slog.Default()))
	for revision := range uint64(3) { // the damaged one is beyond the scrubber's first piece
		must(0, a.Add([]Receipt{{Key: []byte("k"), Revision: 3 - revision, Time: time.Now(), Receipt: make([]byte, scrubBytes)}}))
		must(0, a.db.Flush())
	}
	if must(0, a.Close()); a.Fault() != "" {
		t.Fatalf("sound receipts have the fault %q", a.Fault())
	}
	if !hasParity {
		dropParity(dir)
	}
	path := slices.Max(must(filepath.Glob(filepath.Join(dir, "*.blob"))))
	content := must(os.ReadFile(path))
	content[10] ^= 1
	must(0, errors.Join(os.WriteFile(path, content, 0o600), os.Remove(filepath.Join(dir, tallyName))))
	a = must(Open(dir, day, slog.Default()))
	t.Cleanup(func() { must(0, a.Close()) })
	return a
}

func TestAFlippedBitLosesNoReceipt(t *testing.T) {
	a := openDamaged(t, true)
	if found, err := a.Find([]byte("k"), 2, 1); len(found) != 1 || a.Fault() != "" {
		t.Errorf("the receipt is lost: %v, %s", err, a.Fault())
	}
}

// An older program has written some of the files, and the gateway has run since.
func TestNoFlippedBitInAnyFileLosesAReceipt(t *testing.T) {
	sound, quiet := t.TempDir(), slog.New(slog.DiscardHandler)
	addSome(sound, 1, 2, 3, 4, 5, 6)
	addSome(sound, 7, 8)
	dropParity(sound)
	a := must(Open(sound, day, quiet))
	must(0, a.Add([]Receipt{{Key: []byte("k"), Revision: 9, Time: time.Now(), Receipt: make([]byte, 900)}}))
	for deadline := time.Now().Add(time.Minute); slices.ContainsFunc(must(a.files.paths(isTableOrBlob)), func(path string) bool { return !parity.Has(vfs.Default, path) }); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the older files get no parity")
		}
	}
	must(0, a.Close())
	tried := 0
	for _, path := range must(a.files.paths(func(name string) bool { return isTableOrBlob(name) || isLogOrManifest(name) })) {
		content := must(os.ReadFile(path))
		for at := len(content) - 1; at >= 0; at -= 1 + len(content)/6 {
			dir := t.TempDir()
			must(0, os.CopyFS(dir, os.DirFS(sound)))
			damaged := slices.Clone(content)
			damaged[at] ^= 1 << (at % 8)
			must(0, os.WriteFile(filepath.Join(dir, filepath.Base(path)), damaged, 0o600))
			a, err := Open(dir, day, quiet)
			if err != nil {
				t.Fatalf("with byte %d of %s changed: %v", at, path, err)
			}
			if found, err := a.Find([]byte("k"), 10, 10); len(found) != 9 {
				t.Errorf("with byte %d of %s changed, %d receipts are left: %v", at, path, len(found), err)
			}
			must(0, a.Close())
			tried++
		}
	}
	if tried < 30 {
		t.Errorf("only %d bytes were tried", tried)
	}
}

func TestABitThatFlipsWhileTheGatewayRunsLosesNoReceipt(t *testing.T) {
	for _, pattern := range []string{"MANIFEST-*", "*.log"} {
		dir := t.TempDir()
		addSome(dir, 1, 2)
		a := must(Open(dir, day, slog.Default()))
		must(0, a.Add([]Receipt{{Key: []byte("k"), Revision: 3, Time: time.Now(), Receipt: make([]byte, 900)}}))
		file, b := must(os.OpenFile(slices.Max(must(filepath.Glob(filepath.Join(dir, pattern)))), os.O_RDWR, 0)), []byte{0}
		must(file.ReadAt(b, 20))
		must(file.WriteAt([]byte{b[0] ^ 1}, 20))
		must(0, errors.Join(file.Close(), a.Close()))
		a = must(Open(dir, day, slog.Default()))
		if found := must(a.Find([]byte("k"), 4, 10)); len(found) != 3 {
			t.Errorf("with damage to %s, %d receipts of 3 are left", pattern, len(found))
		}
		must(0, a.Close())
	}
}

func TestAMergeThatMeetsDamageGoesOn(t *testing.T) {
	dir := t.TempDir()
	addSome(dir, 1, 3)
	addSome(dir, 2, 4)
	a := must(Open(dir, day, slog.Default()))
	defer a.Close()
	must(0, a.Add([]Receipt{{Key: []byte("k"), Revision: 5, Time: time.Now(), Receipt: make([]byte, 900)}}))
	a.stopScrub()
	must(0, a.db.Flush())
	path := slices.Max(must(filepath.Glob(filepath.Join(dir, "*.sst"))))
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	must(file.WriteAt([]byte("damage"), 10))
	must(0, file.Close())
	must(0, a.files.retry(func() error { return a.db.Compact(t.Context(), []byte{0}, bytes.Repeat([]byte{0xff}, 8), false) }))
	if found := must(a.Find([]byte("k"), 6, 10)); len(found) != 5 {
		t.Errorf("%d receipts of 5 are left", len(found))
	}
}

func TestDamageThatAStartMissesIsFoundUnasked(t *testing.T) {
	a := openDamaged(t, false)
	for deadline := time.Now().Add(time.Minute); a.Fault() == ""; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the damage is not found")
		}
	}
	if _, err := a.Find([]byte("k"), 2, 1); err == nil {
		t.Error("a lost receipt is not an error")
	}
	if found := must(a.Find([]byte("k"), 4, 1)); len(found) != 1 {
		t.Error("a sound receipt is not found")
	}
}
