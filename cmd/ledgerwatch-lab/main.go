// Command ledgerwatch-lab runs unions of real processes, loads them, and makes
// things go wrong in them. It is the only program with code that misbehaves.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/program"
)

// errReported fails the program when a command has already said why.
var errReported = errors.New("already reported")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second interrupt ends the lab at once
	go followGoRun(stop)

	root := &cobra.Command{
		Use:     "ledgerwatch-lab",
		Short:   "Run a Ledgerwatch union on this machine, load it, and break it",
		Version: program.This().String(),
	}
	root.SetOut(os.Stdout)
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(upCommand(), prepareCommand(), faultCommand(), benchCommand(), simCommand(), comebackCommand(), chaosCommand(), rehearseCommand(), outageCommand())
	root.AddCommand(probeCommand(), demoCommand(), roguesCommand(), serveRogueCommand(), rogueGatewayCommand(), rogueCouncilCommand())
	if _, err := cli.Execute(ctx, root, os.Args[1:]); err != nil {
		if !errors.Is(err, errReported) {
			fmt.Fprintln(os.Stderr, "ledgerwatch-lab:", err)
		}
		os.Exit(1)
	}
}

// followGoRun stops the lab if `go run` started it and then died, since that
// passes no signal on.
func followGoRun(stop func()) {
	if self, err := os.Executable(); err != nil || !strings.Contains(self, "go-build") {
		return
	}
	for parent := os.Getppid(); os.Getppid() == parent; {
		time.Sleep(200 * time.Millisecond)
	}
	stop()
}

func logger() *slog.Logger { return slog.New(slog.NewTextHandler(os.Stderr, nil)) }
