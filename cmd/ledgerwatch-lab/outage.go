package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/bench"
	"quayside.example/ledgerwatch/internal/lab/outage"
)

func outageCommand() *cobra.Command {
	union, cfg := lab.Config{Logger: logger(), Rogues: []string{outage.Rogue}}, outage.Config{Load: bench.Config{Logger: logger()}}
	var perServer int
	var onlyJSON bool
	cmd := &cobra.Command{
		Use:   "outage --servers N --down M",
		Short: "Take many servers away under load while a rogue forks, and time the way back to trust",
		Long: `Take many servers away under load while a rogue forks, and time the way back to trust.

It starts a union in the temporary directory, by default of 100 servers with 25
shards each and 4 clients, and measures it calm. Then it cuts off or crashes some
servers, has s1 fork half way through, brings them back, and keeps the load up until
nobody suspects anybody. The last line printed is JSON. The exit status is 1 if an
answer was wrong, an honest server was exposed or stayed suspected, or the
verifier got no proof of the fork.`,
		Example: "  ledgerwatch-lab outage --servers 1000 --down 300",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			union.Servers, union.Clients = cmp.Or(union.Servers, 100), cmp.Or(union.Clients, 4)
			union.Shards = cmp.Or(union.Shards, union.Servers*25/3)
			cfg.Down, cfg.Load.Rate = cmp.Or(cfg.Down, union.Servers*3/10), perServer*union.Servers
			if err := cmp.Or(cfg.Load.Check(), checkOpenFiles(union)); err != nil {
				return err
			}
			bench.SpareTheCollector()
			return inNewUnion(cmd.Context(), union, func(u *lab.Union) error {
				report, err := outage.Run(cmd.Context(), u, cfg)
				if err != nil {
					return err
				}
				if !onlyJSON {
					cmd.Println(report)
				}
				return cmp.Or(json.NewEncoder(cmd.OutOrStdout()).Encode(report), report.Broken)
			})
		},
	}
	f := cmd.Flags()
	f.IntVar(&cfg.Down, "down", 0, "how many servers go (default 30%)")
	f.BoolVar(&cfg.Crash, "crash", false, "kill them, and do not just cut them off")
	f.DurationVar(&cfg.For, "for", 40*time.Second, "how long they stay away")
	f.DurationVar(&cfg.Patience, "give-up", 3*time.Minute, "how long to wait for trust after their return")
	f.Uint64Var(&cfg.Seed, "seed", 1, "chooses the servers")
	f.IntVar(&perServer, "rate-per-server", 20, "operations a second, for each server in the union")
	f.DurationVar(&cfg.Load.Duration, "duration", 20*time.Second, "how long to measure the calm union")
	f.BoolVar(&onlyJSON, "json", false, "print only the JSON")
	f.AddFlagSet(unionFlags(&union))
	return cmd
}

// checkOpenFiles refuses a union that would fail late and obscurely. For each
// server this process holds a port, a process, and two lanes for each of its load
// clients and two observers.
func checkOpenFiles(union lab.Config) error {
	var limit syscall.Rlimit
	need := uint64(union.Servers*(2+2*(union.Clients+2)) + 500)
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err == nil && limit.Cur < need {
		return fmt.Errorf("this union needs up to %d open files, and the limit is %d: raise it with `ulimit -n`, or use fewer --clients", need, limit.Cur)
	}
	return nil
}
