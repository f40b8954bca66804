package cli_test

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
)

func TestADaemonEndsThoughItsLogAndItsDiskHang(t *testing.T) {
	unread, stderr := io.Pipe()
	defer unread.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	cmd := new(cobra.Command)
	cmd.SetErr(stderr)
	cmd.SetContext(ctx)
	d := cli.DaemonFlags(cmd)
	logger := d.Logger().With("part", "any")
	err := d.Run(time.Millisecond, func() error {
		for range 100_000 {
			logger.Error("nobody reads this")
		}
		interrupt()
		<-t.Context().Done()
		return nil
	})
	fmt.Fprintln(cmd.ErrOrStderr(), err)
	if cli.Flush(cmd); err == nil {
		t.Error("it claims to have stopped in good order")
	}
}
