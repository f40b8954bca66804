package main

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
)

func missingCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "missing", Short: "List a gateway's acknowledged writes that the union no longer has", Args: cobra.NoArgs,
		Long: `Look for each write whose receipt the gateway has kept in the history of its key, as after a
disaster. The gateway must have run with --keep-receipts. The exit status is 1 if any is missing.`,
	})
	r := remoteFlags(cmd)
	since := cmd.Flags().String("since", "", "look at the writes from this `TIME` on, like 2027-01-31T09:00:00Z by the gateway's clock (default: all whose receipts are kept)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		all := gateway.Missing{Writes: []gateway.MissingWrite{}}
		for more := true; more; more = all.Next != "" {
			var page gateway.Missing
			query := url.Values{"since": {*since}, "after": {all.Next}}
			maps.DeleteFunc(query, func(_ string, values []string) bool { return values[0] == "" })
			if err := r.fetchJSON(cmd.Context(), strings.TrimSuffix(gateway.MissingPath+"?"+query.Encode(), "?"), &page); err != nil {
				return err
			}
			all.Since, all.Next, all.Checked, all.Writes = page.Since, page.Next, all.Checked+page.Checked, append(all.Writes, page.Writes...)
			all.Unreadable += page.Unreadable
		}
		which := "whose receipts this gateway has kept"
		if *since != "" {
			which += " since " + all.Since.Format(time.RFC3339)
		}
		text := fmt.Sprintf("Of %d writes %s, %d are missing.\n", all.Checked, which, len(all.Writes))
		if all.Unreadable > 0 {
			text += fmt.Sprintf("%d were not checked, since it may not read their keys. No restore has touched their shards.\n", all.Unreadable)
		}
		if len(all.Writes) == 0 {
			return cli.Report(cmd, all, text)
		}
		slices.SortStableFunc(all.Writes, func(a, b gateway.MissingWrite) int { return a.Time.Compare(b.Time) })
		rows := []string{"TIME\tOPERATION\tKEY\tREVISION\tNOTE"}
		for _, w := range all.Writes {
			note := ""
			if w.Unsure {
				note = "it may be there: this gateway may not read the key, or not that far back"
			}
			rows = append(rows, fmt.Sprintf("%s\t%s\t%+q\t%d\t%s", w.Time.Format(time.RFC3339), w.Op, w.Key, w.Revision, note))
		}
		return cmp.Or[error](cli.Report(cmd, all, text+"\n"+cli.Table(rows)), cli.Finding(exitError))
	}
	return cmd
}
