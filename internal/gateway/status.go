package gateway

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/program"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// Status is the body of /v1/status: the union as one firm sees it. A server's
// state is this gateway's own judgement; its other figures are its own word.
type Status struct {
	Name    string       `json:"name"`            // the union's
	Union   string       `json:"union"`           // the hash of its charter
	Version int          `json:"charter_version"` // the number of amendments
	Rules   int          `json:"rules"`           // the version that the union goes by
	Build   client.Build `json:"build"`           // the gateway's
	Firm    string       `json:"firm"`            // the gateway's
	Client  string       `json:"client"`

	Shards  int `json:"shards"`
	Serving int `json:"serving"`
	// AtHome counts the shards that have the servers and the leader which the charter gives them.
	AtHome int `json:"at_home"`
	// Stopped has each shard that does not serve, the worst causes first.
	Stopped []Stoppage `json:"stopped"`
	// Amendment has the arguments of `ledgerwatch charter amend FILE` that recover the shards which have lost two disks, if any have.
	Amendment string `json:"needed_amendment"`
	// StandIns are the members that lack a shard's records. Filling are the servers that are fetching what they lack.
	StandIns []Duty `json:"stand_ins"`
	Filling  []Duty `json:"filling"`

	Council Council `json:"council"`
	// Warnings say what would make the next failure costly, and what to do.
	Warnings []string `json:"warnings"`

	Servers  []ServerStatus `json:"servers"`
	AuditLag float64        `json:"audit_lag_s"` // the worst
	Sent     Traffic        `json:"sent_bytes"`  // by the gateway
}

// ServerStatus is one server in a [Status].
type ServerStatus struct {
	Name      string       `json:"name"`
	Firm      string       `json:"firm"`
	State     string       `json:"state"`    // trusted, suspected or exposed
	Standing  string       `json:"standing"` // active, draining or evicted
	Reachable bool         `json:"reachable"`
	Build     client.Build `json:"build,omitzero"`
	Refused   string       `json:"refused,omitempty"` // why the gateway cannot work with that build
	Seats     int          `json:"seats"`
	Leads     int          `json:"leads"`
	Filling   int          `json:"filling"`  // shards for which it is fetching records, ledger or old versions
	Starting  bool         `json:"starting"` // it waits for the councillors to say whether its disk is old
	AuditLag  float64      `json:"audit_lag_s"`
	Salvaged  []string     `json:"salvage_files,omitempty"` // those that its firm has not signed off
	Served    uint64       `json:"served"`                  // operations, since it started
	Rate      float64      `json:"ops_s"`
	CPU       float64      `json:"cpu_s"`
	LogBytes  uint64       `json:"log_bytes"`
	DiskFree  uint64       `json:"disk_free_bytes"`
	DiskSize  uint64       `json:"disk_size_bytes"`
	Sent      Traffic      `json:"sent_bytes"`
	// NoTime is for how long it has lacked the union's time, and so has taken no writes.
	NoTime float64 `json:"no_time_s"`
	// Archive is nil if it keeps none.
	Archive *ArchiveStatus `json:"archive"`
}

// Council is the council in a [Status]. With fewer than Quorum voting, no member of a shard can be replaced.
type Council struct {
	Voting      int                `json:"voting"`
	Quorum      int                `json:"quorum"`
	Councillors []CouncillorStatus `json:"councillors"`
}

// CouncillorStatus is one councillor in a [Council].
type CouncillorStatus struct {
	Name      string       `json:"name"`
	Firm      string       `json:"firm"`
	Reachable bool         `json:"reachable"`
	Voting    bool         `json:"voting"`
	NoTime    bool         `json:"no_time,omitempty"`
	Height    uint64       `json:"height"`
	Build     client.Build `json:"build,omitzero"`
	Refused   string       `json:"refused,omitempty"`
}

// Traffic is bytes by class.
type Traffic struct {
	Data       uint64 `json:"data"`
	Commitment uint64 `json:"commitment"`
	Audit      uint64 `json:"audit"`
	Ping       uint64 `json:"ping"`
	Council    uint64 `json:"council"`
}

func (l *lookout) status(ctx context.Context) Status {
	polled := l.client.Refresh(ctx)
	c, seen := l.client.Charter(), l.seen.Load()
	status := Status{
		Name: c.Name(), Union: c.Union().String(), Version: c.Version(), Rules: c.Rules(), Build: program.This(),
		Firm: c.FirmName(l.self.Firm), Client: l.self.Name,
		Shards: c.Shards(), Serving: serving(polled), AtHome: countShards(polled, func(h *client.ShardStatus) bool { return h.AtHome }),
		Stopped: stoppages(polled), Amendment: polled.NeededAmendment(c),
		StandIns: duties(c, polled, func(h *client.ShardStatus) []charter.ID { return h.StandIns }),
		Filling:  duties(c, polled, func(h *client.ShardStatus) []charter.ID { return h.Filling }),
		Council:  describeCouncil(polled),
		Servers:  []ServerStatus{}, AuditLag: polled.AuditLag.Seconds(), Sent: Traffic(l.client.Sent()),
	}
	status.Warnings = append(status.Council.warnings(), handoverWarnings(c, polled)...)
	status.Warnings = append(status.Warnings, diskWarnings(polled.Servers)...)
	status.Warnings = append(status.Warnings, clockWarnings(polled.Servers)...)
	status.Warnings = append(status.Warnings, timeWarnings(c, polled.Servers)...)
	if !polled.KnowsTime {
		status.Warnings = append(status.Warnings, "Too few councillors tell this gateway the union's time, so its writes and listings wait. Start those that are down, and see that it reaches them.")
	}
	if ahead := polled.RevisionsAhead.Round(time.Minute); ahead > time.Minute {
		status.Warnings = append(status.Warnings, fmt.Sprintf("Revisions are %v ahead of the servers' clocks, and cannot go back. Disks keep ledgers and garbage that much longer: see that they have room.", ahead))
	}
	status.Warnings = append(status.Warnings, leaseWarnings(c, polled.Servers)...)
	status.Warnings = append(status.Warnings, rulesWarnings(c)...)
	for _, fault := range []string{l.policy.Fault(), l.accessLog.Fault(), l.receipts.fault()} {
		if fault != "" {
			status.Warnings = append(status.Warnings, "At this gateway: "+fault+".")
		}
	}
	for _, d := range duties(c, polled, (*client.ShardStatus).Discardable) {
		status.Warnings = append(status.Warnings, fmt.Sprintf("%s takes no part in some shards, since its copies may have final writes that they lack. "+
			"It will salvage them. Only if its log says that they have diverged, back it up, stop it, run `ledgerwatch discard --data DIR %s`, and start it.", d.Server, ListShards(d.Shards)))
	}
	status.Warnings = append(status.Warnings, archiveWarnings(polled.Servers)...)
	status.Warnings = append(status.Warnings, salvageWarnings(polled.Servers)...)
	for _, s := range polled.Servers {
		standing, state := c.Member(s.ID).Standing, string(s.State)
		if hasRetired := standing != charter.Active && s.Seats == 0; hasRetired && state != Exposed {
			continue
		}
		var noTime time.Duration
		if s.NoTime != nil {
			noTime = s.NoTime.For
		}
		status.Servers = append(status.Servers, ServerStatus{
			Name: c.Called(s.ID), Firm: s.Firm, State: state, Standing: standing.String(), Reachable: s.Reachable,
			Build: s.Build, Refused: textOf(s.Refused), Salvaged: s.Salvaged, Archive: describeArchive(s.Archive), NoTime: noTime.Seconds(),
			Seats: s.Seats, Leads: s.Leads, Filling: s.Filling, Starting: s.Starting, AuditLag: s.AuditLag.Seconds(),
			Served: s.Served, Rate: seen.servers[s.ID].rates.served, CPU: s.CPU.Seconds(),
			LogBytes: s.LogBytes, DiskFree: s.DiskFree, DiskSize: s.DiskSize, Sent: Traffic(s.Sent),
		})
	}
	return status
}

func diskWarnings(servers []client.ServerStatus) []string {
	var full []string
	for _, s := range servers {
		if s.Reachable && s.DiskFree < disk.EnoughFree(s.DiskSize) {
			full = append(full, fmt.Sprintf("%s has %d MiB free", s.Name, s.DiskFree>>20))
		}
	}
	if full == nil {
		return nil
	}
	return []string{"Some disks are nearly full: " + strings.Join(full, ", ") + ". Those servers can replace no member that fails. Free some space."}
}

func timeWarnings(c *charter.Charter, servers []client.ServerStatus) (warnings []string) {
	var waiting, unheard, ahead []string
	for _, s := range servers {
		if s.Reachable && s.NoTime != nil {
			waiting = append(waiting, fmt.Sprintf("%s for %v", s.Name, s.NoTime.For.Round(time.Second)))
			for _, id := range s.NoTime.Unheard {
				if c.Is(id, charter.Councillor) && !slices.Contains(unheard, c.Called(id)) {
					unheard = append(unheard, c.Called(id))
				}
			}
		}
		if s.Reachable && s.ShardAhead > 0 {
			ahead = append(ahead, fmt.Sprintf("on %s for %v", s.Name, s.ShardAhead.Round(time.Second)))
		}
	}
	if waiting != nil {
		why := "The councillors that they hear disagree."
		if unheard != nil {
			why = "They get no time, or get it late, from " + strings.Join(unheard, ", ") + ". Start or reconnect those councillors."
		}
		warnings = append(warnings, "Writes wait, since servers have lacked the union's time: "+strings.Join(waiting, ", ")+". "+why)
	}
	if ahead != nil {
		warnings = append(warnings, "Earlier rules have left shards ahead of the union's time. Their writes and snapshots wait for it to catch up: "+strings.Join(ahead, ", ")+".")
	}
	return warnings
}

// mostSkew is how far apart clocks may be without a warning.
const mostSkew = 200 * time.Millisecond

func clockWarnings(servers []client.ServerStatus) []string {
	var apart []string
	for _, s := range servers {
		if s.Reachable && s.Skew.Abs() > mostSkew {
			apart = append(apart, fmt.Sprintf("%s by %+.1f s", s.Name, s.Skew.Seconds()))
		}
	}
	if apart == nil {
		return nil
	}
	return []string{"Some clocks differ from this gateway's: " + strings.Join(apart, ", ") + ". Set whichever are wrong."}
}

func handoverWarnings(c *charter.Charter, polled client.Status) []string {
	var retired []string
	for _, id := range polled.AwaitedPredecessors(c) {
		retired = append(retired, c.Member(id).Name)
	}
	if retired == nil {
		return nil
	}
	return []string{"No councillor that answers has the old council's last decisions. Start one of the retired " + strings.Join(retired, ", ") +
		" on its old directory and address, until the council votes. If its new key has that address, stop that one meanwhile."}
}

func leaseWarnings(c *charter.Charter, servers []client.ServerStatus) []string {
	var overdue []string
	left := c.Limits().Lease
	for _, s := range servers {
		if s.Reachable && s.LeaseLeft != nil {
			overdue, left = append(overdue, s.Name), min(left, max(*s.LeaseLeft, 0))
		}
	}
	if overdue == nil {
		return nil
	}
	return []string{fmt.Sprintf("The leases of %s are not being renewed, and the first has %v left. A server without one serves no shard. "+
		"See that %d councillors run, and that these servers reach them.", strings.Join(overdue, ", "), left.Truncate(time.Second), c.LeaseQuorum())}
}

// rulesWarnings says what the union lacks until it switches to later rules.
func rulesWarnings(c *charter.Charter) []string {
	if err := reference.Serves(c.Rules()); err != nil {
		return []string{fmt.Sprintf("Every call is refused, since %v.", err)}
	}
	if c.Rules() < reference.NewestRules {
		return []string{fmt.Sprintf("The union goes by rules %d, under which a restore can make the repeat of a payment pay twice. "+
			"Once every firm has upgraded its programs, amend `set-term rules %d`.", c.Rules(), reference.NewestRules)}
	}
	return nil
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func describeCouncil(polled client.Status) Council {
	council := Council{Voting: polled.Voting, Quorum: polled.Quorum, Councillors: []CouncillorStatus{}}
	for _, m := range polled.Councillors {
		council.Councillors = append(council.Councillors, CouncillorStatus{
			Name: m.Name, Firm: m.Firm, Reachable: m.Reachable, Voting: m.Voting, NoTime: m.NoTime, Height: m.Height, Build: m.Build, Refused: textOf(m.Refused),
		})
	}
	return council
}

func (c Council) warnings() []string {
	const stake = "no shard can replace a member that fails or restarts, and no amendment can pass"
	switch {
	case c.Voting < c.Quorum:
		return []string{fmt.Sprintf("The council has lost its quorum of %d, so %s. %s", c.Quorum, stake, c.remedy())}
	case c.Voting == c.Quorum:
		return []string{fmt.Sprintf("The council is one failure from losing its quorum of %d. Without it %s. %s", c.Quorum, stake, c.remedy())}
	}
	return []string{}
}

// remedy names the councillors that do not answer first, since without them the others cannot vote either.
func (c Council) remedy() string {
	var silent, idle []string
	for _, m := range c.Councillors {
		if !m.Voting && !m.Reachable {
			silent = append(silent, m.Name)
		} else if !m.Voting {
			idle = append(idle, m.Name)
		}
	}
	switch {
	case silent != nil:
		return "Start or reconnect " + strings.Join(silent, ", ") + "."
	case idle != nil:
		return "See that " + strings.Join(idle, ", ") + " can reach the other councillors and write to disk, and read the log."
	}
	return "It takes four firms to have a councillor to spare."
}

func salvageWarnings(servers []client.ServerStatus) (warnings []string) {
	for _, s := range servers {
		if len(s.Salvaged) > 0 {
			warnings = append(warnings, fmt.Sprintf("%s has salvaged writes that a recovery may have given up, in DATA/salvage: %.100q. "+
				"Its firm should run `ledgerwatch salvage show`, `apply` and `sign-off`.", s.Name, s.Salvaged))
		}
	}
	return warnings
}
