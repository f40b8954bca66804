package accesslog_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"quayside.example/ledgerwatch/internal/gateway/accesslog"
)

func TestAnEmptyLogIsWrittenInAFolderThatMayNotBeListed(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "access.log")
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chmod(path, 0o666), os.Chmod(filepath.Dir(dir), 0o711), os.Chmod(dir, 0o311)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.Chmod(dir, 0o700) })
	t.Chdir(dir)
	opened := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with its rights
		const nobody = 65534
		_ = unix.Setfsuid(nobody) // only root needs to, and can
		_, err := accesslog.Open("access.log")
		opened <- err
	}()
	if err := <-opened; err != nil {
		t.Error(err)
	}
}
