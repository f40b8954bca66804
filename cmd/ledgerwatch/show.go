package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/gateway"
)

func showCharterCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{Use: "show FILE", Short: "Print a charter's terms and amendments, and who has signed them", Args: cobra.ExactArgs(1)})
	// This shows only what is to be signed. Off by default, so that nothing is hidden. Give it to review an amendment to a long charter.
	// Nothing was measured, and it has no journal entry.
	onlyPending := cmd.Flags().Bool("pending", false, "leave out what is already in force")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := readDraft(args[0])
		if err != nil {
			return err
		}
		s := readinessOf(d)
		s.Terms = d
		var parts []string
		if !*onlyPending || !s.InForce {
			parts = append(parts, describeTerms(d))
		}
		if !*onlyPending && s.InForce && len(d.Amendments)+len(d.Moves) > 0 {
			for i, a := range d.Amendments {
				parts = append(parts, fmt.Sprintf("Amendment %d:\n%s", a.Number, describeChanges(s.now.At(i), a.Changes)))
			}
			parts = append(parts, describePresent(s.now), describeServers(s.now))
		}
		if s.proposed != nil {
			parts = append(parts, describePending(s, d.Pending))
		}
		return cli.Report(cmd, s, strings.Join(append(parts, s.String()), "\n"))
	}
	return cmd
}

func describeTerms(d *charter.Draft) string {
	rows := []string{cli.PlainRow("ROLE", "NAME", "FIRM", "ADDRESS", "PUBLIC KEY")}
	for _, f := range d.Firms {
		rows = append(rows, cli.PlainRow("firm", f.Name, "", "", f.Key))
	}
	for i, m := range slices.Concat(d.Servers, d.Clients) {
		role := "client"
		if i < len(d.Servers) {
			role = "server"
		}
		rows = append(rows, cli.PlainRow(role, m.Name, m.Firm, m.Address, m.Key))
	}
	limits := d.Limits.WithDefaults()
	return fmt.Sprintf("%s\n%d shards, scatter %d, retention %v, grace %v, patience %v, absence %v, history %v\n\n%s\n%s", cli.PlainRow(d.Name), d.Shards,
		cmp.Or(d.Scatter, charter.DefaultScatter), limits.Retention, limits.Grace,
		limits.Patience, limits.Absence, charter.Duration(limits.History), cli.Table(rows), describeRules("", d.Access))
}

func describeRules(indent string, rules []charter.Rule) string {
	open := indent + strings.Join(charter.OpenKeys(rules), "\n"+indent) + "\n"
	if len(rules) == 0 {
		return open
	}
	names := func(list []string) string { return cmp.Or(strings.Join(list, " "), "(nobody)") }
	rows := []string{indent + "PREFIX\tREAD\tWRITE"}
	for _, r := range rules {
		rows = append(rows, indent+cli.PlainRow(fmt.Sprintf("%+q", r.Prefix), names(r.Read), names(r.Write)))
	}
	return cli.Table(rows) + open
}

// describeChanges says in words what valid changes do to c.
func describeChanges(c *charter.Charter, changes []charter.Change) string {
	var b strings.Builder
	for _, ch := range changes {
		who := ch.Name
		if m := c.Named(ch.Name); m != nil {
			who += " of firm " + c.FirmName(m.Firm)
		}
		withKey := who
		if ch.Key != "" {
			withKey += " with the key " + ch.Key
		}
		switch ch.Kind {
		case charter.AddServer:
			fmt.Fprintf(&b, "  Add server %s of firm %s at %s, with the key %s.\n", ch.Name, ch.Firm, ch.Address, ch.Key)
		case charter.AddClient:
			fmt.Fprintf(&b, "  Add client %s of firm %s, with the key %s.\n", ch.Name, ch.Firm, ch.Key)
		case charter.DrainServer:
			fmt.Fprintf(&b, "  Drain server %s: it serves until its seats have moved.\n", withKey)
		case charter.EvictServer:
			fmt.Fprintf(&b, "  Evict server %s: its seats move without its help.\n", withKey)
		case charter.RevokeClient:
			fmt.Fprintf(&b, "  Revoke client %s.\n", withKey)
		case charter.RotateKey:
			if ch.Address != "" {
				who += " the address " + ch.Address + " and"
			}
			fmt.Fprintf(&b, "  Give %s the new key %s.\n", who, ch.Key)
		case charter.AddFirm:
			fmt.Fprintf(&b, "  Add firm %s, with the key %s. It signs amendments from the next one on.\n", ch.Name, ch.Key)
		case charter.RemoveFirm:
			fmt.Fprintf(&b, "  Remove firm %s: its servers are drained, its clients revoked, and it signs no later amendment.\n", ch.Name)
		case charter.RotateFirmKey:
			fmt.Fprintf(&b, "  Give firm %s the new key %s.\n", ch.Name, ch.Key)
		case charter.SetTerm:
			fmt.Fprintf(&b, "  Set %s to %s.\n", ch.Name, ch.Term)
			if ch.Name == "history" {
				fmt.Fprintf(&b, "  It was %v. A shorter time deletes older versions for good.\n", charter.Duration(c.Limits().History))
			}
		case charter.SetAccess:
			fmt.Fprintf(&b, "  Replace all access rules:\n%s", describeRules("    ", ch.Rules))
		case charter.Restore:
			fmt.Fprintf(&b, "  Restart every shard from whatever disks its servers have. WRITES ACKNOWLEDGED AFTER %s MAY BE LOST.\n", ch.Term)
		case charter.WaiveGrant:
			b.WriteString(describeWaiver(c, ch))
		}
	}
	return b.String()
}

func describeWaiver(c *charter.Charter, ch charter.Change) string {
	text := fmt.Sprintf("  Seat %s in shard %d without waiting for a missing replica or for lost data. ACKNOWLEDGED WRITES MAY BE LOST.\n", serversCalled(c, ch.Seats), ch.Shard)
	if ch.Name != "" {
		text += fmt.Sprintf("    It counts on copies from before its seats moved, which these must start from: %s.\n", serversCalled(c, strings.Split(ch.Name, ",")))
	}
	return text
}

// serversCalled lists by name the servers that a waiver names in any way.
func serversCalled(c *charter.Charter, texts []string) string {
	names := slices.Clone(texts)
	for i, text := range texts {
		if id := c.ServerCalled(text); id != 0 {
			names[i] = gateway.Label(c, id)
		}
	}
	return strings.Join(names, ", ")
}

// seatsApart counts the seats on which two placements of c's shards differ.
func seatsApart(c *charter.Charter, a, b func(charter.Shard) [charter.Seats]charter.ID) (n int) {
	for shard := range charter.Shard(c.Shards()) {
		for seat, id := range a(shard) {
			if id != b(shard)[seat] {
				n++
			}
		}
	}
	return n
}

func describePending(s readiness, a *charter.Amendment) string {
	// A waiver changes a roster, and may leave the home as it was.
	goingBy := func(c *charter.Charter) func(charter.Shard) [charter.Seats]charter.ID {
		return func(shard charter.Shard) [charter.Seats]charter.ID {
			if s.now.Roster(shard) != s.proposed.Roster(shard) {
				return c.Seats(shard)
			}
			return c.Home(shard)
		}
	}
	moving := seatsApart(s.now, goingBy(s.now), goingBy(s.proposed))
	text := fmt.Sprintf("Proposed, as amendment %d:\n%s", a.Number, describeChanges(s.now, a.Changes))
	for _, ch := range a.Changes {
		if ch.Kind != charter.WaiveGrant {
			continue
		}
		for _, id := range s.now.Seats(ch.Shard) {
			if _, stays := s.proposed.SeatOf(ch.Shard, id); !stays {
				text += fmt.Sprintf("Shard %d would go on without the copy at %s.\n", ch.Shard, s.now.Member(id).Name)
			}
		}
	}
	return fmt.Sprintf("%s%d of the %d seats would move.\n", text, moving, charter.Seats*s.now.Shards())
}

func describePresent(c *charter.Charter) string {
	var firms []string
	for f := range charter.Firm(c.Firms()) {
		if c.FirmKey(f) != nil {
			firms = append(firms, c.FirmName(f))
		}
	}
	l := c.Limits()
	return fmt.Sprintf("The firms now: %s, of which %d must sign an amendment.\nThe terms now: rules %d, retention %v, grace %v, patience %v, absence %v, history %v.\n",
		strings.Join(firms, ", "), c.Quorum(), c.Rules(), l.Retention, l.Grace, l.Patience, l.Absence, charter.Duration(l.History))
}

func describeServers(c *charter.Charter) string {
	due := map[charter.ID]int{}
	for s := range charter.Shard(c.Shards()) {
		for _, id := range c.Home(s) {
			due[id]++
		}
	}
	rows := []string{"SERVER\tFIRM\tSTANDING\tSEATS\tDUE\tADDRESS\tPUBLIC KEY"}
	for _, id := range c.Servers() {
		m := c.Member(id)
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%d\t%d\t%s\t%s", m.Name, c.FirmName(m.Firm), m.Standing, len(c.ShardsOf(id)), due[id], m.Address, m.Key))
	}
	return "The servers now, by the moves in this file:\n" + cli.Table(rows)
}
