package client

import (
	"context"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/program"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// Traffic counts bytes sent, as Data, Commitment, Audit and Ping.
type Traffic = transport.Tally

// A Build names a program's version, and the rules and protocols that it knows.
type Build = program.Build

// lagFor is how long a server's word on its lag counts. A client that does not watch
// may have asked only once, at a bad moment.
const lagFor = 10 * time.Second

// Status is the union as one client sees it.
type Status struct {
	Servers []ServerStatus
	// AuditLag is the worst of the servers', and of this client's own receipts.
	AuditLag time.Duration
	Receipts int // that wait for a witness
	// GivenUp counts this run's receipts that will never be confirmed, and GivenUpEarlier
	// those that it found in its directory, which an earlier run may have had confirmed.
	GivenUp, GivenUpEarlier int
	Rollbacks               []Rollback
	// Undecided are the shards whose calls wait, as no two holders can say whether they have kept what this client was told.
	Undecided []charter.Shard
}

// ServerStatus describes one server. Its State is this client's own finding; the
// figures are the server's word.
type ServerStatus struct {
	ID         charter.ID
	Name, Firm string
	State      string // "trusted", "suspected" or "exposed"
	Reachable  bool
	// Build is what it said of its program when it last connected, or zero. Refused says why this client cannot work with that.
	Build   Build
	Refused error
	Leads   int // shards that it leads and can serve
	Waiting int // shards on which it lacks a join grant
	// Recovering counts the shards on which it has not caught up, with a leader and with its
	// audits, since it started. If it lost its disk, no other disk of those shards may be lost yet.
	Recovering int
	// Whole are the shards on which it has caught up, and has a leader. Kept are those that it has left, and still has a copy of.
	Whole, Kept []charter.Shard
	// Sound are the shards in which it has a log that is not known to lack anything, with or without a leader.
	Sound []charter.Shard
	// Intact are the shards of which it is sure that it has every confirmed write.
	Intact []charter.Shard
	// Spares are the shards of which it keeps versions from before it was refilled or left. Gaps are those of which it holds the records, and is missing versions.
	Spares, Gaps []charter.Shard
	// Behind are the shards in which its log ends before the last move, so that the leaver's copy may be better.
	Behind   []charter.Shard
	Suspects []string // the servers that it suspects for an unanswered challenge
	Proofs   int      // counts those against which it holds a proof
	// AuditLag is that of the streams which it witnesses.
	AuditLag, CPU time.Duration
	Sent          Traffic
	LogBytes      uint64
	// Served counts the operations that it has answered since it started.
	Served             uint64
	DiskFree, DiskSize uint64 // in bytes; zero if unknown
	// PeakMemory is the most bytes that it has had resident since it started; zero if unknown.
	PeakMemory uint64
	// Waits says whose join grants it lacks, and Moves whom it has invited to take a
	// seat. Long lists are cut short.
	Waits, Moves []Wait
	// Arbiters says which arbiters it waits for: to approve a move, or to say that none was lost with a disk.
	Arbiters []Wait
	// Empty lists the seats in which it has no log, and is cut short likewise.
	Empty []EmptyLog
	// Stalls lists the seats in which it has no leader, and is cut short likewise.
	Stalls []Stall
	// Charter and Digest are the [charter.Charter.Hash] and [charter.Charter.Digest] of its charter.
	Charter wire.Hash
	Digest  uint64
	// Age is how long ago it gave these figures.
	Age time.Duration
}

// A Wait names a Shard, and the server that it waits For. If Lost is set then waiting
// will not help: the shard has lost so much data that it needs an amendment.
type Wait = frame.Wait

// An EmptyLog names a Shard of which a holder has no log. Founder says that `ledgerwatch init` lets it start that shard.
type EmptyLog = frame.EmptyLog

// A Stall names a Shard in which a holder has had no leader, For how long, and the Cause that it sees.
type Stall = frame.Stall

// Status returns the union as last polled. See [Config.Watch].
func (c *Client) Status() (status Status) {
	c.call(func() { status = c.status(0) })
	return status
}

// Refresh returns the union as it was at most three seconds ago, asking only the
// servers that were not asked lately. It waits a second at most.
func (c *Client) Refresh(ctx context.Context) Status {
	fresh := true
	if c.call(func() { c.session.Refresh(); fresh = c.session.Refreshed() }); !fresh {
		ctx, cancel := context.WithTimeout(ctx, time.Second+2*session.TickEvery)
		defer cancel()
		_ = c.await(ctx, func() {}, c.session.Refreshed) // whoever has not answered is unreachable
	}
	return c.Status()
}

// Poll asks every server now, and returns when all have answered or ctx ends.
func (c *Client) Poll(ctx context.Context) (status Status) {
	var round uint64
	_ = c.await(ctx, func() { round = c.session.Poll() }, func() bool {
		for _, id := range c.Charter().Servers() {
			if s, _, _ := c.session.StatusOf(id); s == nil || s.Round < round {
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
	status.GivenUp, status.GivenUpEarlier = c.session.Missed(), c.session.MissedEarlier()
	status.Rollbacks, status.Undecided = c.session.Rollbacks(), c.session.Undecided()
	for _, id := range c.Charter().Servers() {
		m, state := c.Charter().Member(id), c.session.Disputes().State(id)
		server := ServerStatus{ID: id, Name: m.Name, Firm: c.Charter().FirmName(m.Firm), State: state.String()}
		if build, known := c.loop.BuildOf(id); known {
			server.Build, server.Refused = build, program.This().Admits(build, c.Charter().Rules())
		}
		s, age, reachable := c.session.StatusOf(id)
		if s != nil {
			server.CPU, server.Sent, server.LogBytes, server.PeakMemory = s.CPU, s.Sent, s.LogBytes, s.PeakMemory
			server.Served, server.DiskFree, server.DiskSize, server.Age = s.Served, s.DiskFree, s.DiskSize, age
			server.Charter, server.Digest = s.Charter, s.Summary.Charter
			server.Reachable = s.Round >= round && (round > 0 || reachable)
		}
		if server.Reachable && state != dispute.Exposed {
			server.Leads, server.Waiting, server.Waits, server.AuditLag = int(s.Leads), int(s.Waiting), slices.Clone(s.Waits), s.AuditLag
			if server.Recovering = int(s.Recovering); age < lagFor {
				status.AuditLag = max(status.AuditLag, s.AuditLag)
			}
			server.Moves, server.Empty = slices.Clone(s.Moves), slices.Clone(s.Empty)
			server.Stalls, server.Arbiters = slices.Clone(s.Stalls), slices.Clone(s.Arbiters)
			server.Sound, server.Intact = slices.Clone(s.Sound), slices.Clone(s.Intact)
			server.Whole, server.Kept, server.Behind = slices.Clone(s.Whole), slices.Clone(s.Kept), slices.Clone(s.Behind)
			server.Spares, server.Gaps = slices.Clone(s.Spares), slices.Clone(s.Gaps)
			for _, line := range s.Summary.Known(c.Charter()) {
				if line.Exposed {
					server.Proofs++
				}
				if line.Suspected {
					server.Suspects = append(server.Suspects, c.Charter().Member(line.Server).Name)
				}
			}
		}
		status.Servers = append(status.Servers, server)
	}
	return status
}

// Sent returns the bytes that this client has sent.
func (c *Client) Sent() Traffic { return c.loop.Sent() }
