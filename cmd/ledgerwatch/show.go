package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/drafting"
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
		if !*onlyPending && s.InForce && len(d.Amendments) > 0 {
			for i, a := range d.Amendments {
				parts = append(parts, fmt.Sprintf("Amendment %d:\n%s", a.Number, describeChanges(s.now.At(i), &a)))
			}
			parts = append(parts, describePresent(s.now), describeServers(s.now), describeCouncil(s.now), "The access rules now:\n"+describeRules("", s.now.Access()))
		}
		present := s.now
		if !s.InForce {
			present, _ = d.Preview() // the readiness says what is wrong with the terms
		}
		if present != nil && (!*onlyPending || !s.InForce) {
			s.Sites, parts = siteLosses(present), append(parts, describeSites(present))
		}
		if s.proposed != nil {
			parts = append(parts, describePending(s, d.Pending))
		}
		return cli.Report(cmd, s, strings.Join(append(parts, s.String()), "\n"))
	}
	return cmd
}

func describeTerms(d *charter.Draft) string {
	rows := []string{cli.PlainRow("ROLE", "NAME", "FIRM", "ADDRESS", "PUBLIC KEY", "SITE")}
	for _, f := range d.Firms {
		rows = append(rows, cli.PlainRow("firm", f.Name, "", "", f.Key, ""))
	}
	list := func(role charter.Role, members []charter.DraftMember) {
		for _, m := range members {
			rows = append(rows, cli.PlainRow(role.String(), m.Name, m.Firm, m.Address, m.Key, m.Site))
		}
	}
	list(charter.Server, d.Servers)
	list(charter.Councillor, d.Councillors)
	list(charter.Client, d.Clients)
	limits := d.Limits.WithDefaults()
	return fmt.Sprintf("%s\n%d shards, scatter %d, retention %v, patience %v, absence %v, history %v, lease %v, rules %d\n\n%s\n%s", cli.PlainRow(d.Name), d.Shards,
		cmp.Or(d.Scatter, charter.DefaultScatter), limits.Retention,
		limits.Patience, limits.Absence, charter.Duration(limits.History), limits.Lease, max(d.Rules, charter.FirstRules), cli.Table(rows), describeRules("", d.Access))
}

func describeRules(indent string, rules []charter.Rule) string {
	if len(rules) == 0 {
		return describeOpenKeys(indent, rules)
	}
	names := func(list []string) string { return cmp.Or(strings.Join(list, " "), "(nobody)") }
	rows := []string{indent + "PREFIX\tREAD\tWRITE\tONLY CREATE\tONLY CREDIT"}
	for _, r := range rules {
		rows = append(rows, indent+cli.PlainRow(fmt.Sprintf("%+q", r.Prefix), names(r.Read), names(r.Write), names(r.Create), names(r.Credit)))
	}
	return cli.Table(rows) + describeBooks(indent, rules) + describeOpenKeys(indent, rules)
}

func describeBooks(indent string, rules []charter.Rule) (text string) {
	for _, r := range rules {
		if r.Balanced {
			issuers := cmp.Or(strings.Join(r.Issuers, " or "), "nobody")
			text += indent + cli.PlainRow(fmt.Sprintf("The keys that start with %+q are balanced. Their total opens at %s, and may be changed by %s.", r.Prefix, cmp.Or(r.Opening, "0"), issuers)) + "\n"
		}
		if r.Floor != "" {
			text += indent + cli.PlainRow(fmt.Sprintf("A debit under %+q must leave at least %s.", r.Prefix, r.Floor)) + "\n"
		} else if r.Balanced {
			text += indent + fmt.Sprintf("The rule for %+q has no floor, so its accounts may go below 0.\n", r.Prefix)
		}
	}
	return text
}

func describeOpenKeys(indent string, rules []charter.Rule) (text string) {
	for _, sentence := range drafting.OpenKeys(rules) {
		text += indent + sentence + "\n"
	}
	return text
}

// describeOpenKeys says nothing of an amendment that leaves the same keys open.
func (s readiness) describeOpenKeys() string {
	if text := describeOpenKeys("", s.proposed.Access()); text != describeOpenKeys("", s.now.Access()) {
		return text + "\n"
	}
	return ""
}

// describeChanges says in words what a valid amendment does to c.
func describeChanges(c *charter.Charter, a *charter.Amendment) string {
	var b strings.Builder
	if s := a.Succession; s != nil {
		fmt.Fprintf(&b, "  END THIS UNION, and found a successor as of %s. ALL WRITES AFTER THESE BASES ARE LOST:\n", s.Time)
		for shard, base := range s.Bases {
			fmt.Fprintf(&b, "    shard %d: %s\n", shard, base)
		}
	}
	for _, ch := range a.Changes {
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
			fmt.Fprintf(&b, "  Add server %s of firm %s at %s, with the key %s.\n", ch.Name, ch.Firm, ch.Address+inSite(ch.Site), ch.Key)
		case charter.AddCouncillor:
			fmt.Fprintf(&b, "  Add councillor %s of firm %s at %s, with the key %s.\n", ch.Name, ch.Firm, ch.Address+inSite(ch.Site), ch.Key)
		case charter.AddClient:
			fmt.Fprintf(&b, "  Add client %s of firm %s, with the key %s.\n", ch.Name, ch.Firm, ch.Key)
		case charter.DrainServer:
			fmt.Fprintf(&b, "  Drain server %s: it serves until its seats have moved.\n", withKey)
		case charter.EvictServer:
			fmt.Fprintf(&b, "  Evict server %s: its seats move without its help.\n", withKey)
			if c.HasLeases() && slices.ContainsFunc(a.Changes, func(other charter.Change) bool { return other.Base != "" }) {
				b.WriteString("    Beside a `recover` with a base it is ONLY DRAINED. Evict it again once every shard serves.\n")
			}
		case charter.RevokeClient:
			fmt.Fprintf(&b, "  Revoke client %s.\n", withKey)
		case charter.RotateKey:
			if ch.Site != "" {
				who += " the site " + ch.Site + " and"
			}
			if ch.Address != "" {
				who += " the address " + ch.Address + " and"
			}
			fmt.Fprintf(&b, "  Give %s the new key %s.\n", who, ch.Key)
		case charter.SetSite:
			fmt.Fprintf(&b, "  Put %s%s.\n", who, cmp.Or(inSite(ch.Site), " in no site"))
		case charter.AddFirm:
			fmt.Fprintf(&b, "  Add firm %s, with the key %s. It signs amendments from the next one on.\n", ch.Name, ch.Key)
		case charter.RemoveFirm:
			fmt.Fprintf(&b, "  Remove firm %s: its servers are drained, its clients and councillor revoked, and it signs no later amendment.\n", ch.Name)
		case charter.RotateFirmKey:
			fmt.Fprintf(&b, "  Give firm %s the new key %s.\n", ch.Name, ch.Key)
		case charter.SetTerm:
			fmt.Fprintf(&b, "  Set %s to %s.\n", ch.Name, ch.Term)
			if ch.Name == "start" {
				b.WriteString("  If the union's time is earlier it jumps there, and never goes back.\n")
			}
			if ch.Name == "history" {
				fmt.Fprintf(&b, "  It was %v. A shorter time deletes older versions for good.\n", charter.Duration(c.Limits().History))
			}
		case charter.SetAccess:
			fmt.Fprintf(&b, "  Replace all access rules:\n%s", describeRules("    ", ch.Rules))
		case charter.Recover:
			b.WriteString(describeRecovery(ch))
		}
	}
	return b.String()
}

func describeRecovery(ch charter.Change) string {
	text := fmt.Sprintf("  End epoch %d of shard %d without two of its members, as proposed at %s.\n", ch.Epoch, ch.Shard, ch.Term)
	if ch.Name != "" {
		return text + fmt.Sprintf("    It goes on from the copy at %s. If that was evicted, it is draining again. WRITES THAT THIS COPY LACKS ARE LOST.\n", ch.Name)
	}
	if len(ch.Without) > 0 {
		text += fmt.Sprintf("    It does not wait for %s, WHATEVER THOSE HAVE.\n", strings.Join(ch.Without, ", "))
	}
	return text + fmt.Sprintf("    It goes on at %s, from the base %s. ALL LATER WRITES ARE LOST.\n", strings.Join(ch.Seats, ", "), ch.Base)
}

// seatsApart counts the servers that a seats in one of c's shards, and b does not.
func seatsApart(c *charter.Charter, a, b func(charter.Shard) [charter.Seats]charter.ID) (n int) {
	for shard := range charter.Shard(c.Shards()) {
		others := b(shard)
		for _, id := range a(shard) {
			if !slices.Contains(others[:], id) {
				n++
			}
		}
	}
	return n
}

func describePending(s readiness, a *charter.Amendment) string {
	text := fmt.Sprintf("Proposed, as amendment %d:\n%s%d of the %d seats would move.\n",
		a.Number, describeChanges(s.now, a), seatsApart(s.now, s.now.Home, s.proposed.Home), charter.Seats*s.now.Shards())
	if !slices.Equal(siteLosses(s.now), siteLosses(s.proposed)) {
		text += "The sites would then be:\n" + describeSites(s.proposed)
	}
	return text
}

func describePresent(c *charter.Charter) string {
	var firms []string
	for f := range charter.Firm(c.Firms()) {
		if c.FirmKey(f) != nil {
			firms = append(firms, c.FirmName(f))
		}
	}
	l, quota := c.Limits(), ""
	if l.Quota != 0 {
		quota = fmt.Sprint(", quota-mib ", l.Quota>>20)
	}
	return fmt.Sprintf("The firms now: %s, of which %d must sign an amendment.\nThe terms now: rules %d, retention %v, patience %v, absence %v, history %v, history-window %v, lease %v%s.\n",
		strings.Join(firms, ", "), c.Quorum(), c.Rules(), l.Retention, l.Patience, l.Absence, charter.Duration(l.History), charter.Duration(l.HistoryWindow), l.Lease, quota)
}

func describeServers(c *charter.Charter) string {
	due := map[charter.ID]int{}
	for s := range charter.Shard(c.Shards()) {
		for _, id := range c.Home(s) {
			due[id]++
		}
	}
	rows := []string{"SERVER\tFIRM\tSTANDING\tHOME SEATS\tADDRESS\tPUBLIC KEY\tSITE"}
	for _, id := range c.Servers() {
		m := c.Member(id)
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%d\t%s\t%s\t%s", m.Name, c.FirmName(m.Firm), m.Standing, due[id], m.Address, m.Key, m.Site))
	}
	return "The servers now:\n" + cli.Table(rows)
}

func describeCouncil(c *charter.Charter) string {
	rows := []string{"COUNCILLOR\tFIRM\tADDRESS\tPUBLIC KEY\tSITE"}
	for _, id := range c.Councillors() {
		m := c.Member(id)
		rows = append(rows, cli.PlainRow(m.Name, c.FirmName(m.Firm), m.Address, m.Key.String(), m.Site))
	}
	return "The council now:\n" + cli.Table(rows)
}
