package main

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
)

func backupCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "backup --data DIR COPY", Short: "Take a consistent copy of a running server's disk", Args: cobra.ExactArgs(1),
		Long: `Copy the disk of the server that runs in DIR, as of one moment, to the new directory COPY.
Run this on the server's machine, as its user. The server goes on serving. COPY is a data
directory for that server, and has no private key.

With --keep-disk nothing is copied, and COPY has only the files that a restore is worked out
from. That is for a server whose disk has survived, and is the one that it last served from.
See "Restoring" in docs/operate/changing.md.`,
	})
	var dataDir string
	cli.Required(cmd, &dataDir, "data", "the running server's data `DIR`")
	rate := cmd.Flags().Uint32("mib-per-second", 64, "how fast to copy, in `MiB`")
	// This spares a sound disk from being replaced by an older copy in a restore. Off by default, as it makes no backup. Give it during a
	// restore, for a server that keeps its disk. The time saved was not measured (journal/bug-l3-restore-after-moves.md).
	keepDisk := cmd.Flags().Bool("keep-disk", false, "only describe the disk, which the server will keep in a restore")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *keepDisk {
			m, err := backup.Describe(cmd.Context(), dataDir, args[0])
			if err != nil {
				return err
			}
			return cli.Report(cmd, m, fmt.Sprintf("%s describes the disk of %s, with its replicas of %d shards. It is not a copy: keep that disk.\n", args[0], m.Server, len(m.Shards)))
		}
		if *rate == 0 {
			return cli.UsageError("--mib-per-second is 0: give at least 1")
		}
		m, err := backup.Take(cmd.Context(), dataDir, args[0], int(*rate)<<20)
		if err != nil {
			return err
		}
		return cli.Report(cmd, m, fmt.Sprintf("%s holds %s as of %s, with its replicas of %d shards.\n", args[0], m.Server, m.Time.Format(time.RFC3339), len(m.Shards)))
	}
	return cmd
}

// restoring returns the changes that restore a union from the copies at some paths.
func restoring(c *charter.Charter, earlier []charter.Change, paths []string) ([]charter.Change, error) {
	var waived []charter.Shard
	for _, ch := range earlier {
		if ch.Kind != charter.WaiveGrant {
			return nil, fmt.Errorf("a restore cannot follow %s in one amendment: have the firms sign the pending one first, or withdraw it", ch.Kind)
		}
		waived = append(waived, ch.Shard)
	}
	var manifests []*backup.Manifest
	for _, path := range paths {
		m, err := backup.ReadManifest(path)
		if err != nil {
			return nil, err
		}
		if err := m.Verify(c); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if err := m.CheckCopy(path); err != nil {
			return nil, err
		}
		manifests = append(manifests, m)
	}
	return backup.Restoring(c, manifests, waived...)
}

// withChartersOf returns a charter with the amendments and moves of those that lie beside some copies.
// They are signed, so it does not matter who has sent them.
func withChartersOf(c *charter.Charter, paths []string) (*charter.Charter, error) {
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && !info.IsDir() {
			path = filepath.Dir(path)
		}
		path = filepath.Join(path, backup.CharterFile)
		if _, err := os.Stat(path); err != nil {
			continue
		}
		other, err := readCharter(path)
		if err == nil && other.Union() == c.Union() {
			c, err = learn(c, other)
		}
		if err != nil {
			return nil, fmt.Errorf("cannot add %s to the charter: %w", path, err)
		}
	}
	return c, nil
}

func missingCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "missing", Short: "List a gateway's acknowledged writes that the union no longer has", Args: cobra.NoArgs,
		Long: `Look for each write whose receipt the gateway has kept in the history of its key, as after a
restore. The gateway must have run with --keep-receipts. The exit status is 1 if any is missing.`,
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
		}
		which := "whose receipts this gateway has kept"
		if *since != "" {
			which += " since " + all.Since.Format(time.RFC3339)
		}
		text := fmt.Sprintf("Of %d writes %s, %d are missing.\n", all.Checked, which, len(all.Writes))
		if len(all.Writes) == 0 {
			return cli.Report(cmd, all, text)
		}
		slices.SortStableFunc(all.Writes, func(a, b gateway.MissingWrite) int { return a.Time.Compare(b.Time) })
		rows := []string{"TIME\tOPERATION\tKEY\tREVISION\tNOTE"}
		for _, w := range all.Writes {
			note := ""
			if w.Unsure {
				note = "its history cannot be read that far back, so it may be there"
			}
			rows = append(rows, fmt.Sprintf("%s\t%s\t%+q\t%d\t%s", w.Time.Format(time.RFC3339), w.Op, w.Key, w.Revision, note))
		}
		return cmp.Or[error](cli.Report(cmd, all, text+"\n"+cli.Table(rows)), cli.Finding(exitError))
	}
	return cmd
}
