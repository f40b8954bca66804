package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
)

func statusCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{Use: "status", Short: "Show the union as your firm's gateway sees it", Args: cobra.NoArgs})
	r := remoteFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var status gateway.Status
		if err := r.fetchJSON(cmd.Context(), "/v1/status", &status); err != nil {
			return err
		}
		return cli.Report(cmd, status, describeStatus(&status))
	}
	return cmd
}

// describeStatus ends with what calls for action, which a long list of servers would otherwise push off the screen.
func describeStatus(s *gateway.Status) string {
	parts := []string{
		fmt.Sprintf("%s (union %.16s, rules %d), as firm %s sees it\n%d of %d shards serving, %d at home, audit lag %.1f s\n%d of %d councillors voting, of which it takes %d\n",
			s.Name, s.Union, s.Rules, s.Firm, s.Serving, s.Shards, s.AtHome, s.AuditLag, s.Council.Voting, len(s.Council.Councillors), s.Council.Quorum),
		serverTable(s.Servers),
		councilTable(s.Council.Councillors),
	}
	if len(s.StandIns)+len(s.Filling) > 0 {
		parts = append(parts, dutyTable(s))
	}
	for _, stopped := range s.Stopped {
		parts = append(parts, fmt.Sprintf("STOPPED: shards %s (%s).\n  %s\n", gateway.ListShards(stopped.Shards), stopped.Cause, stopped.Reason))
	}
	if s.Amendment != "" {
		parts = append(parts, describeNeeded("union.json", s.Amendment))
	}
	for _, warning := range s.Warnings {
		parts = append(parts, "WARNING: "+warning+"\n")
	}
	return strings.Join(parts, "\n")
}

func serverTable(servers []gateway.ServerStatus) string {
	rows := []string{"SERVER\tFIRM\tSTATE\tRULES\tLEADS\tAUDIT LAG\tLOG\tARCHIVE LAG\tNOTE"}
	for _, s := range servers {
		state, rules := s.State, "-"
		if s.Standing != charter.Active.String() {
			state += ", " + s.Standing
		}
		if s.Build.Rules != 0 {
			rules = fmt.Sprint("to ", s.Build.Rules)
		}
		figures := fmt.Sprintf("%d\t%.1f s\t%.1f MiB\t%s\t", s.Leads, s.AuditLag, float64(s.LogBytes)/(1<<20), s.Archive)
		switch {
		case s.Refused != "":
			figures = "-\t-\t-\t-\trefused: " + s.Refused
		case !s.Reachable:
			figures = "-\t-\t-\t-\tunreachable"
		case s.Starting:
			figures += "waits for the council to say whether its disk is old"
		case s.Filling > 0:
			figures += fmt.Sprintf("%d shards are filling", s.Filling)
		}
		rows = append(rows, strings.Join([]string{s.Name, s.Firm, state, rules, figures}, "\t"))
	}
	return cli.Table(rows)
}

func councilTable(councillors []gateway.CouncillorStatus) string {
	rows := []string{"COUNCILLOR\tFIRM\tSTATE\tHEIGHT\tNOTE"}
	for _, m := range councillors {
		state, figures := "not voting", fmt.Sprint(m.Height, "\t")
		if m.Voting {
			state = "voting"
		}
		switch {
		case m.Refused != "":
			figures = "-\trefused: " + m.Refused
		case !m.Reachable:
			figures = "-\tunreachable"
		case m.NoTime:
			figures += "gives no time"
		}
		rows = append(rows, strings.Join([]string{m.Name, m.Firm, state, figures}, "\t"))
	}
	return cli.Table(rows)
}

func dutyTable(s *gateway.Status) string {
	rows := []string{"CONDITION\tSHARDS"}
	for _, d := range s.StandIns {
		rows = append(rows, d.Server+" stands in, without the records\t"+gateway.ListShards(d.Shards))
	}
	for _, d := range s.Filling {
		rows = append(rows, d.Server+" is filling\t"+gateway.ListShards(d.Shards))
	}
	return cli.Table(rows)
}
