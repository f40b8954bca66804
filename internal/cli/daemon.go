package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/loopback"
)

// A Daemon is the flags of a command that runs until interrupted.
type Daemon struct {
	cmd    *cobra.Command
	level  slog.Level
	format logFormat
	pprof  string
	log    *daemonLog // nil until it is asked for
}

// DaemonFlags gives a command the flags for its settings, its log and its profiles.
func DaemonFlags(cmd *cobra.Command) *Daemon {
	d := &Daemon{cmd: cmd}
	Configurable(cmd)
	cmd.Flags().TextVar(&d.level, "log-level", slog.LevelInfo, "the least `LEVEL` that is logged: debug, info, warn or error")
	cmd.Flags().TextVar(&d.format, "log-format", logFormat("text"), "the `FORMAT` of the log's lines: text, as key=value, or json")
	// Profiles show where time and memory go. Off by default, as they are open to every user of the machine. Turn them on while tracing a
	// slow or growing process, as in journal/beyond-memory.md. Their cost was not measured.
	cmd.Flags().StringVar(&d.pprof, "pprof", "", "a loopback `ADDRESS` at which to serve Go's profiles")
	return d
}

type logFormat string

func (f logFormat) MarshalText() ([]byte, error) { return []byte(f), nil }

func (f *logFormat) UnmarshalText(text []byte) error {
	if *f = logFormat(text); *f != "text" && *f != "json" {
		return errors.New("choose text or json")
	}
	return nil
}

// Logger returns the log that the flags ask for. From then on, nothing that the command writes to its standard error waits for a reader: see [Flush].
func (d *Daemon) Logger() *slog.Logger {
	if d.log == nil {
		d.log = newDaemonLog(d.cmd.ErrOrStderr(), d.format, d.level)
		d.cmd.SetErr(d.log.out)
	}
	return slog.New(d.log)
}

// Logger returns a log of text on a command's standard error.
func Logger(cmd *cobra.Command, level slog.Level) *slog.Logger {
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
}

// StopPatience is how long a daemon may take to stop, beyond the time that it gives to calls under way.
const StopPatience = 15 * time.Second

// Run returns the result of run, which must end with the command's context. If it is still running after patience from then,
// most likely in a disk that hangs, it is left behind. That is as safe as a crash.
func (d *Daemon) Run(patience time.Duration, run func() error) error {
	// Scripts that rotate logs or renew certificates send SIGHUP. A daemon notices both by itself, so it drops the signal.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	ended := make(chan error, 1)
	go func() { ended <- d.profiled(run) }()
	select {
	case err := <-ended:
		return err
	case <-d.cmd.Context().Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(patience):
		return fmt.Errorf("it has not stopped in %v, and so ends as in a crash: check its disk", patience)
	}
}

// profiled serves profiles, if they were asked for, while run runs.
func (d *Daemon) profiled(run func() error) error {
	if d.pprof == "" {
		return run()
	}
	address, err := loopback.Resolve(d.pprof)
	if err != nil {
		return fmt.Errorf("cannot use --pprof: %w", err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("cannot listen for --pprof: %w", err)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	serve := func(w http.ResponseWriter, r *http.Request) {
		if !loopback.IsHost(r.Host) {
			http.Error(w, "call this address as localhost or 127.0.0.1", http.StatusForbidden)
			return
		}
		routes.ServeHTTP(w, r)
	}
	profiles := &http.Server{Handler: http.HandlerFunc(serve), ReadHeaderTimeout: 10 * time.Second}
	defer profiles.Close()
	go func() { _ = profiles.Serve(listener) }() // profiles are no reason to stop serving
	return run()
}
