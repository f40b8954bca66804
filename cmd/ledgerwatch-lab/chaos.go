package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/chaos"
)

// The union of a run whose flags do not say. Shards are few so that a server which
// was away has much to fetch, retention is short so that ledgers are truncated meanwhile,
// and each server gets few threads so that several runs fit on a machine.
const (
	chaosServers   = 24
	chaosShards    = 32
	chaosRetention = time.Minute
	chaosProcs     = 2
)

func chaosCommand() *cobra.Command {
	var union lab.Config
	var load chaos.Load
	var dir string
	var seeds int
	var duration time.Duration
	var noFaults bool
	cmd := &cobra.Command{
		Use:   "chaos --seed N",
		Short: "Put a union through random faults under load, and check every promise",
		Long: `Put a union through random faults under load, and check every promise.

Each seed gets a fresh union. Servers, councillors and gateways are killed, stopped, paused and
cut off, firms go down, and disks are wiped and rolled back, all overlapping. At the
end every acknowledged write must be there, the history must be linearizable, and
every server trusted. A seed that fails leaves its directory, with the history, the
schedule, the logs and the disks. The exit status is then 1.

With a short --absence, such as 5s, stand-ins fill during the faults.

With --no-faults it only loads, records and checks the union that is running in
--dir, on this host or on others, while you make the faults. Every server must be
back within --recovery of the end, and no shard may lose two disks at once.`,
		Example: "  ledgerwatch-lab chaos --seed 1 --seeds 20\n  ledgerwatch-lab chaos --dir DIR --no-faults --duration 3m",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if load.Rate < 1 || seeds < 1 || duration <= 0 || load.Recovery <= 0 {
				return errors.New("--rate, --seeds, --duration and --recovery must be positive")
			}
			if noFaults {
				d, err := lab.OpenDirectory(dir)
				if err != nil {
					return err
				}
				report, err := chaos.Watch(cmd.Context(), d, load, duration)
				if err != nil {
					return err
				}
				return tell(cmd, report, d.Path)
			}
			union.Servers, union.Procs = cmp.Or(union.Servers, chaosServers), cmp.Or(union.Procs, chaosProcs)
			union.Shards, union.Retention = cmp.Or(union.Shards, chaosShards), cmp.Or(union.Retention, chaosRetention)
			var verdict error
			for range seeds {
				err := runSeed(cmd, dir, union, load, duration)
				if err != nil && !errors.Is(err, errReported) {
					return err
				}
				verdict = cmp.Or(verdict, err)
				load.Seed++
			}
			return verdict
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&load.Seed, "seed", 1, "the first seed")
	f.IntVar(&seeds, "seeds", 1, "how many to run, one after another")
	f.DurationVar(&duration, "duration", 2*time.Minute, "how long the faults go on")
	f.IntVar(&load.Rate, "rate", chaos.DefaultRate, "operations a second")
	f.DurationVar(&load.Recovery, "recovery", chaos.DefaultRecovery, "how long the union then gets to be whole again")
	f.StringVar(&dir, "dir", "", "where to make each seed's directory (default the temporary one)")
	// This checks a union whose faults someone else makes. Off by default, as the run then makes none. Turn it on for a union on other
	// machines. There is no gain to measure (journal/chaos.md).
	f.BoolVar(&noFaults, "no-faults", false, "make no union and no faults: check the union that runs in --dir")
	f.AddFlagSet(unionFlags(&union))
	for name, value := range map[string]any{"servers": chaosServers, "shards": chaosShards, "retention": chaosRetention, "procs": chaosProcs} {
		text, _, _ := strings.Cut(f.Lookup(name).Usage, " (default")
		f.Lookup(name).Usage = fmt.Sprintf("%s (default %v)", text, value)
	}
	return cmd
}

func runSeed(cmd *cobra.Command, parent string, union lab.Config, load chaos.Load, duration time.Duration) (err error) {
	if parent, err = filepath.Abs(cmp.Or(parent, os.TempDir())); err == nil {
		err = os.MkdirAll(parent, 0o755)
	}
	if err == nil {
		union.Dir, err = os.MkdirTemp(parent, fmt.Sprintf("ledgerwatch-chaos-%d-", load.Seed))
	}
	if err != nil {
		return err
	}
	cmd.PrintErrf("seed %d runs for %v in %s\n", load.Seed, duration, union.Dir)
	report, err := chaos.Run(cmd.Context(), union, load, duration)
	if err != nil {
		return fmt.Errorf("%w; see %s", err, union.Dir)
	}
	if err := tell(cmd, report, union.Dir); err != nil {
		return err
	}
	return os.RemoveAll(union.Dir)
}

func tell(cmd *cobra.Command, report *chaos.Report, dir string) error {
	if cmd.Println(report); report.Err() == nil {
		return nil
	}
	cmd.Printf("  %-10s %s\n", "kept in", dir)
	return errReported
}
