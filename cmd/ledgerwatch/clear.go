package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/transfer"
)

func clearCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "clear --prefix P", Short: "Delete the keys that begin with a prefix, in batches", Args: cobra.NoArgs,
		Long: `Delete the keys that the prefix has when the command begins, in transactions of up to 100.
A key that is written meanwhile is left alone. If the command fails, run it again.`,
	}
	b := bulkFlags(cmd, 16, "batches are sent")
	prefix := cmd.Flags().String("prefix", "", "delete the keys that begin with `P`, which must not be empty")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *prefix == "" {
			return cli.UsageError("give --prefix, with at least one character")
		}
		var cleared transfer.Cleared
		var limits string
		err := b.run(cmd, func(g *transfer.Gateway) (err error) {
			cleared, limits, err = g.Clear(cmd.Context(), []byte(*prefix))
			return err
		})
		if limits != "" {
			fmt.Fprintf(cmd.ErrOrStderr(), "By the access rules, this covers %s.\n", limits)
		}
		if err != nil {
			return fmt.Errorf("%w\nAt least %d keys were deleted before that", err, cleared.Deleted)
		}
		return cli.Report(cmd, cleared, fmt.Sprintf("Deleted %d keys, and left alone %d that had changed or gone meanwhile.\n", cleared.Deleted, cleared.Changed))
	}
	return cmd
}
