package main

import (
	"errors"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/lab/sim"
)

func simCommand() *cobra.Command {
	var first, step uint64
	var seeds, atOnce int
	var opts sim.Options
	cmd := &cobra.Command{
		Use:   "sim [--seed N] [--seeds COUNT]",
		Short: "Simulate unions under faults and rogues, and demand every promise",
		Long: `Simulate unions under faults and rogues, and demand every promise.

A seed fixes the union and all that befalls it, so a run repeats exactly. One
seed tells its story; several give a summary, and name those that failed.
Any seed may have crashes, pauses, cuts, wrong clocks and amendments. Its last
digit says what else: 2 and 3 have empty disks, old disks and twins; 5 to 7 a
rogue; 8 a rogue and empty disks; 9 disasters that take a recover; and 4 both
bad disks and disasters.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if seeds < 1 || opts.Frames && seeds > 1 {
				return errors.New("give --seeds 1 or more, and --frames with one seed only")
			}
			if seeds == 1 {
				opts.Log = cmd.OutOrStdout()
			}
			debug.SetGCPercent(400) // a run holds little, and drops a great deal
			// But some with payments hold half a GiB.
			debug.SetMemoryLimit(int64(max(atOnce, 4)) << 30)
			survey := sim.RunMany(cmd.Context(), first, step, seeds, atOnce, opts, func(r sim.Result) {
				if r.Broken != nil {
					cmd.Printf("seed %d BROKE %v\n", r.Seed, r.Broken)
				}
			})
			if err := errors.Join(survey.Print(cmd.OutOrStdout()), cmd.Context().Err()); err != nil || len(survey.Broken) == 0 {
				return err
			}
			return errReported
		},
	}
	cmd.Flags().Uint64Var(&first, "seed", 1, "the seed, or the first of them")
	cmd.Flags().IntVar(&seeds, "seeds", 1, "how many seeds to run")
	cmd.Flags().Uint64Var(&step, "step", 1, "from one seed to the next; 10 keeps the last digit")
	cmd.Flags().IntVar(&atOnce, "parallel", runtime.GOMAXPROCS(0), "how many to run at once")
	// Frames show why a seed fails. Off by default, as they bury the trace. Turn them on for one seed. Their cost was not measured
	// (journal/superseded/simulator.md).
	cmd.Flags().BoolVar(&opts.Frames, "frames", false, "print every frame too")
	// This puts the condition of imports under faults. Off by default, as it changes what each seed does. Turn it on after a change to
	// conditions or deletes. There is no gain to measure (journal/superseded/bug-w57-late-import-undoes-a-delete.md).
	cmd.Flags().BoolVar(&opts.StillAbsent, "still-absent", false, "have clients create keys on the condition that imports use")
	// Each of the rest puts one more feature under faults. They are off by default, as each changes what a seed does. Turn one on after a
	// change to its feature. There is no gain to measure (journal/third-simulator.md, journal/deals.md, journal/what-disks-keep.md).
	cmd.Flags().BoolVar(&opts.Payments, "payments", false, "have clients make payments across shards too")
	cmd.Flags().BoolVar(&opts.Deals, "deals", false, "have clients make and repeat transactions of every kind, amid pauses, leaps of time and all amendments")
	cmd.Flags().BoolVar(&opts.Readers, "readers", false, "have clients take snapshots, list and watch too")
	cmd.Flags().BoolVar(&opts.Lulls, "lulls", false, "have clients call only in bursts, so that faults and readers meet sleeping shards")
	cmd.Flags().BoolVar(&opts.RandomRogue, "random-rogue", false, "have a rogue alter, split, repeat and withhold its frames at random, also after the storm")
	cmd.Flags().BoolVar(&opts.Keeping, "keeping", false, "narrow the links, amend the terms both ways, and judge which versions the disks keep and free")
	cmd.Flags().BoolVar(&opts.Upkeep, "upkeep", false, "have the firms keep amending, and a client challenge old vouches")
	return cmd
}
