package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"github.com/spf13/cobra"
)

// readsInput is the annotation of a command that has called [Input].
const readsInput = "reads input"

var interrupts = []os.Signal{syscall.SIGINT, syscall.SIGTERM}

// catchKey finds the function that begins to catch interrupts.
type catchKey struct{}

// Interruptible returns the context that a process gives to [Execute]. An interrupt kills the process until its
// command has begun and has all its [Input]. After that the first ends the context, and a second kills.
func Interruptible() context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	restore := dieOfInterrupts()
	return context.WithValue(ctx, catchKey{}, sync.OnceFunc(func() {
		restore()
		caught, stop := signal.NotifyContext(ctx, interrupts...)
		context.AfterFunc(caught, func() {
			stop()
			cancel(context.Cause(caught))
		})
	}))
}

func catchInterrupts(cmd *cobra.Command) {
	if catch, ok := cmd.Context().Value(catchKey{}).(func()); ok {
		catch()
	}
}

// Input declares that a command writes what it reads, and returns the function through which it must read that.
// Ctrl-C also kills whatever feeds a pipe, which then ends as if it were whole. So the command must not outlive the signal.
func Input(cmd *cobra.Command) func(io.Reader) io.Reader {
	annotate(cmd, readsInput, "true")
	return func(from io.Reader) io.Reader { return input{from, cmd} }
}

type input struct {
	from io.Reader
	cmd  *cobra.Command
}

func (in input) Read(b []byte) (int, error) {
	n, err := in.from.Read(b)
	if errors.Is(err, io.EOF) {
		catchInterrupts(in.cmd)
	}
	return n, err
}
