package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/archive"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/tuning"
)

func serveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "serve --charter FILE --key FILE --data DIR", Short: "Run a server", Args: cobra.NoArgs,
		Long: "Run the server whose key is given, until interrupted. It holds and witnesses the shards that the charter deals to it.",
	}
	var cfg server.Config
	m, d := memberFlags(cmd, "server"), cli.DaemonFlags(cmd)
	cli.Required(cmd, &cfg.Dir, "data", "the `DIR` for the server's log and records")
	cmd.Flags().StringVar(&cfg.RunDir, "run-dir", server.DefaultRunDir(), "a `DIR` in memory, and in no backup, for the files that show the next start a planned stop, and that its disk is current")
	cli.AllowEmptyFlag(cmd, "run-dir") // every start then doubts its disk, which is only slower
	cmd.Flags().StringVar(&cfg.Listen, "listen", "", "the `ADDRESS` to listen on, if not the one in the charter")
	cacheMiB := cmd.Flags().Uint32("cache-mib", 0, "memory for cached records, with a quarter more for their index, in `MiB` (default a quarter of --memory-mib, or 128)")
	refillMiB := cmd.Flags().Uint32("refill-mib", 64, "how much of other replicas' records to fetch in a second, in `MiB`")
	// A limit keeps the server within its machine's memory: with 1,024 MiB it never passed 843 (journal/refilling.md). There is none by
	// default, as the right one depends on the machine, and a low one slows bursts of large reads
	// (journal/bug-c31-values-beyond-the-limit-on-memory.md). Set one on every server in production.
	memoryMiB := cmd.Flags().Uint32("memory-mib", 0, "the most memory to use, caches included, in `MiB` (default no limit)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.Charter, cfg.Restores, cfg.Key, err = m.loadWithRestores(d.Logger()); err != nil {
			return err
		}
		self := cfg.Charter.Owner(cfg.Key).ID
		seats := server.SeatsDealt(cfg.Charter, self)
		for _, restored := range cfg.Restores {
			seats = max(seats, server.SeatsDealt(restored, self))
		}
		cache := cmp.Or(int(*cacheMiB), server.DefaultCacheMiB(int(*memoryMiB), seats))
		if least := server.LeastMemoryMiB(cache, seats); *memoryMiB != 0 && int(*memoryMiB) < least {
			return fmt.Errorf("--memory-mib %d leaves too little beside the caches for this server's %d seats and what other firms may send: give at least %d, or lower --cache-mib",
				*memoryMiB, seats, least)
		}
		cfg.Routes, cfg.CacheBytes, cfg.Logger = m.routesFile, cache<<20, d.Logger()
		cfg.RefillBytes = int(*refillMiB) << 20
		if cfg.MemoryBytes = int(*memoryMiB) << 20; cfg.MemoryBytes != 0 {
			tuning.LimitMemory(cfg.MemoryBytes, cfg.IndexBytes())
		}
		cfg.Processors = tuning.ForServer()
		return d.Profiled(func() error { return server.Run(cmd.Context(), cfg) })
	}
	return cmd
}

func gatewayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "gateway --charter FILE --key FILE --data DIR", Short: "Run a firm's gateway, with etcd's KV API and HTTP", Args: cobra.NoArgs,
		Long: `Run a gateway until interrupted. It signs its callers' writes with one client key,
verifies every reply, and keeps receipts and evidence.

Whoever reaches a gateway acts as that client. So it listens on loopback only,
unless it is given all three --tls flags, and then callers need a certificate.`,
	}
	var cfg gateway.Config
	var cert, key, ca string
	var keepFor charter.Duration
	m, d, flags := memberFlags(cmd, "client"), cli.DaemonFlags(cmd), cmd.Flags()
	cli.Required(cmd, &cfg.Dir, "data", "the `DIR` for receipts and evidence")
	flags.StringVar(&cfg.Etcd, "etcd", gateway.DefaultEtcd, "the `ADDRESS` for etcd's KV API")
	flags.StringVar(&cfg.HTTP, "http", gateway.DefaultHTTP, "the `ADDRESS` for HTTP")
	flags.DurationVar(&cfg.Timeout, "timeout", gateway.DefaultTimeout, "how long an operation is retried")
	// Kept receipts prove each write later, and let `missing` name those that a restore lost. Off by default, as each write then waits for
	// one more sync and takes 1.07 KB: its median went from 11.7 and 12.7 ms to 12.6 and 16.6. Turn it on unless callers keep their own
	// (journal/keeping-receipts.md).
	flags.TextVar(&keepFor, "keep-receipts", charter.Duration(0), "keep the receipt of every write for this `TIME`, like 30d, for the receipts command")
	// TLS lets callers on other machines in, by their certificates. Off by default, as it needs the firm's own CA, and loopback is safe
	// without one. Turn it on to listen on any other address. Its cost was not measured (journal/gateway.md).
	flags.StringVar(&cert, "tls-cert", "", "the `FILE` with the gateway's certificate")
	flags.StringVar(&key, "tls-key", "", "the `FILE` with that certificate's key")
	flags.StringVar(&ca, "tls-client-ca", "", "the `FILE` with the CA that signs callers' certificates")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key", "tls-client-ca")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.Charter, cfg.Key, err = m.loadToRun(d.Logger()); err != nil {
			return err
		}
		if cmd.Flags().Changed("tls-cert") {
			if cfg.TLS, err = front.ServerTLS(cert, key, ca, d.Logger()); err != nil {
				return err
			}
		}
		cfg.Routes, cfg.Logger = m.routesFile, d.Logger()
		if keepFor < 0 {
			return cli.UsageError("--keep-receipts is negative: give a time like 30d")
		} else if keepFor > 0 {
			kept, openErr := archive.Open(filepath.Join(cfg.Dir, "kept-receipts"), time.Duration(keepFor), cfg.Logger)
			if openErr != nil {
				return openErr
			}
			defer func() { err = errors.Join(err, kept.Close()) }()
			cfg.Archive = kept
		}
		return d.Profiled(func() error {
			g, err := gateway.Open(cfg)
			if err != nil {
				return err
			}
			tuning.ForGateway()
			return g.Run(cmd.Context())
		})
	}
	return cmd
}
