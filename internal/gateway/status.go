package gateway

import (
	"context"

	"quayside.example/ledgerwatch/client"
)

// Status is the body of /v1/status: the union as one firm sees it. A server's
// state is this gateway's own judgement; its other figures are its own word.
type Status struct {
	Name   string `json:"name"`  // the union's
	Union  string `json:"union"` // the hash of its charter
	Firm   string `json:"firm"`  // the gateway's
	Client string `json:"client"`
	Shards int    `json:"shards"`
	// Serving is how many shards the reachable servers say that they lead.
	Serving  int            `json:"serving"`
	Servers  []ServerStatus `json:"servers"`
	AuditLag float64        `json:"audit_lag_s"` // the worst
	// Receipts is how many of the gateway's receipts still await a witness.
	Receipts int     `json:"unconfirmed_receipts"`
	Sent     Traffic `json:"sent_bytes"` // by the gateway
}

// ServerStatus is one server in a [Status].
type ServerStatus struct {
	Name      string  `json:"name"`
	Firm      string  `json:"firm"`
	State     string  `json:"state"` // trusted, suspected or exposed
	Reachable bool    `json:"reachable"`
	Leads     int     `json:"leads"`
	Waiting   int     `json:"waiting"` // shards that lack a voucher
	AuditLag  float64 `json:"audit_lag_s"`
	CPU       float64 `json:"cpu_s"`
	LogBytes  uint64  `json:"log_bytes"`
	Sent      Traffic `json:"sent_bytes"`
}

// Traffic is bytes by class.
type Traffic struct {
	Data       uint64 `json:"data"`
	Commitment uint64 `json:"commitment"`
	Audit      uint64 `json:"audit"`
	Ping       uint64 `json:"ping"`
}

// Evidence is one item in the body of /v1/evidence.
type Evidence struct {
	ID     string `json:"id"`
	Kind   string `json:"kind"` // fork, deviation, challenge or loss
	Server string `json:"server"`
}

func (g *Gateway) status(ctx context.Context) Status {
	c, polled := g.cfg.Charter, g.client.Refresh(ctx)
	status := Status{
		Name: c.Name(), Union: c.Union().String(), Firm: c.FirmName(g.self.Firm), Client: g.self.Name, Shards: c.Shards(),
		Servers: []ServerStatus{}, AuditLag: polled.AuditLag.Seconds(), Receipts: polled.Receipts, Sent: Traffic(g.client.Sent()),
	}
	for _, s := range polled.Servers {
		status.Servers = append(status.Servers, ServerStatus{
			Name: s.Name, Firm: s.Firm, State: s.State, Reachable: s.Reachable, Leads: s.Leads, Waiting: s.Waiting,
			AuditLag: s.AuditLag.Seconds(), CPU: s.CPU.Seconds(), LogBytes: s.LogBytes, Sent: Traffic(s.Sent),
		})
	}
	status.Serving = serving(polled, c.Shards())
	return status
}

// serving is capped because two servers may each claim a shard, when one was
// polled before a handover and the other after it.
func serving(status client.Status, shards int) int {
	n := 0
	for _, s := range status.Servers {
		if s.Reachable {
			n += s.Leads
		}
	}
	return min(n, shards)
}

func (g *Gateway) evidence() []Evidence { return listed(g.client.Evidence()) }

func listed(files []client.Evidence) []Evidence {
	list := []Evidence{} // none is [], not null
	for _, e := range files {
		list = append(list, Evidence{ID: e.ID, Kind: e.Kind, Server: e.Server})
	}
	return list
}
