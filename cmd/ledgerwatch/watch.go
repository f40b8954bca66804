package main

import (
	"bufio"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/transfer"
)

func snapshotCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "snapshot", Short: "Print a revision that is one moment across all shards", Args: cobra.NoArgs,
		Long: `Print a revision that has every write which was answered before, splits no transaction,
and lies below every later write. Give it to get, list, export or watch.`,
		Example: `  cut=$(ledgerwatch snapshot)
  ledgerwatch export --revision $cut --out monday.export`,
	})
	r := remoteFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return r.quietly(cmd, func(g *transfer.Gateway) error {
			cut, err := g.Snapshot(cmd.Context())
			if err != nil {
				return err
			}
			return cli.Report(cmd, cut, fmt.Sprintln(cut.Revision))
		})
	}
	return cmd
}

func watchCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "watch [--prefix P]", Short: "Print each change once it is final, until interrupted", Args: cobra.NoArgs,
		Long: `Print a line for each change: its revision, put or delete, the key and the value, with tabs
between them. Keys and values are quoted as by list. Changes come in order of revision, with no
gap or repeat, and those of one transaction have one revision.

If the connection breaks, it goes on from where it was. When it ends, it says with which
--after to go on, through any gateway.`,
	})
	r := remoteFlags(cmd)
	cmd.Flags().Lookup("timeout").Usage = "how long the watch may make no progress"
	prefix := cmd.Flags().String("prefix", "", "only keys that begin with `P`")
	var after uint64
	revisionFlag(cmd, &after, "after", "begin after revision `N`, and not now")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		out := bufio.NewWriter(cmd.OutOrStdout())
		err := r.quietly(cmd, func(g *transfer.Gateway) error {
			return g.Watch(cmd.Context(), []byte(*prefix), &after, func(changes []gateway.Record) error {
				for i := range changes {
					fmt.Fprintln(out, showChange(&changes[i], cli.WantsJSON(cmd)))
				}
				return out.Flush()
			})
		})
		if after != 0 && mayResume(err) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Go on with --after %d\n", after)
		}
		if cmd.Context().Err() != nil {
			return nil //nolint:nilerr // an interrupt is how a watch ends
		}
		return err
	}
	return cmd
}

func showChange(r *gateway.Record, asJSON bool) string {
	switch shown := showRecord(r, asJSON); {
	case asJSON:
		return shown
	case r.Deleted:
		return fmt.Sprint(r.Revision, "\tdelete\t", shown)
	default:
		return fmt.Sprint(r.Revision, "\tput\t", shown)
	}
}

// revisionFlag adds a flag that refuses 0, which would mean now.
func revisionFlag(cmd *cobra.Command, revision *uint64, name, usage string) {
	cmd.Flags().Func(name, usage, func(text string) (err error) {
		if *revision, err = strconv.ParseUint(text, 10, 64); err != nil || *revision == 0 {
			return errors.New("give a revision from 1 up, as a write or a snapshot has printed it")
		}
		return nil
	})
}
