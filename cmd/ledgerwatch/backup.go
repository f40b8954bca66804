package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/recovery/backup"
)

func backupCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "backup --data DIR COPY", Short: "Take a consistent copy of a running server's disk", Args: cobra.ExactArgs(1),
		Long: `Copy the disk of the server that runs in DIR, as of one moment, to the new directory COPY.
Run this on the server's machine, as its user. The server goes on serving. COPY is a data
directory for that server, which knows that it is old, and has no private key.

With --keep-disk the server must be stopped. Nothing is copied, and COPY has only the manifest
from which a successor union is worked out. See docs/operate/recovering.md.`,
	})
	var dataDir string
	cli.Required(cmd, &dataDir, "data", "the server's data `DIR`")
	rate := cmd.Flags().Uint32("mib-per-second", 64, "how fast to copy, in `MiB`")
	// This saves copying a disk that has survived a disaster. Off by default, as it makes no backup. Give it when founding a successor
	// union. The time saved was not measured (journal/disasters-in-the-third-design.md).
	keepDisk := cmd.Flags().Bool("keep-disk", false, "only describe a stopped server's disk, which a successor union will adopt")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *keepDisk {
			m, err := backup.Describe(dataDir, args[0])
			if err != nil {
				return err
			}
			return cli.Report(cmd, m, fmt.Sprintf("%s describes the disk of %s, with the records of %d shards. It is not a copy: keep that disk.\n", args[0], m.Server, m.Held()))
		}
		if *rate == 0 {
			return cli.UsageError("--mib-per-second is 0: give at least 1")
		}
		m, err := backup.Take(cmd.Context(), dataDir, args[0], int(*rate)<<20)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("%s holds %s as of %s, with the records of %d shards.\n", args[0], m.Server, m.Time.Format(time.RFC3339), m.Held())
		if m.Unreceipted != nil {
			text += fmt.Sprintf("Shards %s gave no receipt here, so a `recover` from this copy MAY LACK THEIR LAST WRITES. If `ledgerwatch status` shows that this server was behind, take another backup.\n", gateway.ListShards(m.Unreceipted))
		}
		return cli.Report(cmd, m, text)
	}
	return cmd
}
