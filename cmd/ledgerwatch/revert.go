package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/transfer"
)

func revertCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "revert --prefix P (--revision N | --export FILE) [--apply]", Short: "Set keys back to a revision or an export, by new writes", Args: cobra.NoArgs,
		Long: `Show the puts and deletes that would make the keys with a prefix as they were at a revision,
or as they are in an export. Nothing is written without --apply. To make exactly the changes
that you were shown, add the --as-of that is printed with them.

Each is a new write by this gateway, so the history keeps all that came between. It applies only
if its key is unchanged since --as-of. Every key that is left alone is named, and the exit
status is then 4. The writes are not one transaction. If the command is interrupted,
run it again with the same --as-of.

For a revision that the union no longer keeps, use ledgerwatch archive export.`,
		Example: `  ledgerwatch revert --prefix acme/ --revision 32325387575278827
  ledgerwatch revert --prefix acme/ --export monday.export --as-of 32325417974974007 --apply`,
	}
	var o transfer.RevertOptions
	var prefix string
	b, flags := bulkFlags(cmd, 64, "writes are under way"), cmd.Flags()
	cli.Required(cmd, &prefix, "prefix", "the keys that begin with `P`")
	revisionFlag(cmd, &o.Revision, "revision", "as they were at revision `N`")
	file := flags.String("export", "", "as they are in this `FILE`, a signed export or JSON lines")
	revisionFlag(cmd, &o.AsOf, "as-of", "go by the keys as they were at revision `N`, and leave alone any written since (default now)")
	// This makes the changes. It is off by default, so that they are seen first. Give it once they are right. Nothing was measured (journal/the-archive.md).
	apply := flags.Bool("apply", false, "make the changes")
	cmd.MarkFlagsOneRequired("revision", "export")
	cmd.MarkFlagsMutuallyExclusive("revision", "export")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.Prefix = []byte(prefix); *file != "" {
			f, err := os.Open(*file)
			if err != nil {
				return err
			}
			defer f.Close()
			o.Export = f
		}
		return b.run(cmd, func(g *transfer.Gateway) error { return revert(cmd, g, o, *apply) })
	}
	return cmd
}

func revert(cmd *cobra.Command, g *transfer.Gateway, o transfer.RevertOptions, apply bool) error {
	r, err := g.PlanRevert(cmd.Context(), o)
	if err != nil {
		return fmt.Errorf("%w\nNothing was written", err)
	}
	if !cli.WantsJSON(cmd) {
		fmt.Fprint(cmd.OutOrStdout(), describeReversal(r))
	}
	if !apply {
		return cli.Report(cmd, r, fmt.Sprintf("Nothing was written. To make exactly these changes, add: --as-of %d --apply\n", r.AsOf))
	}
	if err := g.Revert(cmd.Context(), r); err != nil {
		return gateway.Unknown.Because("%v\nOnly some of the changes are made: run this again with --as-of %d", err, r.AsOf)
	}
	var text strings.Builder
	done := 0
	for _, c := range r.Changes {
		if c.IsDone {
			done++
		} else {
			fmt.Fprintf(&text, "LEFT ALONE: %s, since %s\n", quoted(c.Key()), cli.PlainRow(c.LeftAlone))
		}
	}
	fmt.Fprintf(&text, "Set %d keys back, and left %d alone.\n", done, len(r.Changes)-done)
	if err := cli.Report(cmd, r, text.String()); err != nil || done == len(r.Changes) {
		return err
	}
	return cli.Finding(exitConflict)
}

// shownBytes bounds a value in the list of changes. --json has them whole.
const shownBytes = 120

func describeReversal(r *transfer.Reversal) string {
	var b strings.Builder
	leftAlone := 0
	for _, c := range r.Changes {
		key, now, value := quoted(c.Key()), "now absent", c.To.Bytes()
		if c.Revision != 0 {
			now = fmt.Sprintf("written by %s at revision %d", c.Writer, c.Revision)
		}
		switch {
		case c.LeftAlone != "":
			fmt.Fprintf(&b, "leave   %s (%s), since %s\n", key, now, c.LeftAlone)
			leftAlone++
		case c.Op == "delete":
			fmt.Fprintf(&b, "delete  %s (%s)\n", key, now)
		case len(value) > shownBytes:
			fmt.Fprintf(&b, "put     %s (%s): %s… (%d bytes)\n", key, now, quoted(value[:shownBytes]), len(value))
		default:
			fmt.Fprintf(&b, "put     %s (%s): %s\n", key, now, quoted(value))
		}
	}
	if r.Limits != "" {
		fmt.Fprintf(&b, "This is of %s.\n", r.Limits)
	}
	fmt.Fprintf(&b, "As of revision %d: %d keys to change, %d to leave alone, and %d that are right already.\n", r.AsOf, len(r.Changes)-leftAlone, leftAlone, r.Same)
	return b.String()
}
