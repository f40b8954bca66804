package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"unicode/utf8"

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
	after := revisionFlag(cmd, "after", "begin after revision `N`, and not now")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		out := bufio.NewWriter(cmd.OutOrStdout())
		err := r.quietly(cmd, func(g *transfer.Gateway) error {
			return g.Watch(cmd.Context(), []byte(*prefix), after, func(changes []gateway.Record) error {
				for i := range changes {
					fmt.Fprintln(out, showChange(&changes[i], cli.WantsJSON(cmd)))
				}
				return out.Flush()
			})
		})
		if problem, _ := errors.AsType[*gateway.Problem](err); *after != 0 && (problem == nil || problem.Outcome == gateway.Refused) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Go on with --after %d\n", *after)
		}
		if cmd.Context().Err() != nil {
			return nil //nolint:nilerr // an interrupt is how a watch ends
		}
		return err
	}
	return cmd
}

func showChange(r *gateway.Record, asJSON bool) string {
	switch {
	case asJSON:
		line, _ := json.Marshal(r) // it has only strings and whole numbers
		return string(line)
	case r.Deleted:
		return fmt.Sprintf("%d\tdelete\t%s", r.Revision, quoted(r.Key()))
	}
	return fmt.Sprintf("%d\tput\t%s\t%s", r.Revision, quoted(r.Key()), quoted(r.Bytes()))
}

// quoted returns bytes as they are if they are printable text, and otherwise as Go would spell them.
func quoted(b []byte) string {
	if len(b) == 0 || b[0] == '"' || !utf8.Valid(b) || bytes.ContainsFunc(b, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(string(b))
	}
	return string(b)
}

// revisionFlag adds a flag whose value is 0 only if it is not given.
func revisionFlag(cmd *cobra.Command, name, usage string) *uint64 {
	revision := new(uint64)
	cmd.Flags().Func(name, usage, func(text string) (err error) {
		if *revision, err = strconv.ParseUint(text, 10, 64); err != nil || *revision == 0 {
			return errors.New("give a revision from 1 up, as a write or a snapshot has printed it")
		}
		return nil
	})
	return revision
}
