package cli_test

import (
	"runtime"
	"syscall"
	"testing"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
)

// A signal to this very thread is handled before the call returns, so an unheeded one would end the test.
func TestADaemonOutlivesAHangUp(t *testing.T) {
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	err := cli.DaemonFlags(cmd).Run(cli.StopPatience, func() error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		return syscall.Tgkill(syscall.Getpid(), syscall.Gettid(), syscall.SIGHUP)
	})
	if err != nil {
		t.Fatal(err)
	}
}
