package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/recovery/archive"
	"quayside.example/ledgerwatch/internal/recovery/backup"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/tuning"
)

func serveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "serve --charter FILE --key FILE --data DIR", Short: "Run a server", Args: cobra.NoArgs,
		Long: "Run the server whose key is given, until interrupted. It holds and witnesses the shards that the charter deals to it.\n" +
			"DIR needs no preparing, whether the union is new or the disk was lost.",
	}
	var cfg server.Config
	m, d := memberFlags(cmd, charter.Server), cli.DaemonFlags(cmd)
	cli.Required(cmd, &cfg.Dir, "data", "the `DIR` for the server's log and records")
	// This keeps every version for good, and bounds what the loss of three disks costs. It is off by default, as only the firm knows a
	// place that does not fail with DIR. Give it on every server in production. Its cost is in journal/the-archive.md.
	cmd.Flags().StringVar(&cfg.Archive, "archive", "", "the `DIR` to which all entries are added each second; keep it on other storage than --data")
	listenFlag(cmd, &cfg.Listen)
	cacheMiB := cmd.Flags().Uint32("cache-mib", 0, "memory for cached records, with a quarter more for their index, in `MiB` (default a quarter of --memory-mib if that is given, or else up to 128)")
	refillMiB := cmd.Flags().Uint32("refill-mib", server.DefaultRefillMiB, "how much of other servers' records to fetch in a second, in `MiB`")
	memoryMiB := cmd.Flags().Uint32("memory-mib", 0, "the most memory to use, caches included, in `MiB` (default three quarters of the machine's or container's)")
	// This stops a machine that is resumed from a snapshot of its memory before it signs anything. It is off by default, as hypervisors
	// have no common place for the id. Give it wherever snapshots are possible. It costs one small read for each batch (journal/witnessing.md).
	cmd.Flags().StringVar(&cfg.Generation, "generation", "", "a `FILE` with the machine's generation id, which changes when it is resumed from a snapshot")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.Charter, cfg.Key, err = m.load(); err != nil {
			return err
		}
		self := cfg.Charter.Owner(cfg.Key).ID
		seats := server.SeatsNeeded(cfg.Charter, self)
		memory, cache := int(*memoryMiB), cmp.Or(int(*cacheMiB), server.DefaultCacheMiB(int(*memoryMiB), seats))
		if memory == 0 {
			memory, cache = server.DefaultMemoryMiB(tuning.MachineMemory(os.DirFS("/"))>>20, int(*cacheMiB), seats)
		} else if least := server.LeastMemoryMiB(cache, seats); memory < least {
			return fmt.Errorf("--memory-mib %d leaves too little beside the caches for the %d seats that this server may need and what other firms may send: give at least %d, or lower --cache-mib",
				memory, seats, least)
		}
		cfg.Routes, cfg.CacheBytes, cfg.Logger = m.routesFile, cache<<20, d.Logger()
		cfg.RefillBytes = int(*refillMiB) << 20
		tuning.SpareTheCollector(server.GarbageMiB(memory) << 20)
		if cfg.MemoryBytes = memory << 20; cfg.MemoryBytes != 0 {
			tuning.LimitMemory(cfg.MemoryBytes, cfg.IndexBytes())
		}
		cfg.Processors = tuning.ForServer()
		patience := cli.StopPatience
		if cfg.Archive != "" {
			patience += archive.StopsWithin
		}
		return d.Run(patience, func() error { return backup.Run(cmd.Context(), cfg) })
	}
	return cmd
}
