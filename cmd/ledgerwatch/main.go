// Ledgerwatch is what a firm runs: its servers, its gateways, and the commands
// that found a union, use it and audit it.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/program"
)

const about = `Ledgerwatch is a key-value store for firms that do not trust each other's machines.
A server that lies to anyone leaves a proof that ledgerwatch-verify accepts.

Exit status:
  0  success                 4  the condition did not hold        7  guilt is proven
  1  an error                5  refused, with no effect           8  a challenge stays open
  2  wrong usage             6  the write's outcome is unknown    9  no verdict: the history is gone
  3  the key or file is absent`

const (
	exitError = 1 + iota
	exitUsage
	exitAbsent
	exitConflict
	exitRefused
	exitUnknown
	exitProof
	exitOpen
	exitNoVerdict
)

var exitOf = map[gateway.Outcome]int{
	gateway.Absent: exitAbsent, gateway.Conflict: exitConflict, gateway.Refused: exitRefused, gateway.Unknown: exitUnknown,
}

// A finding ends a command that has already reported it, with that exit status.
type finding int

func (f finding) Error() string { return fmt.Sprint("exit status ", int(f)) }

// A usageError is a mistake in the command line that cobra cannot see.
type usageError string

func (e usageError) Error() string { return string(e) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal kills
	os.Exit(run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

func run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := &cobra.Command{Use: "ledgerwatch", Long: about, Version: program.This().String(), SilenceErrors: true, SilenceUsage: true}
	for _, group := range []struct {
		title    string
		commands []*cobra.Command
	}{
		{"Found a union:", []*cobra.Command{keygenCommand(), charterCommand(), initCommand()}},
		{"Run a firm's part:", []*cobra.Command{serveCommand(), gatewayCommand(), backupCommand(), missingCommand()}},
		{"Use records:", []*cobra.Command{getCommand(), putCommand(), deleteCommand(), historyCommand(), receiptsCommand()}},
		{"Move records in bulk:", []*cobra.Command{listKeysCommand(), exportCommand(), importCommand()}},
		{"Hold servers to account:", []*cobra.Command{statusCommand(), evidenceCommand(), auditCommand(), traceCommand()}},
	} {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, cmd := range group.commands {
			cmd.GroupID = group.title
			root.AddCommand(cmd)
		}
	}
	root.AddCommand(versionCommand())
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)

	// Whatever fails before a command begins is the command line's fault.
	began := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := configure(cmd); err != nil {
			return err
		}
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		began = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if f, ok := errors.AsType[finding](err); ok {
		return int(f)
	}
	fmt.Fprintln(stderr, "ledgerwatch:", err)
	if _, ok := errors.AsType[usageError](err); ok || !began {
		fmt.Fprintf(stderr, "Usage: %s\nRun `%s --help` for more.\n", cmd.UseLine(), cmd.CommandPath())
		return exitUsage
	}
	if p, ok := errors.AsType[*gateway.Problem](err); ok && exitOf[p.Outcome] != 0 {
		return exitOf[p.Outcome]
	}
	return exitError
}

// required adds a string flag that must be given.
func required(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, "", usage+" (required)")
	_ = cmd.MarkFlagRequired(name) // fails only if there is no such flag
}

func versionCommand() *cobra.Command {
	return reporting(&cobra.Command{
		Use: "version", Short: "Print the program's version, and that of its rules", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			build := struct {
				program.Build
				Go string `json:"go"`
			}{program.This(), runtime.Version()}
			return report(cmd, build, fmt.Sprintf("ledgerwatch %s, built with %s\n", build.Build, build.Go))
		},
	})
}
