package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/program"
	"quayside.example/ledgerwatch/internal/transport"
)

// Status is the union as one client sees it. The epochs are certified. The rest is what the members say of themselves.
type Status struct {
	Servers     []ServerStatus
	Councillors []CouncillorStatus
	Shards      []ShardStatus // by number
	// Voting counts the councillors that can decide. With fewer than Quorum, no member of a shard can be replaced.
	Voting, Quorum int
	AuditLag       time.Duration // the worst of the servers'
	// KnowsTime says that enough councillors tell this client the union's time. Writes and fresh revisions need that.
	KnowsTime bool
	// RevisionsAhead is how far that time is ahead of most servers' clocks.
	RevisionsAhead time.Duration
}

// Stopped returns the shards that do not serve.
func (s *Status) Stopped() []ShardStatus {
	return slices.DeleteFunc(slices.Clone(s.Shards), func(h ShardStatus) bool { return h.Serving })
}

// ServerStatus describes one server.
type ServerStatus struct {
	ID         charter.ID
	Name, Firm string
	Reachable  bool
	State      docket.State // by the evidence that this client holds
	// Build is what it said of its program when it last connected, or zero. Refused says why this client cannot work with that.
	Build   program.Build
	Refused error
	Seats   int // the shards of which it is a member
	Leads   int // those that it leads, and that serve
	Filling int // those for which it is fetching records, ledger or old versions
	// Starting says that it waits for the councillors to say whether its disk is old.
	Starting bool
	Charter  int // the newest version that it has
	// Archive is nil if it keeps none.
	Archive *frame.ArchiveStatus
	// Salvaged names its salvage files that its firm has not signed off.
	Salvaged []string
	// NoTime is set if it lacks the union's time, and so takes no writes.
	NoTime *frame.NoTime
	// ShardAhead is how long one of its shards must wait for that time to reach its own.
	ShardAhead time.Duration
	// LeaseLeft is how long it may still serve, if too few councillors renew its lease. It is otherwise nil.
	LeaseLeft *time.Duration
	// Skew is the least by which its clock is ahead of this client's, or behind if negative. No delay can add to it.
	Skew time.Duration

	AuditLag, CPU      time.Duration
	Sent               transport.Tally
	LogBytes           uint64
	Served             uint64        // the operations that it has answered since it started
	DiskFree, DiskSize uint64        // in bytes; zero if unknown
	PeakMemory         uint64        // the most bytes that it has had resident; zero if unknown
	Age                time.Duration // of these figures

	clock     time.Time // as it answered
	lacksRoom bool
}

// CouncillorStatus describes one councillor.
type CouncillorStatus struct {
	ID         charter.ID
	Name, Firm string
	Reachable  bool
	Build      program.Build // as for a server
	Refused    error
	// Voting says that it has caught up, and is in touch with enough others to decide. If this
	// client cannot reach it, that is the word of servers of two firms.
	Voting bool
	// NoTime says that it would be Voting, but has for some seconds answered without the union's time, which every write needs.
	NoTime bool
	Height uint64 // of its log
}

// ShardStatus describes one shard.
type ShardStatus struct {
	Shard   charter.Shard
	Epoch   uint64 // 0 if it has never served
	Era     int
	Members [charter.Seats]charter.ID // the leader first
	AtHome  bool                      // those are the servers and the leader that the charter gives it
	// StandIns are the members that lack its records. Filling are the members and home servers that are fetching what they lack.
	StandIns, Filling []charter.ID
	// Frozen are the servers, seated or not, that keep a copy with final writes which the shard may lack. Each salvages that once others hold the shard.
	Frozen  []charter.ID
	Serving bool
	// If it does not serve, Cause says why, and Reason says so in words, with the remedy.
	Cause  Cause
	Reason string
	Disks  []Disk // what is left of it then, the best first

	unknown []charter.ID // see [ranking.Survey]
}

// Discardable returns the servers whose frozen copies the shard is known to do without. Unless it serves or a full member has survived, one may have its last records.
func (h *ShardStatus) Discardable() []charter.ID {
	if !h.Serving && !h.hasFullSurvivor() {
		return nil
	}
	return h.Frozen
}

// Status returns the union as it was last heard. Only members that have answered since that time count as reachable.
func (s *Session) Status(since time.Duration) Status {
	c, now := s.charter(), s.host.Now()
	reachable := func(p *peer) bool { return p.isReachable(now) && p.answeredAt >= since }
	view := survey{charter: c, reports: map[charter.ID]*report{}, frozen: map[charter.Shard][]charter.ID{}}
	for _, id := range c.Servers() {
		if p := s.peer(id); reachable(p) && c.Member(id).Standing != charter.Evicted {
			view.add(id, newReport(p.status))
		}
	}
	status := Status{KnowsTime: s.knowsTime(), Quorum: c.Quorum(), Shards: make([]ShardStatus, len(s.shards))}
	for _, id := range c.Councillors() {
		p, m := s.peer(id), c.Member(id)
		one := CouncillorStatus{ID: id, Name: m.Name, Firm: c.FirmName(m.Firm), Reachable: reachable(p), Voting: p.voting, Height: p.height}
		if !one.Reachable {
			one.Voting = view.hearsVote(id)
		}
		if !one.Voting {
			view.notVoting = append(view.notVoting, id)
		}
		if !one.Voting && !one.Reachable {
			view.silentCouncillors = append(view.silentCouncillors, id)
		}
		if one.Voting && one.Reachable && p.timelessSince != 0 && now-p.timelessSince >= timelessFor {
			one.Voting, one.NoTime = false, true
		}
		if one.Voting {
			status.Voting++
		}
		status.Councillors = append(status.Councillors, one)
	}
	for i := range s.shards {
		status.Shards[i] = view.describe(&s.shards[i], s.membersOf(&s.shards[i]))
		if h := &status.Shards[i]; view.mayNeedRescue(h) {
			view.rankDisks(s.checker, h)
			view.spareLastRecords(h)
		}
	}
	for _, id := range c.Servers() {
		one := describeServer(c, s.peer(id), now)
		one.Reachable, one.State = view.reports[id] != nil, s.docket.State(id)
		if one.Reachable && one.Age < lagFor {
			status.AuditLag = max(status.AuditLag, one.AuditLag)
		}
		status.Servers = append(status.Servers, one)
	}
	status.countSeats()
	if usual := status.clock(); !usual.IsZero() && status.KnowsTime {
		status.RevisionsAhead = s.earliest().Wall().Sub(usual)
	}
	status.explainRestores(c)
	return status
}

func (s *Session) skewOf(f *frame.Status) time.Duration {
	clock := f.Clock.Wall()
	return max(0, clock.Sub(s.host.Wall())) + min(0, clock.Sub(f.Asked.Wall()))
}

func describeServer(c *charter.Charter, p *peer, now time.Duration) ServerStatus {
	m := c.Member(p.id)
	v := ServerStatus{ID: p.id, Skew: p.skew, Name: m.Name, Firm: c.FirmName(m.Firm)}
	if f := p.status; f != nil {
		v.Starting, v.Charter, v.AuditLag, v.CPU, v.Sent, v.LogBytes = f.Starting, f.Charter, f.AuditLag, f.CPU, f.Sent, f.LogBytes
		v.Archive, v.Salvaged = f.Archive, f.Salvaged[:min(len(f.Salvaged), frame.MaxSalvaged)]
		v.clock, v.LeaseLeft, v.lacksRoom, v.NoTime, v.ShardAhead = f.Clock.Wall(), f.LeaseLeft, f.LacksRoom, f.NoTime, f.ShardAhead
		v.Served, v.DiskFree, v.DiskSize, v.PeakMemory, v.Age = f.Served, f.DiskFree, f.DiskSize, f.PeakMemory, now-p.answeredAt
	}
	return v
}

// countSeats adds up each server's parts in the shards.
func (s *Status) countSeats() {
	byID := map[charter.ID]*ServerStatus{}
	for i := range s.Servers {
		byID[s.Servers[i].ID] = &s.Servers[i]
	}
	for _, h := range s.Shards {
		for _, id := range h.Members {
			byID[id].Seats++
		}
		for _, id := range h.Filling {
			byID[id].Filling++
		}
		if h.Serving {
			byID[h.Members[0]].Leads++
		}
	}
}

// A report is a server's status, indexed by shard.
type report struct {
	*frame.Status
	serving map[charter.Shard]bool
	seats   map[charter.Shard]frame.SeatStatus
}

func newReport(f *frame.Status) *report {
	r := &report{Status: f, serving: map[charter.Shard]bool{}, seats: map[charter.Shard]frame.SeatStatus{}}
	for _, shard := range f.Serving {
		r.serving[shard] = true
	}
	for _, seat := range f.Seats {
		r.seats[seat.Shard] = seat
	}
	return r
}

// seat returns a member's part in a shard. It leaves out of its status those in which all is well.
func (r *report) seat(shard charter.Shard) frame.SeatStatus {
	if seat, listed := r.seats[shard]; listed {
		return seat
	}
	return frame.SeatStatus{Shard: shard, State: seatOpen, Full: true}
}
