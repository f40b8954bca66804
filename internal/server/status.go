package server

import (
	"slices"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// Status returns the server's account of itself.
func (n *Node) Status(round uint64) *frame.Status {
	status := &frame.Status{Round: round, LogBytes: n.log.Bytes(), Served: n.replies, Charter: n.charter().Hash(), Summary: n.disputes.Summary()}
	status.CPU, status.Sent = n.Usage()
	if n.Space != nil {
		status.DiskFree, status.DiskSize = n.Space()
	}
	if n.PeakMemory != nil {
		status.PeakMemory = n.PeakMemory()
	}
	status.AuditLag = n.witness.Lag(n.reaches)
	for _, s := range n.shards {
		if s.state.HasSpares() {
			status.Spares = append(status.Spares, s.id)
		}
		if !s.seated {
			if s.hasCopy() {
				status.Kept = append(status.Kept, s.id)
			}
			continue
		}
		if missing, _ := s.state.Missing(); missing.Revision != 0 {
			status.Gaps = append(status.Gaps, s.id)
		}
		if !s.opening.caughtUp || s.awaitsHistory(n.Host.Now()) {
			status.Recovering++
		} else if s.replica.View().CaughtUp && !s.shownOld() {
			status.Whole = append(status.Whole, s.id)
		}
		if !s.damaged() {
			status.Sound = append(status.Sound, s.id)
		}
		if s.answersForAllWrites() {
			status.Intact = append(status.Intact, s.id)
		}
		if len(s.successors) > 0 && len(status.Moves) < frame.MaxWaits {
			status.Moves = append(status.Moves, frame.Wait{Shard: s.id, For: s.successors[0].id})
		}
		status.Arbiters = append(status.Arbiters, s.waitsForWord()...)
		status.Arbiters = status.Arbiters[:min(len(status.Arbiters), frame.MaxWaits)]
		if !s.hasCopy() && len(status.Empty) < frame.MaxWaits {
			status.Empty = append(status.Empty, frame.EmptyLog{Shard: s.id, Founder: s.mayFound()})
		}
		if s.endsBeforeMove() {
			status.Behind = append(status.Behind, s.id)
		}
		if s.stalledSince != 0 && len(status.Stalls) < frame.MaxWaits {
			status.Stalls = append(status.Stalls, frame.Stall{
				Shard: s.id, For: s.stalledFor(n.Host.Now()), Cause: s.stallCause(), Damaged: s.seesDamage(),
				Waived: s.underNewWaiver(), OldBranch: s.shownOldBranch(),
			})
		}
		if v := s.replica.View(); v.Waiting {
			status.Waiting++
			status.Waits = append(status.Waits, s.waits(&v)...)
			status.Waits = status.Waits[:min(len(status.Waits), frame.MaxWaits)]
		} else if v.Lead == s.seat && (s.followed(&v, 0) || s.followed(&v, 1)) {
			status.Leads++
		}
	}
	return status
}

// waitsForWord returns the successors for which a replica has stopped, and then the arbiters and formers that it has long awaited.
func (s *shard) waitsForWord() (waits []frame.Wait) {
	successors := s.awaitedSuccessors()
	for _, id := range successors {
		waits = append(waits, frame.Wait{Shard: s.id, For: id, Lost: true})
	}
	for _, id := range s.awaitedArbiters(s.n.Host.Now()) {
		if !slices.Contains(successors, id) {
			waits = append(waits, frame.Wait{Shard: s.id, For: id})
		}
	}
	return waits
}

// endsBeforeMove reports whether there is a log that may lack some of what the last leaver had.
func (s *shard) endsBeforeMove() bool {
	return !s.empty() && (s.replica.View().Outside || !s.holdsMark())
}

// waits returns whose join grants a replica that has not joined is waiting for.
func (s *shard) waits(v *replica.View) (waits []frame.Wait) {
	lost := s.needsWaiver(v)
	for i := range s.peers {
		p, other := v.Peers[s.peers[i].seat], v.Peers[s.peers[1-i].seat]
		// An old disk gets no grants. It is kept until both peers are there, so it waits for the one that is not.
		if server := s.peers[i].server; s.shownOld() && !lost {
			if !s.answered(&s.peers[i]) {
				waits = append(waits, frame.Wait{Shard: s.id, For: server.id})
			}
			continue
		}
		// A grant that the witness holds back waits for the third replica's stream, and not for its issuer.
		// To name the issuer would have the firms waive a server that may have the only good copy. But one that
		// is out of date must be given again, so then either of the two may be holding the replica up.
		issuer := s.peers[i].server.id
		ungranted := !p.Granted && !s.n.witness.HoldsGrant(issuer, s.id) || s.n.witness.HoldsOutdatedGrant(issuer, s.id)
		unpaired := p.Granted && other.Granted || s.n.witness.HoldsGrant(s.peers[1-i].server.id, s.id)
		if grantFails := lost && p.Lost || !lost && unpaired; ungranted || grantFails {
			waits = append(waits, frame.Wait{Shard: s.id, For: issuer, Lost: lost})
		}
	}
	return waits
}
