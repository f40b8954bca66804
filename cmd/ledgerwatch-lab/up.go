package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/reference"
)

// termsFlags leaves a flag that is not given at zero, so that an old directory
// keeps its own value.
func termsFlags(f *pflag.FlagSet, t *lab.Terms) {
	usage := func(text string, value any) string { return fmt.Sprintf("%s (default %v)", text, value) }
	f.IntVar(&t.Firms, "firms", 0, usage("firms, named f1, f2, …", lab.DefaultFirms))
	f.IntVar(&t.Servers, "servers", 0, usage("servers, named s1, s2, … and dealt to the firms in turn", lab.DefaultFirms))
	f.IntVar(&t.Sites, "sites", 0, "sites, named site1, site2, …, to which each firm's servers, and the councillors, are dealt in turn (default none)")
	f.IntVar(&t.Shards, "shards", 0, usage("shards", lab.DefaultShards))
	f.IntVar(&t.Scatter, "scatter", 0, usage("about how many peers a server shares its shards with", charter.DefaultScatter))
	f.Uint16Var(&t.Rules, "rules", 0, "the version of the rules that a new union begins with (default the newest). Given 5 or later, up switches an older union to them")
	f.IntVar(&t.Clients, "clients", 0, usage("client identities for load, named c1, c2, …", lab.DefaultClients))
	f.DurationVar(&t.Retention, "retention", 0, usage("how long ledgers are kept", charter.DefaultRetention))
	f.DurationVar(&t.Patience, "patience", 0, usage("how long a challenger waits before it suspects", charter.DefaultPatience))
	f.DurationVar(&t.Lease, "lease", 0, usage("how long a server serves without hearing the councillors", charter.DefaultLease))
	f.DurationVar(&t.Absence, "absence", 0, usage("how long a stand-in waits before it fetches the records", charter.DefaultAbsence))
	f.Var((*charter.Duration)(&t.History), "history", usage("how long a record's replaced versions are kept", charter.Duration(charter.DefaultHistory)))
	f.Lookup("history").DefValue = "" // or the help would name two
}

func hostsFlag(f *pflag.FlagSet, t *lab.Terms) {
	f.StringSliceVar(&t.Hosts, "hosts", nil, "machines to deal the servers to (default this one, on loopback)")
	f.IntVar(&t.Port, "port", 0, "the port of each host's first server; its other servers and its councillors follow it (default any that are free here)")
}

// unionFlags are those that up and bench share.
func unionFlags(cfg *lab.Config) *pflag.FlagSet {
	f := pflag.NewFlagSet("union", pflag.ContinueOnError)
	termsFlags(f, &cfg.Terms)
	// A delay shows what distance costs: a read's median of 8.6 ms was 12.8 with 2 ms, and 47.9 with 20 (journal/lab.md). Off by default,
	// as it slows every run. Set it to stand for firms that are apart.
	f.DurationVar(&cfg.RTT, "rtt", 0, "time added to each round trip between firms, such as 2ms")
	f.Uint32Var(&cfg.CacheMiB, "cache-mib", 0, "each server's memory for cached records (default the server's own)")
	// This passes on `ledgerwatch serve --memory-mib`, and is off as that is. Set it to test a limit (journal/superseded/refilling.md has the
	// figures).
	f.Uint32Var(&cfg.MemoryMiB, "memory-mib", 0, "each server's limit on memory (default none)")
	// This passes on `ledgerwatch serve --archive`. Off by default, as archives only grow. Set it to try them, or to measure their cost
	// (journal/the-archive.md).
	f.BoolVar(&cfg.Archive, "archive", false, "have each server keep an archive, in archive/SERVER")
	f.IntVar(&cfg.Procs, "procs", 0, "each server's GOMAXPROCS (default twice its share of this machine)")
	f.StringVar(&cfg.LogLevel, "log-level", "", "the servers' level of logging; debug shows each complaint and epoch (default info)")
	// Profiles show where time and memory go. Off by default, as they take a port for each server. Turn them on to trace a cost, as in
	// journal/comparisons.md. Their own cost was not measured.
	f.BoolVar(&cfg.Pprof, "pprof", false, "serve Go's profiles from each server, at the addresses in lab.json")
	return f
}

func dirFlag(cmd *cobra.Command, dir *string) {
	cmd.PersistentFlags().StringVar(dir, "dir", "", "the union's directory")
	_ = cmd.MarkPersistentFlagRequired("dir") // it exists
}

func upCommand() *cobra.Command {
	cfg := lab.Config{Logger: logger()}
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run a union, with a councillor and a gateway for each firm, until interrupted",
		Long: `Run a union, with a councillor and a gateway for each firm, until interrupted.

DIR/lab.json appears once every shard serves, and lists the processes and their
addresses. A directory that already holds a union is started again with its data.
One that goes by rules before 5 refuses every call, unless --rules 5 upgrades it.
For several machines, see "prepare".`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			u, err := lab.Up(ctx, cfg)
			if err != nil {
				return err
			}
			m := u.Manifest()
			if c := u.Current(ctx); c.AwaitsUpgrade() {
				cmd.Printf("The union goes by rules %d, so every call is refused: start it with --rules %d. See %s\n", c.Rules(), reference.NewestRules, u.ManifestFile())
			} else {
				cmd.Printf("All %d shards serve; %d servers run here. See %s\n", u.Charter.Shards(), len(m.Servers), u.ManifestFile())
			}
			for _, g := range m.Gateways {
				cmd.Printf("  gateway of %-4s etcd %s   http://%s/\n", g.Firm, g.Etcd, g.HTTP)
			}
			<-ctx.Done()
			// Killing a process from outside is a fair use of a lab, so it is no failure.
			if err := u.Close(); err != nil {
				cmd.PrintErrln(err)
			}
			return nil
		},
	}
	dirFlag(cmd, &cfg.Dir)
	cmd.Flags().AddFlagSet(unionFlags(&cfg))
	hostsFlag(cmd.Flags(), &cfg.Terms)
	cmd.Flags().StringVar(&cfg.Host, "host", "", "which of the hosts this is (default this machine's name)")
	cmd.Flags().StringSliceVar(&cfg.Absent, "absent", nil, "firms whose processes are not started; \"fault start\" brings each back")
	cmd.Flags().StringSliceVar(&cfg.Rogues, "rogues", nil, "servers and gateways that can be told to misbehave, or be given a wrong clock, as councillors can too")
	return cmd
}

func prepareCommand() *cobra.Command {
	var cfg lab.Config
	cmd := &cobra.Command{
		Use:   "prepare --dir DIR --hosts HOST,…",
		Short: "Write the keys and charter of a union that will run on several machines",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, err := lab.Prepare(cfg.Dir, cfg.Terms)
			if err == nil {
				cmd.Printf("Copy %s to %s, and on each run: ledgerwatch-lab up --dir DIR --host HOST\n", d.Path, strings.Join(d.Hosts(), ", "))
			}
			return err
		},
	}
	dirFlag(cmd, &cfg.Dir)
	termsFlags(cmd.Flags(), &cfg.Terms)
	hostsFlag(cmd.Flags(), &cfg.Terms)
	return cmd
}
