package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/recovery/archive"
	"quayside.example/ledgerwatch/internal/recovery/backup"
)

func archiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "archive", Short: "Check and read servers' archives, with no network",
		Long: `Read what servers have written with serve --archive. These commands need only the charter.

Each DIR is one server's archive, a copy of it, or a directory of such. Give as many firms'
archives as you have: what one lacks or has forged is taken from another.`,
	}
	cmd.AddCommand(archiveVerifyCommand(), archiveHistoryCommand(), archiveExportCommand(), archiveRebuildCommand())
	return cmd
}

// archiveFlags gives a command the flag --charter, and returns the function that finds its archives.
func archiveFlags(cmd *cobra.Command) (find func(dirs []string) (*archive.Archives, error)) {
	var path string
	cli.Required(cli.Reporting(cmd), &path, "charter", "the union's charter `FILE`; later amendments are in the archives")
	return func(dirs []string) (*archive.Archives, error) {
		c, err := readCharter(path)
		if err != nil {
			return nil, err
		}
		return archive.Find(c, dirs...)
	}
}

// windowFlags is archiveFlags with the flags --since and --until.
func windowFlags(cmd *cobra.Command) (find func(dirs []string) (*archive.Archives, error)) {
	var since, until time.Time
	formats, findAll := []string{time.DateOnly, time.RFC3339}, archiveFlags(cmd)
	cmd.Flags().TimeVar(&since, "since", since, formats, "read only files from this `DAY` or time on, such as 2027-03-01, and the earlier ones that those need")
	cmd.Flags().TimeVar(&until, "until", until, formats, "read only files from before this `DAY` or time")
	return func(dirs []string) (*archive.Archives, error) {
		if !until.IsZero() && !since.Before(until) {
			return nil, cli.UsageError("--until must be later than --since")
		}
		a, err := findAll(dirs)
		if err == nil {
			a.Within(since, until)
		}
		return a, err
	}
}

// shardsFlag returns the function that gives the shards in the flag --shards, or none.
func shardsFlag(cmd *cobra.Command, usage string) func(*charter.Charter) ([]charter.Shard, error) {
	list := cmd.Flags().String("shards", "", usage)
	return func(c *charter.Charter) ([]charter.Shard, error) {
		if *list == "" {
			return nil, nil
		}
		var shards []charter.Shard
		for part := range strings.SplitSeq(*list, ",") {
			first, last, isRange := strings.Cut(part, "-")
			if !isRange {
				last = first
			}
			from, errFrom := parseShard(first)
			to, errTo := parseShard(last)
			if errFrom != nil || errTo != nil || from > to || int(to) >= c.Shards() {
				return nil, cli.UsageError(fmt.Sprintf("--shards has %q, and the union has shards 0 to %d", part, c.Shards()-1))
			}
			for s := from; s <= to; s++ {
				shards = append(shards, s)
			}
		}
		slices.Sort(shards)
		return slices.Compact(shards), nil
	}
}

// mostFindings bounds those that are listed for each archive and kind. --json has them all.
const mostFindings = 10

func describeFindings(findings []archive.Finding) string {
	var b strings.Builder
	for len(findings) > 0 {
		first, n := findings[0], 0
		for ; n < len(findings) && findings[n].Archive == first.Archive && findings[n].Kind == first.Kind; n++ {
			if n < mostFindings {
				fmt.Fprintf(&b, "%s: %s\n", strings.ToUpper(first.Kind), cli.PlainRow(strings.TrimPrefix(first.Archive+": ", ": ")+findings[n].Text))
			}
		}
		if findings = findings[n:]; n > mostFindings {
			fmt.Fprintf(&b, "  and %d more like these\n", n-mostFindings)
		}
	}
	return b.String()
}

func archiveVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "verify DIR... --charter FILE", Short: "Check every entry, version and value against its receipt", Args: cobra.MinimumNArgs(1),
		Long: `Check that each file is as its server signed it, that none is missing, and that receipts prove
all that the files hold. Any gap is named. Only another firm's archive can show that files
were taken from the end of one.

The exit status is 1 if anything is found.`,
	}
	find, only := windowFlags(cmd), shardsFlag(cmd, "check only the shards in `LIST`, such as 0-99,250, which takes less memory")
	cmd.RunE = func(cmd *cobra.Command, dirs []string) error {
		a, err := find(dirs)
		if err != nil {
			return err
		}
		shards, err := only(a.Charter())
		if err != nil {
			return err
		}
		a.Load(shards)
		if len(a.Servers()) == 0 && len(a.Findings()) == 0 {
			return errors.New("the archives have no file from that time")
		}
		report := a.Verify(shards)
		if err := cli.Report(cmd, report, describeArchives(report)); err != nil || len(report.Findings) == 0 {
			return err
		}
		return cli.Finding(exitError)
	}
	return cmd
}

func describeArchives(r *archive.Report) string {
	rows := []string{"ARCHIVE\tSERVER\tFILES\tFROM\tTO\tSHARDS\tVERSIONS\tCHECKPOINTS\tNOTE"}
	for _, s := range r.Archives {
		var notes []string
		if s.IsClosed {
			notes = append(notes, "ends with a planned stop")
		}
		if s.Late > 0 {
			notes = append(notes, fmt.Sprintf("%d shards begin at a checkpoint", s.Late))
		}
		if s.StoodIn > 0 {
			notes = append(notes, fmt.Sprintf("%d shards only while it stood in", s.StoodIn))
		}
		if s.Trailing > 0 {
			notes = append(notes, fmt.Sprintf("others have the last seconds of %d shards", s.Trailing))
		}
		rows = append(rows, cli.PlainRow(s.Dir, s.Server, fmt.Sprint(s.Files), s.First.Format(time.RFC3339), s.Last.Format(time.RFC3339),
			fmt.Sprint(s.Shards), fmt.Sprint(s.Versions), fmt.Sprint(s.Images), strings.Join(notes, "; ")))
	}
	text := cli.Table(rows) + "\n"
	if r.Whole > 0 {
		text += fmt.Sprintf("Together they have %d shards whole, from their first entries.\n", r.Whole)
	}
	if len(r.Absent) > 0 {
		text += fmt.Sprintf("None of them has shards %s.\n", gateway.ListShards(r.Absent))
	}
	if len(r.Findings) > 0 {
		return text + "\n" + describeFindings(r.Findings)
	}
	return text + "SOUND: receipts prove all that they hold, and no file is missing before their last.\n"
}

func archiveRebuildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "rebuild DIR... --charter FILE --server NAME --out COPY", Short: "Make a server's backup from archives", Args: cobra.MinimumNArgs(1),
		Long: `Make the new directory COPY, which is what ledgerwatch backup would have made of that server when
the archives end. It has the shards of the server's home, and any others in its own archive.
Give every firm's archives of those shards, since any one may have the last second.
It runs all entries of the charter's history term again. With --since two days ago it is faster,
and the shards then lack the older versions, which stay in the archives.
The exit status is 1 if a gap keeps it from using later writes. COPY is made all the same.
See docs/operate/recovering.md.`,
	}
	var name, out string
	find, only := windowFlags(cmd), shardsFlag(cmd, "rebuild the shards in `LIST`, such as 7,19, and no others")
	cli.Required(cmd, &name, "server", "the `NAME` of the server whose data directory it is to be")
	cli.Required(cmd, &out, "out", "the new directory, `COPY`")
	cmd.RunE = func(cmd *cobra.Command, dirs []string) error {
		a, err := find(dirs)
		if err != nil {
			return err
		}
		shards, err := only(a.Charter())
		if err != nil {
			return err
		}
		a.LoadEnough(shards)
		m, err := backup.FromArchives(a, name, shards, out)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("%s holds %s as of %s, with the records of %d shards.\n", out, m.Server, m.Time.Format(time.RFC3339), m.Held())
		if m.Unreceipted != nil {
			text += fmt.Sprintf("It LACKS shards %s, which no archive here has from their first entries or from a checkpoint.\n", gateway.ListShards(m.Unreceipted))
		}
		fmt.Fprint(cmd.ErrOrStderr(), describeFindings(a.Findings()))
		if !slices.ContainsFunc(a.Findings(), func(f archive.Finding) bool { return f.Kind == archive.Gap }) {
			return cli.Report(cmd, m, text)
		}
		text += "It STOPS SHORT of later writes that the archives have. Use it only if no other archive or older day can be had.\n"
		return cmp.Or[error](cli.Report(cmd, m, text), cli.Finding(exitError))
	}
	return cmd
}
