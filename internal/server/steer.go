package server

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/replica"
)

// The reference has no clock. This file is the server's: it looks at a replica
// every tick, and logs a prompt when something has taken too long. None of it
// bears on safety or on guilt, since any prompt is allowed at any time.

const (
	resendAfter   = 150 * time.Millisecond // a follower has made no progress
	reofferAfter  = 600 * time.Millisecond // and still none, so it may await a snapshot
	commitAfter   = time.Second            // a follower lacks only the commit index, which the next append would bring
	heartbeatGap  = 100 * time.Millisecond // between ticks while requests wait in vain
	campaignStep  = 200 * time.Millisecond // between the seats' first attempts
	maxWait       = 1500 * time.Millisecond
	steadyFor     = 2 * time.Second // before a returned server is handed leadership
	transferEvery = 4 * time.Second
	deposeAfter   = 3 * time.Second // time for a returned server to clear itself
	maxDeposeWait = 5 * time.Minute
	desperate     = 5 * time.Second // without a leader; then even a suspect will do
)

type steering struct {
	hailAt, hailWait time.Duration

	// While there is no leader.
	leaderlessSince, campaignAt, campaignWait time.Duration
	term                                      uint64

	deposeAt, deposeWait time.Duration

	// While this replica leads.
	owed                   uint64
	tickAt                 time.Duration
	transferAt, passLeadAt time.Duration
}

// lagging is a leader's watch on a follower that lacks something.
type lagging struct {
	match, commit  uint64
	resendAt, wait time.Duration
}

// backOff doubles a wait, within bounds, and returns it with some jitter.
func (s *shard) backOff(wait *time.Duration, least time.Duration) time.Duration {
	*wait = min(max(least, 2**wait), maxWait)
	return *wait + time.Duration(s.n.Host.Random()%uint64(*wait/2))
}

// steer is called every tick, and acts on the role that the replica has just now.
func (s *shard) steer(now time.Duration) {
	if !s.seated {
		return
	}
	v := s.replica.View()
	if s.caughtUp = s.caughtUp || v.CaughtUp; v.Lead != replica.NoSeat {
		s.leaderlessSince = 0
	}
	for i := range s.fellows {
		if f := &s.fellows[i]; !v.Peers[f.seat].Condemned && s.n.docket.State(f.peer.id) == dispute.Exposed {
			s.prompt(replica.Condemn, f.seat)
			s.planMove(now) // the shard is short from now on
		}
	}
	if v.Waiting || v.Last == 0 && v.BelowFloor {
		s.rehail(&v, now)
	}
	switch {
	case v.Waiting:
	case v.Lead == s.seat:
		s.lead(&v, now)
	case v.Lead != replica.NoSeat:
		s.follow(&v, s.fellow(v.Lead), now)
	default:
		s.campaign(&v, now)
	}
	s.fetchSnapshot(now)
}

// rehail asks again, less and less often, for the vouchers that the replica lacks.
func (s *shard) rehail(v *replica.View, now time.Duration) {
	if now < s.hailAt {
		return
	}
	s.hailAt = now + s.backOff(&s.hailWait, 2*resendAfter)
	for i := range s.fellows {
		// The other seat's word is needed to do without a condemned one, and a leader
		// must be told that a log is discarded.
		f, third := &s.fellows[i], v.Peers[s.fellows[1-i].seat]
		if p := v.Peers[f.seat]; (!p.Vouched || third.Condemned || !v.Waiting) && !p.Condemned && f.peer.upSince != 0 {
			s.prompt(replica.Rehail, f.seat)
		}
	}
}

// followed reports whether a follower of this leader can be counted on.
func (s *shard) followed(v *replica.View, i int) bool {
	return s.fellows[i].peer.usable() && v.Peers[s.fellows[i].seat].Commit > 0
}

// lead asks both followers if the one that it relies on is slow, resends what a follower
// lacks, completes a move, and hands leadership back to seat 0.
func (s *shard) lead(v *replica.View, now time.Duration) {
	if v.Quick != replica.NoSeat {
		if p := s.fellow(v.Quick).peer; v.Owed != 0 && v.Owed == s.owed || !p.usable() || p.leaving {
			s.prompt(replica.Canvass, 0)
		}
	}
	if v.Owed == 0 && !v.Transferring || v.Owed != s.owed {
		s.owed, s.tickAt = v.Owed, now+2*heartbeatGap
	}
	tick := now >= s.tickAt
	for i := range s.fellows {
		f := &s.fellows[i]
		l, p := &f.lagging, v.Peers[f.seat]
		if p.Match == v.Last && p.Commit == v.Commit || p.Match != l.match || p.Commit != l.commit || l.resendAt == 0 {
			*l = lagging{match: p.Match, commit: p.Commit, resendAt: now + resendAfter}
			if p.Match == v.Last && p.Commit > 0 && s.replica.Vacating() == nil {
				l.resendAt = now + commitAfter
			}
		} else if p.Match < v.Last && l.wait == 0 && l.resendAt > now+resendAfter {
			l.resendAt = now + resendAfter
		} else if now >= l.resendAt && f.peer.usable() && !s.vacates(f.seat) {
			if l.resendAt = now + s.backOff(&l.wait, 2*resendAfter); l.wait > reofferAfter {
				s.prompt(replica.Reoffer, f.seat)
			} else {
				tick = true
			}
		}
	}
	if tick {
		s.tickAt = now + heartbeatGap
		s.prompt(replica.Tick, 0)
	}

	switch first := s.fellow(0); {
	case s.replica.Vacating() != nil && !s.vacates(s.seat):
		s.certify(v, *s.replica.Vacating(), now)
	case s.yields(s.seat):
		s.passLead(v, now)
	case s.n.charter().Member(s.roster.Seats[0]).Standing != charter.Active: // it would only hand back
	// Leadership is spread evenly when seat 0 leads.
	case s.seat != 0 && now >= s.transferAt && first.peer.steady(now, steadyFor) && v.Peers[0].Match+replica.MaxRequests >= v.Last && s.mayLead(first, v):
		s.transferAt = now + transferEvery
		s.prompt(replica.Transfer, 0)
	}
}

func (s *shard) third(f *fellow) *fellow { return s.fellow(s.seat.Third(f.seat)) }

// follow watches the leader. One that is dead or shunned is forgotten, which leads to an
// election. One that is suspected or ignores the charter is deposed, if the third
// replica is there to vote.
func (s *shard) follow(v *replica.View, leader *fellow, now time.Duration) {
	third := s.third(leader).peer
	if move := s.replica.Vacating(); move != nil && !s.vacates(s.seat) && !s.vacates(leader.seat) {
		s.certify(v, *move, now)
	}
	// A leader that enacts no amendment would keep a revoked client writing, and one
	// that does not hand over would keep its seat.
	lawful := v.Enacted == s.replica.Edition().Version || v.Commit < v.Last || v.BelowFloor || v.Offer != nil
	lawful = lawful && !s.yields(leader.seat) && !s.n.witness.Outdated(leader.stream(s, s.replica.Current(leader.seat)))
	switch {
	case !leader.peer.usable() && !leader.peer.heard(now), leader.peer.shunned():
		s.prompt(replica.Forget, 0)
	case leader.peer.usable() && (leader.peer.trusted() && lawful || !third.usable() || !third.trusted()):
		s.deposeAt, s.deposeWait = 0, 0
	case s.deposeAt == 0:
		s.deposeAt = max(now, leader.peer.upSince+deposeAfter) + time.Duration(1+s.seat)*2*campaignStep
	case now < s.deposeAt:
	case leader.peer.usable():
		// A suspect loses leadership, and nothing else (R12). But two replicas that
		// suspect each other for good must not hold elections for good.
		s.deposeWait = min(max(deposeAfter, 2*s.deposeWait), maxDeposeWait)
		s.deposeAt = now + s.deposeWait
		s.prompt(replica.Depose, 0)
	default: // it speaks, but does not hear
		s.deposeAt = 0
		s.prompt(replica.Forget, 0)
	}
}

// campaign stands for election. The seats take turns, the lowest first, so that votes
// seldom split.
func (s *shard) campaign(v *replica.View, now time.Duration) {
	usable, ahead := 0, 0
	for i := range s.fellows {
		f := &s.fellows[i]
		if v.Peers[f.seat].Barred && !s.bars(f, s.replica.Current(f.seat)) {
			s.prompt(replica.Unbar, f.seat) // so the log of a shard that waits shows only bars that have a cause
		}
		if f.peer.usable() {
			if usable++; f.seat < s.seat && f.peer.trusted() && !f.peer.leaving {
				ahead++
			}
		}
	}
	turn := now + TickEvery + time.Duration(ahead)*campaignStep
	if s.leaderlessSince == 0 {
		s.leaderlessSince, s.campaignAt, s.campaignWait = now, turn, 0
	}
	if v.Term != s.term { // an election is under way
		s.term, s.campaignAt = v.Term, max(s.campaignAt, turn+campaignStep)
	}
	if now >= s.campaignAt && usable > 0 && !v.BelowFloor && !s.n.leaving() {
		s.campaignAt = now + s.backOff(&s.campaignWait, resendAfter)
		s.prompt(replica.Campaign, 0)
	}
}

func (s *shard) founded(f *fellow, incarnation chain.Incarnation) bool {
	return s.n.witness.Founded(f.stream(s, incarnation))
}

// lastResort reports whether to elect a candidate that is not founded. It can be
// founded only by agreeing with this replica, which cannot catch up with no leader.
// Clients accept none of its replies meanwhile.
func (s *shard) lastResort(f *fellow, incarnation chain.Incarnation) bool {
	stream, wait := f.stream(s, incarnation), 4*desperate
	if s.n.witness.Liable(stream) {
		wait /= 2
	}
	return s.leaderlessSince != 0 && s.n.Host.Now()-s.leaderlessSince > wait && s.n.witness.NeedsAgreement(stream)
}

func (s *shard) bars(f *fellow, incarnation chain.Incarnation) bool {
	third := s.third(f).peer
	noChoice := !third.usable() || !third.trusted() || s.leaderlessSince != 0 && s.n.Host.Now()-s.leaderlessSince > desperate
	return f.peer.shunned() || (!f.peer.trusted() || s.yields(f.seat)) && !noChoice || !s.founded(f, incarnation) && !s.lastResort(f, incarnation)
}

// vet decides whether a candidate may have this replica's vote. The decision is a
// logged prompt, since a challenge can force any message into the log.
func (s *shard) vet(ballot *replica.Input) {
	f := s.fellow(ballot.Seat)
	switch bar, barred := s.bars(f, ballot.Incarnation), s.replica.View().Peers[f.seat].Barred; {
	case bar && !barred:
		s.prompt(replica.Bar, f.seat)
	case !bar && barred:
		s.prompt(replica.Unbar, f.seat)
	}
}
