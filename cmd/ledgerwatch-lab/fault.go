package main

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/lab"
)

func faultCommand() *cobra.Command {
	var dir string
	var oneWay bool
	var ahead time.Duration
	var rate float64
	cmd := &cobra.Command{
		Use:   "fault --dir DIR",
		Short: "Make a fault in a running union, and return once it is in force",
		Long: `Make a fault in a running union, and return once it is in force.

A councillor or a gateway, named like council-f1 or gateway-f1, can be given in place of
a server. Cutting off a firm cuts off both.
To wipe or restore a disk: kill the server, change the "data" directory that
lab.json names, and start it. With several hosts, partition and heal on each.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return errors.New("name a fault: see `ledgerwatch-lab fault --help`")
		},
	}
	dirFlag(cmd, &dir)
	add := func(use, short string, args cobra.PositionalArgs) *cobra.Command {
		sub := &cobra.Command{Use: use, Short: short, Args: args, RunE: func(sub *cobra.Command, args []string) error {
			f := lab.Fault{Action: sub.Name(), OneWay: oneWay, Ahead: ahead, Rate: rate}
			switch f.Action {
			case "heal":
			case "partition":
				f.Names = strings.Split(strings.Join(args, ","), ",")
			case "rogue":
				f.Server, f.Behaviour = args[0], args[1]
				if err := checkBehaviour(f.Behaviour); err != nil {
					return err
				}
			default:
				f.Server = args[0]
			}
			d, err := lab.OpenDirectory(dir)
			if err != nil {
				return err
			}
			return d.Inflict(sub.Context(), f)
		}}
		cmd.AddCommand(sub)
		return sub
	}
	list := roguesCommand()
	list.Flags().String("dir", "", "not needed") // hides the flag that faults require
	cmd.AddCommand(list)
	add("kill SERVER", "Crash a server with SIGKILL", cobra.ExactArgs(1))
	add("stop SERVER", "Stop a server gracefully, with SIGTERM", cobra.ExactArgs(1))
	add("start SERVER", "Start a server that is down", cobra.ExactArgs(1))
	add("pause SERVER", "Freeze a server with SIGSTOP", cobra.ExactArgs(1))
	add("resume SERVER", "Wake a paused server", cobra.ExactArgs(1))
	add("partition NAME,…", "Cut servers, councillors, clients or whole firms off from the rest, in place of any earlier partition", cobra.MinimumNArgs(1)).
		// A one-way cut shows what a server does that hears and is not heard. Off by default, as most cuts are of both ways. Turn it on to
		// test complaints and suspicion. There is no gain to measure (journal/lab.md).
		Flags().BoolVar(&oneWay, "one-way", false, "lose only what the named send: they still hear the other servers")
	add("heal", "End the partition", cobra.NoArgs)
	add("rogue SERVER BEHAVIOUR", `Tell a server in --rogues to misbehave, or to be "honest" again`, cobra.ExactArgs(2))
	add("clock SERVER --ahead TIME", "Give a server or councillor in --rogues a wrong time of day, which outlasts its restarts", cobra.ExactArgs(1)).
		Flags().DurationVar(&ahead, "ahead", 0, "how far it is ahead, like 200ms or -1h; 0 puts it right")
	add("timer SERVER --rate NUMBER", "Make the timer of a server or councillor in --rogues run fast, slow or not at all", cobra.ExactArgs(1)).
		Flags().Float64Var(&rate, "rate", 1, "how many seconds it counts in a second; 0 stops it, as in a frozen VM")
	return cmd
}
