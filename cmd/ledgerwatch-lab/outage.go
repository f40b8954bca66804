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
	var perServer float64
	var onlyJSON bool
	var dir string
	cmd := &cobra.Command{
		Use:   "outage --servers N --down M",
		Short: "Take many servers away under load while a rogue forks, and time the way back to trust",
		Long: `Take many servers away under load while a rogue forks, and time the way back to trust.

It starts a union in the temporary directory, by default of 100 servers with 25
shards each and 4 clients, and measures it calm. Then it cuts off or crashes some
servers, has s1 fork half way through, brings them back, and keeps the load up until
nobody suspects anybody. The last line printed is JSON. The exit status is 1 if an
answer was wrong, an honest server was exposed or stayed suspected, or the
verifier got no proof of the fork.

With --dir it makes no union and takes no server away. Run it on the host of s1,
whose "up" needs --rogues s1. When it says so, cut off or crash at least --down
servers yourself, and bring them back some time after the fork, which it orders
half of --for later. Their return is counted from when it last found them silent.`,
		Example: "  ledgerwatch-lab outage --servers 1000 --down 300",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			tell := func(report *outage.Report, err error) error {
				if err != nil {
					return err
				}
				if !onlyJSON {
					cmd.Println(report)
				}
				return cmp.Or(json.NewEncoder(cmd.OutOrStdout()).Encode(report), report.Broken)
			}
			size := func(servers int) error {
				cfg.Down, cfg.Load.Rate = cmp.Or(cfg.Down, servers*3/10), int(perServer*float64(servers))
				return cfg.Load.Check()
			}
			bench.SpareTheCollector()
			if dir != "" {
				d, err := lab.OpenDirectory(dir)
				if err == nil {
					err = size(len(d.Charter.Servers()))
				}
				if err != nil {
					return err
				}
				return tell(outage.Await(cmd.Context(), d, cfg))
			}
			union.Servers, union.Clients = cmp.Or(union.Servers, 100), cmp.Or(union.Clients, 4)
			union.Shards = cmp.Or(union.Shards, union.Servers*25/3)
			if err := cmp.Or(size(union.Servers), checkOpenFiles(union)); err != nil {
				return err
			}
			return inNewUnion(cmd.Context(), union, func(u *lab.Union) error { return tell(outage.Run(cmd.Context(), u, cfg)) })
		},
	}
	f := cmd.Flags()
	f.IntVar(&cfg.Down, "down", 0, "how many servers go (default 30%)")
	// Killed servers also need new epochs. Off by default, as a cut alone shows what suspicion costs. Turn it on to measure restarts too
	// (journal/superseded/gossip.md). It changes the fault, and gains nothing.
	f.BoolVar(&cfg.Crash, "crash", false, "kill them, and do not just cut them off")
	f.DurationVar(&cfg.For, "for", 40*time.Second, "how long they stay away")
	f.DurationVar(&cfg.Patience, "give-up", 3*time.Minute, "how long to wait for trust after their return")
	f.Uint64Var(&cfg.Seed, "seed", 1, "chooses the servers")
	f.Float64Var(&perServer, "rate-per-server", 20, "operations a second, for each server in the union")
	f.DurationVar(&cfg.Load.Duration, "duration", 20*time.Second, "how long to measure the calm union")
	f.StringVar(&dir, "dir", "", "measure the union that runs there, while you make the faults")
	f.IntVar(&cfg.Load.Keys, "keys", 0, "keys stored beforehand (default as for bench)")
	// JSON alone can be parsed. Off by default, as people read the summary. Give it in scripts. Nothing was measured, and it has no
	// journal entry.
	f.BoolVar(&onlyJSON, "json", false, "print only the JSON")
	f.AddFlagSet(unionFlags(&union))
	return cmd
}

// checkOpenFiles refuses a union that would fail late and obscurely. For each
// server this process holds a port, a process, and two lanes for each of its load
// clients and three observers.
func checkOpenFiles(union lab.Config) error {
	var limit syscall.Rlimit
	need := uint64(union.Servers*(2+2*(union.Clients+3)) + 500)
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err == nil && limit.Cur < need {
		return fmt.Errorf("this union needs up to %d open files, and the limit is %d: raise it with `ulimit -n`, or use fewer --clients", need, limit.Cur)
	}
	return nil
}
