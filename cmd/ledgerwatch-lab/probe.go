package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/bench"
	"quayside.example/ledgerwatch/internal/lab/probe"
)

// probeFlags are those that the probe's servers and its load share.
type probeFlags struct {
	dir        string
	portOffset int
}

func (f *probeFlags) network() (probe.Network, error) {
	d, err := lab.OpenDirectory(f.dir)
	if err != nil {
		return probe.Network{}, err
	}
	return probe.Network{Charter: d.Charter, Address: func(id charter.ID) string {
		host, port, _ := net.SplitHostPort(d.Charter.Member(id).Address) // the charter has checked it
		number, _ := strconv.Atoi(port)
		return net.JoinHostPort(host, strconv.Itoa(number+f.portOffset))
	}}, nil
}

func probeCommand() *cobra.Command {
	var f probeFlags
	cmd := &cobra.Command{
		Use:   "probe",
		Short: "Measure what a union's machines allow: the same hops and syncs, and no other work",
		Long: `Measure what a union's machines allow: the same hops and syncs, and no other work.

Run "probe serve" for each server on its host, and then "probe load" where a gateway is.
The union may run meanwhile. The probe lets anyone in, so use it only on a private network.`,
	}
	dirFlag(cmd, &f.dir)
	cmd.PersistentFlags().IntVar(&f.portOffset, "port-offset", 1000, "how far each of the probe's ports is above its server's")
	cmd.AddCommand(probeServeCommand(&f), probeLoadCommand(&f))
	return cmd
}

func probeServeCommand(f *probeFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "serve SERVER --dir DIR",
		Short: "Stand for one server until interrupted, with a log in DIR",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			network, err := f.network()
			if err != nil {
				return err
			}
			m := network.Charter.Named(args[0])
			if m == nil || m.Role != charter.Server {
				return fmt.Errorf("the union has no server %q", args[0])
			}
			log, err := os.CreateTemp(f.dir, "probe-")
			if err != nil {
				return err
			}
			defer os.Remove(log.Name())
			defer log.Close()
			address := network.Address(m.ID)
			if host, port, _ := net.SplitHostPort(address); net.ParseIP(host) == nil {
				address = ":" + port // a machine often resolves its own name to an address that no other can reach
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			return network.Serve(cmd.Context(), listener, log)
		},
	}
}

func probeLoadCommand(f *probeFlags) *cobra.Command {
	cfg := bench.Config{Logger: logger(), Shifting: true}
	var startAt int64
	var timeline string
	cmd := &cobra.Command{
		Use:   "load --dir DIR --rate N",
		Short: "Give the probe's servers the peak's mix, and print the waits as \"bench\" does",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			network, err := f.network()
			if err != nil {
				return err
			}
			door, err := network.Dial(ctx)
			if err != nil {
				return err
			}
			load, err := bench.NewLoad(cfg, []bench.Door{door}, true)
			if err != nil {
				return err
			}
			if err := load.Preload(ctx); err != nil {
				return err
			}
			if err := lab.Sleep(ctx, time.Until(time.Unix(startAt, 0))); err != nil {
				return err
			}
			r, err := load.Run(ctx, time.Now())
			if err != nil {
				return err
			}
			if load.Verify(r); timeline != "" {
				if err := r.WriteTimeline(timeline); err != nil {
					return err
				}
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(r)
		},
	}
	cmd.Flags().IntVar(&cfg.Rate, "rate", 1000, "operations a second")
	cmd.Flags().IntVar(&cfg.Keys, "keys", 10_000, "fresh keys stored beforehand")
	cmd.Flags().DurationVar(&cfg.Duration, "duration", 30*time.Second, "how long to keep that up")
	cmd.Flags().Int64Var(&startAt, "start-at", 0, "the Unix time at which to start, so that several machines' runs coincide")
	cmd.Flags().StringVar(&timeline, "timeline", "", "write a line of JSON for each second to this file")
	return cmd
}
