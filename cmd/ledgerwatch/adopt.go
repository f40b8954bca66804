package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/server"
)

// An adoption is what `adopt` reports.
type adoption struct {
	Server   string          `json:"server"`
	Frozen   []charter.Shard `json:"frozen,omitempty"`
	SetAside []charter.Shard `json:"set_aside,omitempty"`
}

func adoptCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "adopt --charter FILE --data DIR", Short: "Move a server's disk or backup into a successor union, or to its new key, for good", Args: cobra.NoArgs,
		Long: "The disk can never again serve the old union or key, so keep another copy of a backup. It is safe to run this again. A retired server's disk passes to any server of its firm.",
	})
	var charterPath, dir string
	charterFlag(cmd, &charterPath)
	cli.Required(cmd, &dir, "data", "the stopped server's data `DIR`")
	// This lets a disk join although the successor lacks some of its writes. Off by default, as those copies are then frozen. Give it once
	// the successor serves. There is no gain to measure (journal/bugs/bug-l643-slips-in-a-recovery.md).
	acceptFrozen := cmd.Flags().Bool("accept-frozen", false, "adopt a disk with writes that the successor lacks, and freeze those copies unless it may need them")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := readCharter(charterPath)
		if err != nil {
			return err
		}
		if r := c.Founding().NewestRecovery(0); r != nil && time.Until(r.Time) > time.Minute {
			return fmt.Errorf("the successor's clocks would start at %s, and could never be set back: correct the proposer's clock and propose it again, or correct this one", r.Time.Format(time.RFC3339))
		}
		if err := backup.BeginUse(dir); err != nil {
			return err
		}
		var r adoption
		err = server.WithOffline(dir, func(o *server.Offline) error {
			fates, err := o.Adopt(c)
			if err != nil {
				return err
			}
			if lacking := fates.Lacking(); lacking != nil && !*acceptFrozen {
				return fmt.Errorf("this disk has writes of shards %s that the successor lacks, and is left as it was: describe it with `ledgerwatch backup --keep-disk` "+
					"and propose the successor again; if `charter succeed` has had its description already, or the successor serves, give --accept-frozen to go on without those", gateway.ListShards(lacking))
			}
			r = adoption{c.Member(o.Server).Name, fates.Frozen(), fates.SetAside()}
			return nil
		})
		if err != nil {
			return err
		}
		text := fmt.Sprintf("%s is now the disk of %s in union %.16s.\n", dir, r.Server, c.Union())
		if c.Named(r.Server).Standing != charter.Active {
			text += "That server is retired, so any server of its firm can start on it.\n"
		}
		if r.Frozen != nil {
			text += fmt.Sprintf("Its copies of shards %s have writes that the successor lacks, and are FROZEN until the server has salvaged them.\n", gateway.ListShards(r.Frozen))
		}
		if r.SetAside != nil {
			text += fmt.Sprintf("Its ledgers of shards %s went on beyond the successor's bases. The writes there are set aside, and the server will salvage them.\n", gateway.ListShards(r.SetAside))
		}
		return cli.Report(cmd, r, text)
	}
	return cmd
}
