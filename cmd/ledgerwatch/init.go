package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/server"
)

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "init --charter FILE --key FILE --data DIR", Short: "Prepare a server's data directory for a new union", Args: cobra.NoArgs,
		Long: `Mark an empty data directory as that of a new union. Run it once on each founding server, by hand,
before its first start. Without the mark a server takes an empty directory for a lost disk, and waits
to be filled by its peers. Never run it after losing a disk, or for a server that is added later.

With --shard it marks the directory of a stopped server so that shards of which every copy is lost can
start again with no records. See "Three logs are empty" in docs/operations.md.`,
	}
	var cfg server.Config
	m := memberFlags(cmd, "server")
	cli.ConfigurableAs(cmd, "serve")
	cli.Required(cmd, &cfg.Dir, "data", "the `DIR` for the server's log and records")
	numbers := cmd.Flags().UintSlice("shard", nil, "the `NUMBERS` of lost shards, like 1,4,6, to start again empty under the next waiver")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.Charter, cfg.Key, err = m.load(); err != nil {
			return err
		}
		var lost []charter.Shard
		for _, number := range *numbers {
			if number >= uint(cfg.Charter.Shards()) {
				return cli.UsageError(fmt.Sprintf("the union has no shard %d: its shards are 0 to %d", number, cfg.Charter.Shards()-1))
			}
			lost = append(lost, charter.Shard(number))
		}
		cfg.Logger = cli.Logger(cmd, slog.LevelWarn)
		if err := server.Init(cfg, lost...); err != nil {
			return err
		}
		if lost == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "%s is ready for the first start of %s.\n", cfg.Dir, cfg.Charter.Owner(cfg.Key).Name)
		} else {
			fmt.Fprintf(cmd.OutOrStdout(), "Start the server again. Once a second holder has done the same, this amendment starts those shards EMPTY:\n\n"+
				"    ledgerwatch charter amend union.json %s\n", gateway.Waiver(lost))
		}
		return nil
	}
	return cmd
}
