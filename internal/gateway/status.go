package gateway

import (
	"cmp"
	"context"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/program"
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
	Shards  int          `json:"shards"`
	// Serving is how many shards the reachable servers say that they lead, less any that have gone back or are undecided.
	Serving int `json:"serving"`
	// Ailing counts shards by condition, and Troubles says which, and whose doing it is.
	Ailing   map[Condition]int `json:"ailing"`
	Troubles []Trouble         `json:"troubles"`
	// Leaderless says why shards have no leader, and what to do.
	Leaderless []Stall `json:"leaderless"`
	// Undecided is as in [client.Status].
	Undecided []charter.Shard `json:"undecided,omitempty"`
	// Amendment is what to give `ledgerwatch charter amend FILE` if any shard is [Lost], or is [Missed] or [Empty] while a former holder has a copy, or waits for a choice between two logs, and otherwise empty.
	Amendment string         `json:"needed_amendment"`
	Servers   []ServerStatus `json:"servers"`
	AuditLag  float64        `json:"audit_lag_s"` // the worst
	// Receipts is how many of the gateway's receipts still await a witness.
	Receipts int `json:"unconfirmed_receipts"`
	// These are as in [client.Status].
	GivenUp        int     `json:"receipts_given_up"`
	GivenUpEarlier int     `json:"earlier_receipts_given_up"`
	Sent           Traffic `json:"sent_bytes"` // by the gateway
}

// ServerStatus is one server in a [Status].
type ServerStatus struct {
	Name       string       `json:"name"`
	Firm       string       `json:"firm"`
	State      string       `json:"state"`    // trusted, suspected or exposed
	Standing   string       `json:"standing"` // active, draining or evicted
	Reachable  bool         `json:"reachable"`
	Build      client.Build `json:"build,omitzero"`
	Refused    string       `json:"refused,omitempty"` // why the gateway cannot work with that build
	Seats      int          `json:"seats"`
	Leads      int          `json:"leads"`
	Waiting    int          `json:"waiting"`    // shards that lack a join grant
	Recovering int          `json:"recovering"` // shards on which it has not caught up since it started
	AuditLag   float64      `json:"audit_lag_s"`
	Served     uint64       `json:"served"` // operations, since it started
	Rate       float64      `json:"ops_s"`
	CPU        float64      `json:"cpu_s"`
	LogBytes   uint64       `json:"log_bytes"`
	DiskFree   uint64       `json:"disk_free_bytes"`
	DiskSize   uint64       `json:"disk_size_bytes"`
	Sent       Traffic      `json:"sent_bytes"`
}

// Traffic is bytes by class.
type Traffic struct {
	Data       uint64 `json:"data"`
	Commitment uint64 `json:"commitment"`
	Audit      uint64 `json:"audit"`
	Ping       uint64 `json:"ping"`
}

func (g *Gateway) status(ctx context.Context) Status {
	polled := g.client.Refresh(ctx)
	c, seen := g.charter(), *g.seen.Load()
	status := Status{
		Name: c.Name(), Union: c.Union().String(), Version: c.Version(), Rules: c.Rules(), Build: program.This(),
		Firm: c.FirmName(g.self.Firm), Client: g.self.Name, Shards: c.Shards(),
		Servers: []ServerStatus{}, AuditLag: polled.AuditLag.Seconds(), Receipts: polled.Receipts, Sent: Traffic(g.client.Sent()),
		GivenUp: polled.GivenUp, GivenUpEarlier: polled.GivenUpEarlier, Undecided: polled.Undecided,
	}
	for _, s := range polled.Servers {
		if c.Retired(s.ID) && s.State != "exposed" {
			continue
		}
		var refused string
		if s.Refused != nil {
			refused = s.Refused.Error()
		}
		status.Servers = append(status.Servers, ServerStatus{
			Build: s.Build, Refused: refused,
			Name: Label(c, s.ID), Firm: s.Firm, State: s.State, Standing: c.Member(s.ID).Standing.String(), Reachable: s.Reachable,
			Seats: len(c.ShardsOf(s.ID)), Leads: s.Leads, Waiting: s.Waiting, Recovering: s.Recovering, AuditLag: s.AuditLag.Seconds(),
			Served: s.Served, Rate: seen[s.ID].rates.served, CPU: s.CPU.Seconds(),
			LogBytes: s.LogBytes, DiskFree: s.DiskFree, DiskSize: s.DiskSize, Sent: Traffic(s.Sent),
		})
	}
	status.Serving = serving(c, polled)
	status.Ailing, status.Troubles = diagnose(c, polled.Servers, polled.Rollbacks...)
	status.Leaderless = explainStalls(stalledShards(c, polled.Servers), ShardsIn(status.Troubles, Down))
	status.Amendment = cmp.Or(waiverForMissedMove(c, polled.Servers), waiverForOldBranch(c, polled.Servers), waiverForKeptCopies(c, polled.Servers, ShardsIn(status.Troubles, Lost)), neededAmendment(status.Troubles), waiverForStranded(status.Leaderless))
	return status
}

// Label tells a server whose key was rotated from the successor that has its name.
func Label(c *charter.Charter, id charter.ID) string {
	name := c.Member(id).Name
	if c.Named(name).ID != id {
		return fmt.Sprint(name, "#", id)
	}
	return name
}

// serving is capped because two servers may each claim a shard, when one was
// polled before a handover and the other after it. No server counts for more than its seats,
// one that is exposed or evicted for none, and a shard that this gateway refuses does not serve it.
func serving(c *charter.Charter, status client.Status) int {
	n := 0
	for _, s := range status.Servers {
		if !isMissing(c, &s) {
			n += min(max(s.Leads, 0), len(c.ShardsOf(s.ID)))
		}
	}
	return max(0, min(n, c.Shards())-len(status.Rollbacks)-len(status.Undecided))
}
