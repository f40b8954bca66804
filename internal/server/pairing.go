package server

import (
	"time"

	"quayside.example/ledgerwatch/replica"
)

// Blame does not always end a run of failed elections (nuisance.go). A rogue can spoil them at one honest replica until it is ignored, and then
// at the other, while the first heeds it again for want of a leader. So once many terms have come to nothing, a replica stops asking who
// is at fault. It heeds one peer at a time, by its own clock, which no rogue can move. Each seat's turns are twice as long as those of the
// seat before, so any two replicas soon heed only each other, whatever their clocks say. They then elect a leader undisturbed.

// maxEndedTerms is how many terms in a row its peers may end early before a replica pairs off. That comes before any pause in elections: tails.go.
const maxEndedTerms = 9

type pairing struct {
	term       uint64
	termSince  time.Duration
	endedTerms int
	partner    *peerReplica  // or nil
	since      time.Duration // it has had a partner
}

// turn returns the length of seat 0's turns. Slow replicas cannot finish an election in a short one, so it doubles after each of the first two rounds.
func (p *pairing) turn(now time.Duration) time.Duration {
	switch paired := now - p.since; {
	case paired < allTurns:
		return shortestTurn
	case paired < 3*allTurns:
		return 2 * shortestTurn
	}
	return 4 * shortestTurn
}

// pairOff gives each peer its turn, if terms keep ending and the shard does not serve.
func (s *shard) pairOff(v *replica.View, now time.Duration) {
	p := &s.pairing
	if v.Term != p.term {
		if p.term, p.termSince = v.Term, now; v.Vote != s.seat {
			p.endedTerms++
		}
	}
	serves := s.stalledSince == 0 && (len(s.relays) == 0 || now-s.relays[0].since < overdueAfter)
	if lasted := now - p.termSince; serves && lasted > lastingTerm || lasted > allTurns {
		p.endedTerms = 0
	}
	refilling := v.Offer != nil && v.Lead != replica.NoSeat // which needs its leader for longer than a turn
	if p.endedTerms < maxEndedTerms || serves || refilling {
		p.partner = nil
		return
	}
	if p.partner == nil {
		p.since = now
	}
	partner := &s.peers[now/(p.turn(now)<<s.seat)%2]
	if now < partner.nuisance.until { // blame has the first word, and ends by itself if there is no leader
		partner = s.third(partner)
	}
	if partner != p.partner {
		p.partner, s.campaignAt, s.campaignWait = partner, min(s.campaignAt, now+campaignStep), 0
	}
	// The other stays ignored for a while after the last turn, or it could end the new term at once.
	other := &s.third(partner).nuisance
	partner.nuisance.unpairedUntil, other.unpairedUntil, other.readmittedAt = 0, now+minIgnored, now
}
