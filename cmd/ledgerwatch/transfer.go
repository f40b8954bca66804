package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/transfer"
)

// progressEvery is how often progress is shown, on standard error.
const progressEvery = 2 * time.Second

// A bulk is the flags of list, export and import.
type bulk struct {
	*remote
	parallel int
	quiet    bool
}

func bulkFlags(cmd *cobra.Command, parallel int, of string) *bulk {
	b := &bulk{remote: remoteFlags(cli.Reporting(cmd))}
	cmd.Flags().Lookup("timeout").Usage = "how long one step may keep failing"
	cmd.Flags().IntVar(&b.parallel, "parallel", parallel, "how many "+of+" at once")
	// This keeps progress out of logs. Off by default, as a long run would seem to hang. Give it in scripts. Nothing was measured, and it
	// has no journal entry.
	cmd.Flags().BoolVarP(&b.quiet, "quiet", "q", false, "show no progress")
	return b
}

// run calls work, and shows its progress meanwhile.
func (b *bulk) run(cmd *cobra.Command, work func(*transfer.Gateway, *transfer.Meter) error) error {
	if b.parallel < 1 || b.parallel > 4096 {
		return cli.UsageError("--parallel takes a number from 1 to 4096")
	}
	base, transport, err := b.connection()
	if err != nil {
		return err
	}
	transport.DisableKeepAlives, transport.MaxIdleConnsPerHost = false, max(b.parallel, 64)
	defer transport.CloseIdleConnections()
	meter, done := new(transfer.Meter), make(chan struct{})
	var shower sync.WaitGroup
	defer shower.Wait()
	defer close(done)
	shower.Go(func() {
		var last transfer.Progress
		for ticks := time.Tick(progressEvery); !b.quiet; {
			select {
			case <-done:
				return
			case <-ticks:
			}
			p := meter.Read()
			if p.Stage != last.Stage {
				last = transfer.Progress{}
			}
			if p.Stage != "" {
				fmt.Fprintf(cmd.ErrOrStderr(), "%d of %d %s, %d records, %.0f a second\n", p.Done, p.Total, p.Stage, p.Records, float64(p.Records-last.Records)/progressEvery.Seconds())
			}
			last = p
		}
	})
	return work(&transfer.Gateway{URL: base, Transport: transport, Patience: b.timeout}, meter)
}

func listKeysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list [--prefix P]", Short: "Print the keys that begin with a prefix", Args: cobra.NoArgs,
		Long: `Print one key a line, in no useful order. A key that is not printable text, or
begins with a double quote, is quoted as in Go.

Each shard is checked against a state that two firms have signed for, so no server can
leave a key out. The listing is consistent for each shard, and not across shards.
It reads every key of the union, however few have the prefix.`,
	}
	b, l := bulkFlags(cmd, 8, "shards are read"), new(transfer.Listing)
	prefix := cmd.Flags().String("prefix", "", "only keys that begin with `P`")
	cmd.Flags().TextVar(&l.Place, "resume", transfer.Place{}, "go on from the `PLACE` that an interrupted listing printed")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		l.Prefix, l.Parallel = []byte(*prefix), b.parallel
		out := bufio.NewWriter(cmd.OutOrStdout())
		err := b.run(cmd, func(g *transfer.Gateway, meter *transfer.Meter) error {
			return g.List(cmd.Context(), l, meter, func(keys [][]byte) error {
				for _, key := range keys {
					fmt.Fprintln(out, showKey(key, cli.WantsJSON(cmd)))
				}
				return out.Flush()
			})
		})
		if len(l.Scope.Rules) > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "By the access rules, this lists %s.\n", l.Scope)
		}
		if place, _ := l.Place.MarshalText(); err != nil && l.Place.Begun() && !errors.Is(err, transfer.ErrMomentGone) {
			return fmt.Errorf("%w\nThe listing is incomplete: go on with --resume %s", err, place)
		}
		return err
	}
	return cmd
}

func showKey(key []byte, asJSON bool) string {
	text := string(key)
	if asJSON {
		shown := struct {
			Key   string `json:"key,omitempty"` // only if it is UTF-8
			Bytes []byte `json:"key_base64"`
		}{Bytes: key}
		if utf8.Valid(key) {
			shown.Key = text
		}
		line, _ := json.Marshal(shown) // it has only strings
		return string(line)
	}
	if !utf8.Valid(key) || key[0] == '"' || strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "export --out FILE", Short: "Save records and their history in a file that two firms have signed for", Args: cobra.NoArgs,
		Long: `Save the records that the gateway may read, with their history, while the union goes
on serving. ledgerwatch-verify checks the file offline, and import loads it into another union.

An export is consistent for each shard, and NOT across shards: each is read at a moment
of its own. For one moment across them, stop the writers and take one more with --since.

To show that nothing is missing, the file names every key of the union, with its writer
and the digest of its value. It has values only where --prefix and the access rules allow.`,
		Example: `  ledgerwatch export --out monday.export
  ledgerwatch export --out tuesday.export --since monday.export
  ledgerwatch-verify --charter union.json monday.export tuesday.export`,
	}
	var o transfer.ExportOptions
	b, flags := bulkFlags(cmd, 8, "shards are read"), cmd.Flags()
	flags.StringVarP(&o.Path, "out", "o", "", "the `FILE` to write (required)")
	_ = cmd.MarkFlagRequired("out") // fails only if there is no such flag
	prefix := flags.String("prefix", "", "only keys that begin with `P`")
	flags.StringVar(&o.Since, "since", "", "only what has changed since the export in this `FILE`, of the same keys")
	// This saves reading again what an interrupted export has. Off by default, as those shards are then as of the earlier run. Give it
	// after a long export was cut short. The time saved was not measured (journal/export.md).
	flags.BoolVar(&o.Resume, "resume", false, "go on with an export to the same file that was interrupted")
	cmd.MarkFlagsMutuallyExclusive("prefix", "since")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.Prefix, o.Parallel = []byte(*prefix), b.parallel
		var saved *export.Report
		began := time.Now()
		if err := b.run(cmd, func(g *transfer.Gateway, meter *transfer.Meter) (err error) {
			saved, err = g.Export(cmd.Context(), o, meter)
			return err
		}); err != nil {
			return err
		}
		info, err := os.Stat(o.Path)
		if err != nil {
			return err
		}
		took := time.Since(began).Seconds()
		return cli.Report(cmd, struct {
			*export.Report
			Bytes   int64   `json:"bytes"`
			Seconds float64 `json:"seconds"`
		}{saved, info.Size(), took}, fmt.Sprintf("%s\n\nSaved %.1f MB in %.1f s. Anyone can check it with: ledgerwatch-verify --charter FILE %s\n", saved, float64(info.Size())/1e6, took, o.Path))
	}
	return cmd
}

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "import FILE", Short: "Load an export into the gateway's union", Args: cobra.ExactArgs(1),
		Long: `Check an export, and then write its records through the gateway, whose union may have
another number of shards. If the check fails, nothing is written. If the command is
interrupted, run it again. Import an export taken with --since after the one that it continues.

The records get new revisions, and the gateway's client as their writer. Their old versions
are kept under ` + export.HistoryPrefix + `, and ledgerwatch history shows them.

A full export leaves alone a key that holds another value, and the exit status is then 4.
One taken with --since replaces and deletes what earlier imports have written, and leaves
alone any other key likewise.`,
	}
	var o transfer.ImportOptions
	b := bulkFlags(cmd, 256, "writes are under way")
	source := cmd.Flags().String("charter", "", "the `FILE` with the charter of the union that the export must be from")
	// This makes the union's keys match a full export. Off by default, as it replaces and deletes live records. Give it when the export is
	// the authority, as after a restore. There is no gain to measure (journal/export.md,
	// journal/bug-h106-lost-write-of-a-recurring-value.md).
	cmd.Flags().BoolVar(&o.Overwrite, "overwrite", false, "replace and delete keys whoever has written them")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if o.Path, o.Parallel = args[0], b.parallel; *source != "" {
			if o.Charter, err = readCharter(*source); err != nil {
				return err
			}
		}
		var done *transfer.Imported
		if err := b.run(cmd, func(g *transfer.Gateway, meter *transfer.Meter) (err error) {
			done, err = g.Import(cmd.Context(), o, meter)
			return err
		}); err != nil {
			return err
		}
		if err := cli.Report(cmd, done, describeImport(done, o.Charter != nil)); err != nil || done.Kept == 0 {
			return err
		}
		return cli.Finding(exitConflict)
	}
	return cmd
}

func describeImport(done *transfer.Imported, trusted bool) string {
	text := done.Export.String() + "\n"
	if !trusted {
		text += "It was checked by the charter that it brings. Give --charter to be sure whose that is.\n"
	}
	if text += "\n"; done.Already {
		text += "It had been imported already, so nothing was written now. That time:\n"
	}
	text += fmt.Sprintf("Wrote %d records and deleted %d; %d keys were as in the export already.\n", done.Written, done.Deleted, done.Same)
	if done.Shortened > 0 {
		text += "Some keys' histories do not fit in 1 MiB, so their oldest versions are only in the export. Keep it.\n"
	}
	if done.Unproven > 0 {
		text += fmt.Sprintf("The export has no separate proof for %d keys, so ledgerwatch-verify will accept their histories only from the export. Keep it.\n", done.Unproven)
	}
	if done.Ignored > 0 {
		text += fmt.Sprintf("IGNORED: %d records under %s, in the export or in this union, that were no history left by a client with a right to its key.\n", done.Ignored, export.HistoryPrefix)
	}
	if done.Kept > 0 {
		text += fmt.Sprintf("LEFT ALONE: %d keys that hold something else, among them %q. A key that somebody has deleted here counts as one. --overwrite makes them as in the export.\n", done.Kept, done.Examples)
	}
	return text
}
