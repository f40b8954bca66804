package cli

import (
	"context"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/stall"
)

// logPatience is how long a daemon's error waits to be written, since it may be the last thing that the process says.
const logPatience = 250 * time.Millisecond

// A daemonLog never makes a daemon wait for the log's reader, but for that moment.
type daemonLog struct {
	slog.Handler
	out *stall.Writer
}

func newDaemonLog(to io.Writer, format logFormat, level slog.Level) *daemonLog {
	l := new(daemonLog)
	l.out = stall.NewWriter(to, func(dropped int) {
		slog.New(l).Warn("lines are missing here, as the log was not being read", "count", dropped)
	})
	if options := (&slog.HandlerOptions{Level: level}); format == "json" {
		l.Handler = slog.NewJSONHandler(l.out, options)
	} else {
		l.Handler = slog.NewTextHandler(l.out, options)
	}
	return l
}

func (l *daemonLog) Handle(ctx context.Context, r slog.Record) error {
	err := l.Handler.Handle(ctx, r)
	if r.Level >= slog.LevelError {
		l.out.Flush(logPatience)
	}
	return err
}

func (l *daemonLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	return &daemonLog{l.Handler.WithAttrs(attrs), l.out}
}

func (l *daemonLog) WithGroup(name string) slog.Handler {
	return &daemonLog{l.Handler.WithGroup(name), l.out}
}

// lastWordsPatience is how long a process that is ending waits for its standard error.
const lastWordsPatience = 2 * time.Second

// Flush gives the reader of a daemon's standard error a moment to take the rest. It comes last, before the process ends.
func Flush(cmd *cobra.Command) {
	if out, isDaemons := cmd.ErrOrStderr().(*stall.Writer); isDaemons {
		out.Flush(lastWordsPatience)
	}
}
