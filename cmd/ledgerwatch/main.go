// Ledgerwatch is what a firm runs: its servers, its councillor, its gateways, and the
// commands that found a union, use it and audit it.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/program"
)

const about = `Ledgerwatch is a key-value store for firms that do not trust each other's machines.
A server that signs a false result leaves a proof that ledgerwatch-verify accepts.

Exit status:
  0  success                 4  the condition did not hold        7  guilt is proven
  1  an error                5  refused, with no effect           8  a challenge stays open
  2  wrong usage             6  the write's outcome is unknown    9  an audit has no verdict
  3  the key or file is absent                                   10  an add was short`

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
	exitShort
)

var exitOf = map[gateway.Outcome]int{
	gateway.Absent: exitAbsent, gateway.Conflict: exitConflict, gateway.Refused: exitRefused, gateway.Unknown: exitUnknown, gateway.Short: exitShort,
}

func main() {
	os.Exit(run(cli.Interruptible(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

func run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := &cobra.Command{Use: "ledgerwatch", Long: about, Version: program.This().String()}
	cli.AddGroup(root, "Found a union:", keygenCommand(), charterCommand())
	cli.AddGroup(root, "Run a firm's part:", serveCommand(), councilCommand(), gatewayCommand())
	cli.AddGroup(root, "Use records:", getCommand(), putCommand(), deleteCommand(), txnCommand(), consentCommand(), payCommand(), historyCommand(), receiptsCommand())
	cli.AddGroup(root, "Read and move many records:", snapshotCommand(), listKeysCommand(), watchCommand(), exportCommand(), importCommand(), revertCommand(), clearCommand())
	cli.AddGroup(root, "Hold servers to account:", statusCommand(), archiveCommand(), evidenceCommand(), auditCommand(), traceCommand())
	cli.AddGroup(root, "Survive a disaster:", backupCommand(), salvageCommand(), discardCommand(), adoptCommand(), missingCommand(), tornCommand())
	root.AddCommand(versionCommand())
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	cmd, err := cli.Execute(ctx, root, args)
	defer cli.Flush(cmd)
	return report(cmd, err)
}

// report says why a command has failed, if it has, and returns its exit status.
func report(cmd *cobra.Command, err error) int {
	stderr := cmd.ErrOrStderr()
	if err == nil {
		return 0
	}
	if f, ok := errors.AsType[cli.Finding](err); ok {
		return int(f)
	}
	fmt.Fprintln(stderr, "ledgerwatch:", err)
	if _, ok := errors.AsType[cli.UsageError](err); ok {
		fmt.Fprintf(stderr, "Usage: %s\nRun `%s --help` for more.\n", cmd.UseLine(), cmd.CommandPath())
		return exitUsage
	}
	if p, ok := errors.AsType[*gateway.Problem](err); ok && exitOf[p.Outcome] != 0 {
		return exitOf[p.Outcome]
	}
	if errors.Is(err, client.ErrUnknown) { // an amendment that the council may yet certify
		return exitUnknown
	}
	return exitError
}

func versionCommand() *cobra.Command {
	return cli.Reporting(&cobra.Command{
		Use: "version", Short: "Print the program's version, and that of its rules", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			build := struct {
				program.Build
				Go string `json:"go"`
			}{program.This(), runtime.Version()}
			return cli.Report(cmd, build, fmt.Sprintf("ledgerwatch %s, built with %s\n", build.Build, build.Go))
		},
	})
}
