package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/bench"
)

func comebackCommand() *cobra.Command {
	cmd := loadCommand(true)
	cmd.Use, cmd.Short = "comeback [--dir DIR] --rate N", "Take a firm away from a loaded union, bring it back, and judge the recovery"
	cmd.Long = `Take a firm away from a loaded union, bring it back, and judge the recovery.

This is "bench" with other defaults and a verdict. The exit status is 1 unless:
  - all servers answer and are full, and the victims lead again, within 30 s of the return;
  - no operation fails later than 2 s after the fault, and no answer is wrong;
  - the p99 from the return on is within twice that before the fault;
  - no victim holds over 1 GiB, or over 1.5 times as much as any other server;
  - after an outage of up to 45 s, the audit lags under 10 s within 60 s, and catching
    up takes at most 150 MB of audit traffic for each victim.

The lab makes faults only on its own machine. On several, give each share of the load
the same --start-at and --fault outside, and cut the link or kill the servers yourself.`
	cmd.Example = `  ledgerwatch-lab comeback --rate 6400
  ledgerwatch-lab comeback --rate 6400 --relapse 5s
  ledgerwatch-lab comeback --rate 6400 --fault kill --restart-after 5m --duration 8m`
	for name, value := range map[string]string{"victim": "f1", "fault": "cut", "fault-at": "30s", "restart-after": "45s", "duration": "165s"} {
		flag := cmd.Flags().Lookup(name)
		_ = flag.Value.Set(value) // they are all valid
		flag.DefValue = value
		flag.Usage, _, _ = strings.Cut(flag.Usage, " (default")
	}
	return cmd
}

func benchCommand() *cobra.Command { return loadCommand(false) }

// loadCommand is bench. If judged, it fails when a comeback misses its limits.
func loadCommand(judged bool) *cobra.Command {
	union, load := lab.Config{Logger: logger()}, bench.Config{Logger: logger()}
	ownUnion := unionFlags(&union)
	var mix, share string
	var startAt int64
	var out benchOutput
	var sweep bool
	var then []int
	var clientProcs int
	cmd := &cobra.Command{
		Use:   "bench [--dir DIR] --rate N",
		Short: "Load a union on a fixed schedule, check every answer, and report the cost",
		Long: `Load a union on a fixed schedule, check every answer, and report the cost.

With --dir it loads the union that "up" runs there. Without, it starts one from
the same flags as "up" takes, in the temporary directory, and removes it afterwards.
The last line printed is JSON. The exit status is 1 if any answer was wrong.

With --sweep it runs again and again on the same union, starting at --rate, to find
the highest rate at which 99% of reads and of writes take under 50 ms and the audit
lags under 10 s. It prints each run, and then the best one again.`,
		Example: `  ledgerwatch-lab bench --servers 24 --shards 2000 --rate 50000 --duration 30s
  ledgerwatch-lab bench --rate 20000 --duration 15s --sweep --json
  ledgerwatch-lab bench --rate 10000 --hot-rate 30000
  ledgerwatch-lab bench --rate 5000 --payments 8 --value-size 200
  ledgerwatch-lab bench --rate 10000 --victim f1 --fault-at 10s --timeline seconds.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if load.Mix, err = bench.ParseMix(mix); err != nil {
				return err
			}
			if _, err := fmt.Sscanf(share, "%d/%d", &load.Share, &load.Shares); err != nil {
				return fmt.Errorf("%q is not a share: write it like 2/4", share)
			}
			if startAt != 0 {
				load.StartAt = time.Unix(startAt, 0)
			}
			ownUnion.VisitAll(func(f *pflag.Flag) {
				if f.Changed && union.Dir != "" {
					err = fmt.Errorf("--%s describes a new union: give it to `up`, or leave out --dir", f.Name)
				}
			})
			if err != nil {
				return err
			}
			if err := load.Check(); err != nil {
				return err
			}
			switch {
			case sweep && load.Victim != "":
				return errors.New("a sweep runs many times on one union: name a victim in a single run")
			case len(then) > 0 && (sweep || load.Victim != "" || slices.Min(then) <= 0):
				return errors.New("--then takes rates above zero, and goes with neither --sweep nor --victim")
			}
			out.cmd, out.judged = cmd, judged
			return inUnion(cmd.Context(), union, func(dir *lab.Directory) error {
				// Only now, as the servers' share is worked out from it. The collector takes
				// every processor that is idle here, though servers may be using its core.
				cores := runtime.GOMAXPROCS(0)
				runtime.GOMAXPROCS(cmp.Or(clientProcs, min(cores, max(8, cores/4)+max(load.Watchers, 0))))
				return measure(cmd.Context(), dir, load, sweep, then, &out)
			})
		},
	}
	f := cmd.Flags()
	f.StringVar(&union.Dir, "dir", "", "the directory of a running union")
	f.IntVar(&load.Rate, "rate", 5000, "operations a second")
	f.DurationVar(&load.Duration, "duration", 30*time.Second, "how long to keep that up")
	f.StringVar(&mix, "mix", bench.PeakMix.String(), "percentages of get, insert, put and compare-and-swap")
	f.IntVar(&load.Keys, "keys", 0, fmt.Sprintf("fresh keys stored beforehand (default %d, or one for each operation if fewer)", bench.DefaultKeys))
	// Even keys measure a shard without a few popular ones. Off by default, as the target load is skewed. Turn it on to load one shard, as
	// in journal/superseded/busy-shard.md. It changes the load, and gains no speed.
	f.BoolVar(&load.Uniform, "uniform", false, "choose keys evenly, and not by Zipf 0.99")
	f.IntVar(&load.ValueSize, "value-size", bench.DefaultValueSize, "mean bytes in a value; sizes vary by half either way")
	// A shifting load keeps a figure from resting on warm caches and one size of value. Off by default, so that runs compare with earlier
	// ones. Turn it on to check a tuning, as in journal/superseded/shared-results.md. It gains no speed.
	f.BoolVar(&load.Shifting, "shifting", false, bench.ShiftingUsage)
	// Reading every key again shows any write that was lost. Off by default, as it takes about a tenth as long as the run. Turn it on
	// when the power is cut meanwhile, as in journal/full-shape.md. It gains no speed.
	f.BoolVar(&load.ReadAll, "read-all", false, "afterwards read and check every key, and not only a thousand")
	// A limit makes servers read their disks, though the machine has memory to spare. There is none by default, as most runs have little
	// data. Set one to measure data larger than memory, as in journal/reading-ahead.md. It gains no speed.
	f.Uint32Var(&load.FileCacheMiB, "file-cache-mib", 0, "how much of each server's files the kernel may cache during a run (default no limit)")
	f.StringVar(&load.KeysFile, "keys-file", "", "with --dir: note the keys and their writes in this `FILE`, and go on with those if it exists")
	f.DurationVar(&load.Timeout, "timeout", bench.DefaultTimeout, "when an operation has failed")
	f.IntVar(&load.HotRate, "hot-rate", 0, "further operations a second, all on one key; its shard and the others are reported apart")
	f.IntVar(&load.Watchers, "watchers", 0, "clients that follow every key meanwhile")
	f.IntVar(&load.Pages, "pages", 0, "pages of 1,000 keys to list afterwards, across all shards and within a tag")
	// A tag puts each record on its payer's shard, which saves about 30% of a payment's cost. Off by default, as among a few accounts their
	// shards would hold every record. Turn it on among many (journal/what-a-payment-costs.md).
	f.BoolVar(&load.Tagged, "tagged", false, "with --payments: give each record its payer's {tag}, as suits many accounts")
	f.IntVar(&load.Accounts, "payments", 0, "make each operation a payment among so many `ACCOUNTS`, and check every balance afterwards")
	f.IntVar(&load.Batch, "batch", 0, "with --payments: send so many of one payer's at a time; rates and costs still count payments")
	// A stall shows that a stopped shard freezes no account. Off by default, as it fails the payments that name that shard. It gains
	// no speed (journal/coordinator.md).
	f.BoolVar(&load.Stall, "stall", false, "with --payments: at --fault-at, pause two servers of a shard that holds no account")
	f.StringVar(&load.Victim, "victim", "", "a server or councillor, or a firm with both, that fails during the run")
	f.StringVar(&load.Fault, "fault", "kill", "how the victim fails: kill, stop, pause, cut, or outside if you see to that yourself")
	f.DurationVar(&load.FaultAt, "fault-at", 0, "when it fails (default a third of the way)")
	f.DurationVar(&load.RestartAfter, "restart-after", 0, "how long after that to start or resume it (default never)")
	f.DurationVar(&load.Relapse, "relapse", 0, "how long after its return the victim fails again, and for how long (default never)")
	f.StringVar(&share, "share", "1/1", "which of several hosts that load the union equally this is")
	f.Int64Var(&startAt, "start-at", 0, "the Unix time at which to start, after storing the keys, so that shares coincide")
	f.IntVar(&clientProcs, "client-procs", 0, "the GOMAXPROCS of the clients and the generator (default 8, or a quarter of the cores if more, and one for each watcher)")
	f.IntSliceVar(&then, "then", nil, "rates for further runs on the same keys")
	// A sweep finds the peak. Off by default, as it takes many runs. Turn it on for a new machine. It gains no speed, and has no journal
	// entry.
	f.BoolVar(&sweep, "sweep", false, "find the highest rate that is carried")
	f.StringVar(&out.timeline, "timeline", "", "write a line of JSON for each second to this file")
	f.StringVar(&out.profile, "cpuprofile", "", "write a profile of the clients and the generator to this file")
	// JSON alone can be parsed. Off by default, as people read the summary. Give it in scripts. Nothing was measured, and it has no
	// journal entry.
	f.BoolVar(&out.onlyJSON, "json", false, "print only the JSON")
	f.AddFlagSet(ownUnion)
	return cmd
}

// inUnion calls use with the running union in the configured directory, or else
// with a new one that lasts as long as the call.
func inUnion(ctx context.Context, union lab.Config, use func(*lab.Directory) error) error {
	if union.Dir == "" {
		return inNewUnion(ctx, union, func(u *lab.Union) error { return use(u.Directory) })
	}
	dir, err := lab.OpenDirectory(union.Dir)
	if err != nil {
		return err
	}
	return use(dir)
}

func inNewUnion(ctx context.Context, union lab.Config, use func(*lab.Union) error) (err error) {
	if union.Dir, err = os.MkdirTemp("", "ledgerwatch-bench-"); err != nil {
		return err
	}
	defer os.RemoveAll(union.Dir)
	union.Logger.Info("starting a union", "dir", union.Dir)
	u, err := lab.Up(ctx, union)
	if err != nil {
		return err
	}
	err = use(u)
	return cmp.Or(u.Close(), err) // a crash explains whatever else went wrong
}

func measure(ctx context.Context, dir *lab.Directory, load bench.Config, sweep bool, then []int, out *benchOutput) error {
	bench.SpareTheCollector()
	b, err := bench.Open(ctx, dir, load)
	if err != nil {
		return err
	}
	defer b.Close()
	if out.profile != "" {
		f, err := os.Create(out.profile)
		if err != nil {
			return err
		}
		defer f.Close()
		if err := pprof.StartCPUProfile(f); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	at := func(rate int) (*bench.Report, error) {
		b.Rate = rate
		report, err := b.Measure(ctx)
		if err != nil {
			return nil, err
		}
		return report, out.print(report)
	}
	var report *bench.Report
	if !sweep {
		for report, err = at(load.Rate); err == nil && report.Wrong == 0 && len(then) > 0 && ctx.Err() == nil; then = then[1:] {
			report, err = at(then[0])
		}
	} else if report, err = bench.Sweep(load.Rate, at); err == nil {
		err = out.print(report)
	}
	if err == nil && (report.Wrong > 0 || len(out.missed(report)) > 0) {
		return errReported
	}
	return err
}

// benchOutput is where a run's results go.
type benchOutput struct {
	cmd               *cobra.Command
	onlyJSON, judged  bool
	timeline, profile string
}

func (o *benchOutput) missed(report *bench.Report) []string {
	if !o.judged || report.Comeback == nil {
		return nil
	}
	return report.Comeback.Missed()
}

func (o *benchOutput) print(report *bench.Report) error {
	for _, limit := range o.missed(report) {
		o.cmd.PrintErrln("missed:", limit)
	}
	for _, note := range report.Notes {
		o.cmd.PrintErrln("note:", note)
	}
	if !o.onlyJSON {
		o.cmd.Println(report)
	}
	if err := json.NewEncoder(o.cmd.OutOrStdout()).Encode(report); err != nil || o.timeline == "" {
		return err
	}
	return report.WriteTimeline(o.timeline)
}
