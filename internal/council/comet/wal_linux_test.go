package comet

import (
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
)

// It runs in a process of its own, since other tests close logs as the library does.
func TestAClosedLogHearsNoHangUp(t *testing.T) {
	const inChild = "LEDGERWATCH_HANG_UP"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %.500s", err, output)
		}
		return
	}
	if _, err := mendWAL(filepath.Join(t.TempDir(), "wal", "wal"), 1); err != nil {
		t.Fatal(err)
	}
	heard := make(chan os.Signal, 1)
	signal.Notify(heard, syscall.SIGHUP)
	for range 2 { // the second comes only when the first has gone to every channel
		syscall.Kill(os.Getpid(), syscall.SIGHUP)
		<-heard
	}
}
