package main

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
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
func (b *bulk) run(cmd *cobra.Command, work func(*transfer.Gateway) error) error {
	if b.parallel < 1 || b.parallel > 4096 {
		return cli.UsageError("--parallel takes a number from 1 to 4096")
	}
	base, transport, err := b.connection()
	if err != nil {
		return err
	}
	transport.DisableKeepAlives, transport.MaxIdleConnsPerHost, transport.MaxConnsPerHost = false, 256, 256
	defer transport.CloseIdleConnections()
	g := &transfer.Gateway{URL: base, Transport: transport, Patience: b.timeout, Parallel: b.parallel}
	if err := g.Connect(cmd.Context()); err != nil {
		return err
	}
	var shower sync.WaitGroup
	done := make(chan struct{})
	defer shower.Wait()
	defer close(done)
	shower.Go(func() {
		for ticks, began := time.Tick(progressEvery), time.Now(); !b.quiet; {
			select {
			case <-done:
				return
			case <-ticks:
				fmt.Fprintf(cmd.ErrOrStderr(), "%s, after %.0f s\n", &g.Progress, time.Since(began).Seconds())
			}
		}
	})
	return work(g)
}

// quietly calls work, and shows no progress.
func (r *remote) quietly(cmd *cobra.Command, work func(*transfer.Gateway) error) error {
	return (&bulk{remote: r, parallel: 1, quiet: true}).run(cmd, work)
}

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "export --out FILE", Short: "Save records and their history in a file that anyone can check", Args: cobra.NoArgs,
		Long: `Save the records that the gateway may read, with their history, while the union goes
on serving. ledgerwatch-verify checks the file offline, and import loads it into another union.
It names no key outside --prefix, and none that the gateway may not read.

All shards are read at one revision, which splits no transaction.

Take a large union in parts, on any machines and at any times. Then continue each
with --since and the same --revision, and together they are as of that one.`,
		Example: `  ledgerwatch export --out monday.export
  ledgerwatch export --out tuesday.export --since monday.export
  ledgerwatch-verify --charter union.json monday.export tuesday.export`,
	}
	var o transfer.ExportOptions
	b, flags := bulkFlags(cmd, 32, "shards are read"), cmd.Flags()
	flags.StringVarP(&o.Path, "out", "o", "", "the `FILE` to write (required)")
	_ = cmd.MarkFlagRequired("out") // fails only if there is no such flag
	prefix := flags.String("prefix", "", "only keys that begin with `P`")
	revisionFlag(cmd, &o.Revision, "revision", "as the records were at revision `N`, and not now")
	format := flags.String("format", "signed", "signed, or jsonl for JSON lines, which have no signatures")
	flags.StringVar(&o.Since, "since", "", "only what has changed since the signed export in this `FILE`, of the same keys")
	// This saves reading again what an interrupted export has. Off by default, as it is then at the earlier run's revision. Give it
	// after a long export was cut short. The time saved was not measured (journal/range-claims.md).
	flags.BoolVar(&o.Resume, "resume", false, "keep the shards that an interrupted export to the same file has finished")
	flags.Func("part", "only share `I/N` of the shards, in a file that is checked, continued and imported by itself", func(text string) error {
		return o.Part.UnmarshalText([]byte(text))
	})
	cmd.MarkFlagsMutuallyExclusive("prefix", "since")
	cmd.MarkFlagsMutuallyExclusive("part", "since")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.Prefix, o.Lines = []byte(*prefix), *format == "jsonl"; !o.Lines && *format != "signed" {
			return cli.UsageError("--format takes signed or jsonl")
		}
		var saved *export.Report
		began := time.Now()
		if err := b.run(cmd, func(g *transfer.Gateway) (err error) {
			saved, err = g.Export(cmd.Context(), o)
			return err
		}); err != nil {
			return err
		}
		info, err := os.Stat(o.Path)
		if err != nil {
			return err
		}
		took, check := time.Since(began).Seconds(), "Anyone can check it with: ledgerwatch-verify --charter FILE "+o.Path
		if o.Lines {
			check = "The signatures were checked, and are not in the file."
		}
		return cli.Report(cmd, struct {
			*export.Report
			Bytes   int64   `json:"bytes"`
			Seconds float64 `json:"seconds"`
		}{saved, info.Size(), took}, fmt.Sprintf("%s\n\nSaved %.1f MB in %.1f s. %s\n", saved, float64(info.Size())/1e6, took, check))
	}
	return cmd
}

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "import FILE", Short: "Load an export, or JSON lines, into the gateway's union", Args: cobra.ExactArgs(1),
		Long: `Check a file, or standard input if it is -, and then write its records through the gateway.
If the check fails, nothing is written. If the command is interrupted, run it again.
The file is an export, or has lines like {"key": "acme/trade-17", "value": "EUR 250"}.

Only keys that have never been written are created. Any other that differs is left
alone and reported, and the exit status is then 4.

An export taken with --since also replaces and deletes what imports have written.
It is taken only after the one that it continues, and only while the access rules
let no other client write under its prefix.

The records get new revisions, and the gateway's client as their writer.
ledgerwatch history shows their old versions too.`,
	}
	b := bulkFlags(cmd, 16, "batches of up to 512 writes are under way")
	source := cmd.Flags().String("charter", "", "the `FILE` with the charter of the union that the export must be from")
	input := cli.Input(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var trusted *charter.Charter
		if *source != "" {
			if trusted, err = readCharter(*source); err != nil {
				return err
			}
		}
		file := io.NopCloser(cmd.InOrStdin())
		if args[0] != "-" {
			if file, err = os.Open(args[0]); err != nil {
				return err
			}
		}
		defer file.Close()
		var done *transfer.Imported
		if err := b.run(cmd, func(g *transfer.Gateway) (err error) {
			done, err = g.Import(cmd.Context(), input(file), trusted)
			return err
		}); err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		if err := cli.Report(cmd, done, describeImport(done, trusted != nil)); err != nil || done.Kept == 0 {
			return err
		}
		return cli.Finding(exitConflict)
	}
	return cmd
}

func describeImport(done *transfer.Imported, trusted bool) (text string) {
	if done.Export != nil {
		text = done.Export.String() + "\n"
		if !trusted {
			text += "It was checked by the charter that it brings. Give --charter to be sure whose that is.\n"
		}
		text += "\n"
	}
	text += fmt.Sprintf("Wrote %d records and deleted %d; %d keys were as in the file already.\n", done.Written, done.Deleted, done.Same)
	if done.Kept > 0 {
		text += fmt.Sprintf("LEFT ALONE: %d keys that hold something else or were deleted here, among them %q.\n", done.Kept, done.Examples)
	}
	return text
}

// importedHistory returns what imports have kept of a key's versions in other unions, and a text that lists them. They lie
// in another shard, whose outage must not withhold the key's own history. So the text also tells of an error.
func (r *remote) importedHistory(cmd *cobra.Command, key string) (pasts []transfer.ImportedPast, text string, err error) {
	brief := *r
	brief.timeout = min(r.timeout, client.DefaultTimeout)
	err = brief.quietly(cmd, func(g *transfer.Gateway) (err error) {
		pasts, err = g.Pasts(cmd.Context(), []byte(key))
		return err
	})
	if err != nil {
		return nil, fmt.Sprintf("\nWhether it has versions from another union could NOT BE READ: %v\n", err), err
	}
	for i := range pasts {
		text += "\n" + pasts[i].String() + "They are not in this history's file. The export that they came from proves them.\n"
	}
	return pasts, text, err
}
