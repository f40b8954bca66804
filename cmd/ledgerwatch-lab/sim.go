package main

import (
	"errors"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/lab/sim"
)

func simCommand() *cobra.Command {
	var first uint64
	var seeds, atOnce int
	var opts sim.Options
	cmd := &cobra.Command{
		Use:   "sim [--seed N] [--seeds COUNT]",
		Short: "Simulate unions under faults and rogues, and demand every promise",
		Long: `Simulate unions under faults and rogues, and demand every promise.

A seed fixes the union and all that befalls it, so a run repeats exactly. One
seed tells its story; several give a summary, and name those that failed.
A seed's last digit says who fails: 0 and 5 have lost disks and no rogue, 8 has
lost disks and a rogue firm, 9 has two rogue firms, and the rest have one.
In 6 the rogue first forks across a partition that is long enough to move seats.
Seeds from 1000000 on have larger unions, longer storms and more load.
Seeds from 2000000 on have storms of over a minute, and other last digits: 0 and 1
have neither a rogue nor a lost disk; in 2, 3 and 9 a shard's holders leave and
come home in turn; in 4 and 5 both stayers lose their disks as a seat moves;
6 and 8 have lost disks, also of servers with no seat; and 7 to 9 have a rogue firm.
Seeds from 3000000 on each play one of four attacks, which only one rule stops.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if seeds < 1 || opts.Frames && seeds > 1 {
				return errors.New("give --seeds 1 or more, and --frames with one seed only")
			}
			if seeds == 1 {
				opts.Log = cmd.OutOrStdout()
			}
			debug.SetGCPercent(400) // a run holds little, and drops a great deal
			survey := sim.RunMany(cmd.Context(), first, seeds, atOnce, opts, func(r sim.Result) {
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
	cmd.Flags().IntVar(&atOnce, "parallel", runtime.GOMAXPROCS(0), "how many to run at once")
	// Frames show why a seed fails. Off by default, as they bury the trace. Turn them on for one seed. Their cost was not measured
	// (journal/simulator.md).
	cmd.Flags().BoolVar(&opts.Frames, "frames", false, "print every frame too")
	// This puts the condition of imports under faults. Off by default, as it changes what each seed does. Turn it on after a change to
	// conditions or deletes. There is no gain to measure (journal/bug-w57-late-import-undoes-a-delete.md).
	cmd.Flags().BoolVar(&opts.StillAbsent, "still-absent", false, "have clients create keys on the condition that imports use")
	return cmd
}
