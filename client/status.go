package client

import (
	"context"
	"time"

	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/witness"
)

// Traffic counts bytes sent, as Data, Commitment, Audit and Ping.
type Traffic = transport.Tally

// Status is the union as one client sees it.
type Status struct {
	Servers []ServerStatus
	// AuditLag is the worst of the servers', and of this client's own receipts.
	AuditLag time.Duration
	Receipts int // that wait for a witness
}

// ServerStatus describes one server. Its State is this client's own finding; the
// figures are the server's word.
type ServerStatus struct {
	Name, Firm string
	State      string // "trusted", "suspected" or "exposed"
	Reachable  bool
	Leads      int // shards that it leads and can serve
	Waiting    int // shards on which it lacks a voucher
	// AuditLag is that of the streams which it witnesses.
	AuditLag, CPU time.Duration
	Sent          Traffic
	LogBytes      uint64
}

// statusFor is how long a server's last status is believed.
const statusFor = 3 * time.Second

// Status returns the union as last polled. See [Config.Watch].
func (c *Client) Status() (status Status) {
	c.call(func() { status = c.status(0) })
	return status
}

// Poll asks every server now, and returns when all have answered or ctx ends.
func (c *Client) Poll(ctx context.Context) (status Status) {
	var round uint64
	_ = c.await(ctx, func() { round = c.session.Poll() }, func() bool {
		for _, id := range c.charter.Servers() {
			if s, _ := c.session.StatusOf(id); s == nil || s.Round < round {
				return false
			}
		}
		return true
	})
	c.call(func() { status = c.status(round) })
	return status
}

func (c *Client) status(round uint64) (status Status) {
	status.Receipts, status.AuditLag = c.session.Unconfirmed()
	for _, id := range c.charter.Servers() {
		m, state := c.charter.Member(id), c.session.Docket().State(id)
		server := ServerStatus{Name: m.Name, Firm: c.charter.FirmName(m.Firm), State: state.String()}
		s, age := c.session.StatusOf(id)
		if s != nil {
			server.CPU, server.Sent, server.LogBytes = s.CPU, s.Sent, s.LogBytes
			server.Reachable = s.Round >= round && (round > 0 || age < statusFor)
		}
		if server.Reachable && state != witness.Exposed {
			server.Leads, server.Waiting, server.AuditLag = int(s.Leads), int(s.Waiting), s.AuditLag
			status.AuditLag = max(status.AuditLag, s.AuditLag)
		}
		status.Servers = append(status.Servers, server)
	}
	return status
}

// Sent returns the bytes that this client has sent.
func (c *Client) Sent() Traffic { return c.loop.Sent() }
