package main

import (
	"fmt"
	"math"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
)

func receiptsCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "receipts KEY", Short: "Find the receipts of a gateway's writes to a key", Args: cobra.ExactArgs(1),
		Long: `List the receipts that a gateway has kept of its own writes to a key, newest first.
It keeps them only if it runs with --keep-receipts. ledgerwatch-verify checks one offline.`,
	})
	r := remoteFlags(cmd)
	revision := cmd.Flags().Uint64("revision", 0, "only the write that wrote revision `N`")
	out := cmd.Flags().String("out", "", "save the first receipt listed in this `FILE`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		before, all := uint64(math.MaxUint64), []gateway.KeptReceipt{}
		if *revision != 0 {
			before = *revision + 1
		}
		for more := true; more; {
			var page []gateway.KeptReceipt
			if err := r.fetchJSON(cmd.Context(), gateway.KeyURL(gateway.ReceiptsPath, args[0], url.Values{"before": {fmt.Sprint(before)}}), &page); err != nil {
				return err
			}
			more = len(page) == gateway.ReceiptsPage && *revision == 0
			for _, k := range page {
				if before = k.Revision; *revision == 0 || k.Revision == *revision {
					all = append(all, k)
				}
			}
		}
		if len(all) == 0 {
			return &gateway.Problem{Outcome: gateway.Absent, Reason: "the gateway has no such receipt: it keeps those of its own writes only, for as long as --keep-receipts says"}
		}
		if *out != "" {
			if err := cli.WriteFile(*out, all[0].Receipt); err != nil {
				return err
			}
		}
		rows := []string{"REVISION\tOPERATION\tTIME"}
		for _, k := range all {
			rows = append(rows, fmt.Sprintf("%d\t%s\t%s", k.Revision, k.Op, k.Time.Format(time.RFC3339)))
		}
		return cli.Report(cmd, all, cli.Table(rows))
	}
	return cmd
}
