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

// placeFormat spells how far a listing has got: its revision and its last key.
const placeFormat = "%d:%x"

func listKeysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list [--prefix P]", Short: "Print the keys that begin with a prefix", Args: cobra.NoArgs,
		Long: `Print one key a line, in the order of their bytes. A key or value that is empty, is not
printable text, or begins with a double quote, is quoted as in Go.

All shards are read at one revision, which splits no transaction.
Two firms sign for each page of keys, so no server can leave one out.`,
	}
	var l transfer.Listing
	b, flags := bulkFlags(cmd, 32, "shards are read"), cmd.Flags()
	prefix := flags.String("prefix", "", "only keys that begin with `P`")
	revisionFlag(cmd, &l.Revision, "revision", "as the records were at revision `N`, and not now")
	// This saves a get for each key. Off by default, as scripts expect keys alone, and values may be large. Nothing was measured, and it
	// has no journal entry.
	flags.BoolVar(&l.Values, "values", false, "print each value too, after a tab")
	flags.Func("resume", "go on from the `PLACE` that an interrupted listing printed", func(place string) error {
		if _, err := fmt.Sscanf(place, placeFormat, &l.Revision, &l.After); err != nil || place != fmt.Sprintf(placeFormat, l.Revision, l.After) {
			return errors.New("give it just as it was printed")
		}
		return nil
	})
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var limits string
		out := bufio.NewWriter(cmd.OutOrStdout())
		l.Prefix = []byte(*prefix)
		err := b.run(cmd, func(g *transfer.Gateway) (err error) {
			limits, err = g.List(cmd.Context(), &l, func(records []gateway.Record) error {
				for i := range records {
					fmt.Fprintln(out, showRecord(&records[i], cli.WantsJSON(cmd)))
				}
				return out.Flush()
			})
			return err
		})
		if limits != "" {
			fmt.Fprintf(cmd.ErrOrStderr(), "By the access rules, this lists %s.\n", limits)
		}
		if err != nil && len(l.After) > 0 && mayResume(err) {
			return fmt.Errorf("%w\nThe listing is incomplete: go on with --resume "+placeFormat, err, l.Revision, l.After)
		}
		return err
	}
	return cmd
}

// mayResume reports whether a listing or a watch that has ended so could go on.
func mayResume(err error) bool {
	problem, ok := errors.AsType[*gateway.Problem](err)
	return !ok || problem.Outcome == gateway.Refused
}

func showRecord(r *gateway.Record, asJSON bool) string {
	switch {
	case asJSON:
		r.KeyOther = r.Key()       // so that a script needs no second case
		line, _ := json.Marshal(r) // it has only strings and whole numbers
		return string(line)
	case r.Bytes() == nil:
		return quoted(r.Key())
	}
	return quoted(r.Key()) + "\t" + quoted(r.Bytes())
}

// quoted returns bytes as they are if they are printable text, and otherwise as Go would spell them.
func quoted(b []byte) string {
	if len(b) == 0 || b[0] == '"' || !utf8.Valid(b) || bytes.ContainsFunc(b, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(string(b))
	}
	return string(b)
}
