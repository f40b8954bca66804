package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/bench"
)

func benchCommand() *cobra.Command {
	union, load := lab.Config{Logger: logger()}, bench.Config{Logger: logger()}
	ownUnion := unionFlags(&union)
	var mix, profile, share string
	var startAt int64
	var onlyJSON bool
	cmd := &cobra.Command{
		Use:   "bench [--dir DIR] --rate N",
		Short: "Load a union on a fixed schedule, check every answer, and report the cost",
		Long: `Load a union on a fixed schedule, check every answer, and report the cost.

With --dir it loads the union that "up" runs there. Without, it starts one from
the same flags as "up" takes, in the temporary directory, and removes it afterwards.
The last line printed is JSON. The exit status is 1 if any answer was wrong.`,
		Example: "  ledgerwatch-lab bench --servers 24 --shards 2000 --rate 50000 --duration 30s",
		Args:    cobra.NoArgs,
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
			report, err := measure(cmd.Context(), union, load, profile)
			if err != nil {
				return err
			}
			for _, note := range report.Notes {
				cmd.PrintErrln("note:", note)
			}
			if !onlyJSON {
				cmd.Println(report)
			}
			if err := json.NewEncoder(cmd.OutOrStdout()).Encode(report); err != nil || report.Wrong == 0 {
				return err
			}
			return errReported
		},
	}
	f := cmd.Flags()
	f.StringVar(&union.Dir, "dir", "", "the directory of a running union")
	f.IntVar(&load.Rate, "rate", 5000, "operations a second")
	f.DurationVar(&load.Duration, "duration", 30*time.Second, "how long to keep that up")
	f.StringVar(&mix, "mix", bench.PeakMix.String(), "percentages of get, insert, put and compare-and-swap")
	f.IntVar(&load.Keys, "keys", 0, fmt.Sprintf("fresh keys stored beforehand (default %d, or one for each operation if fewer)", bench.DefaultKeys))
	f.BoolVar(&load.Uniform, "uniform", false, "choose keys evenly, and not by Zipf 0.99")
	f.IntVar(&load.ValueSize, "value-size", bench.DefaultValueSize, "mean bytes in a value; sizes vary by half either way")
	f.DurationVar(&load.Timeout, "timeout", bench.DefaultTimeout, "when an operation has failed")
	f.StringVar(&load.Victim, "victim", "", "a server or firm that fails a third of the way through, and stays so")
	f.StringVar(&load.Fault, "fault", "kill", "how the victim fails: kill, stop or pause")
	f.StringVar(&share, "share", "1/1", "which of several hosts that load the union equally this is")
	f.Int64Var(&startAt, "start-at", 0, "the Unix time at which to start, after storing the keys, so that shares coincide")
	f.StringVar(&profile, "cpuprofile", "", "write a profile of the clients and the generator to this file")
	f.BoolVar(&onlyJSON, "json", false, "print only the JSON")
	f.AddFlagSet(ownUnion)
	return cmd
}

func measure(ctx context.Context, union lab.Config, load bench.Config, profile string) (report *bench.Report, err error) {
	if os.Getenv("GOGC") == "" {
		// The clients' heap is small and all churn, and they share the servers' cores.
		debug.SetGCPercent(400)
	}
	if union.Dir == "" {
		if union.Dir, err = os.MkdirTemp("", "ledgerwatch-bench-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(union.Dir)
		union.Logger.Info("starting a union", "dir", union.Dir)
		var u *lab.Union
		if u, err = lab.Up(ctx, union); err != nil {
			return nil, err
		}
		defer func() {
			if crashes := u.Close(); crashes != nil {
				report, err = nil, crashes
			}
		}()
	}
	dir, err := lab.OpenDirectory(union.Dir)
	if err != nil {
		return nil, err
	}
	if profile != "" {
		f, err := os.Create(profile)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		if err := pprof.StartCPUProfile(f); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	return bench.Run(ctx, dir, load)
}
