package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// A server that has been away is far behind on all its shards at once. Catching up with one takes several
// steps: a segment, an offer, a snapshot, the feed since. The shard moves on meanwhile, so a step that comes late
// spoils those before it. If all shards shared the processors, all steps would come late, and be made again, for
// ever. So the shards take turns, a few at a time. One that waits asks for nothing, keeps no feed and times nobody.
//
// The peers do most of the work of a turn, and have callers to serve meanwhile. So while either's machine is full, a
// shard begins only when no other has a turn.
//
// A shard that cannot serve without this replica does not wait.

// How many shards have a turn at once, on a machine with room and on a full one.
const roomyTurns, fullTurns = 4, 2

// turns are the shards that are far behind.
type turns struct{ holding, waiting []*shard }

// farBehind reports whether an audit's next step is to skip. One that has just skipped, and has no
// records yet, is still on its way.
func (a *audit) farBehind(now time.Duration) bool {
	tip := a.verified.tip()
	if tip == nil || !a.present() || !a.needsSegment() {
		return false
	}
	justSkipped := a.replay.state == rootless && now-a.catching.restartedAt < awayAfter
	return !justSkipped && a.inbox.last().Position >= max(tip.last.Position, a.replay.head.Position)+frame.FarAway
}

// noteUrgency looks at a message for a sign that the shard waits for this replica. A leader that has lost
// its other follower soon steps down, and stands for election.
func (s *shard) noteUrgency(m *replica.Message, now time.Duration) {
	if m.Type == replica.JoinRequest || m.Type == replica.PreVote || m.Type == replica.Vote {
		s.urgentUntil = now + messageLife
	}
}

// needsTurn reports whether an audit is far behind, and may not go on until its shard is given a turn.
func (a *audit) needsTurn(now time.Duration) bool {
	return a.farBehind(now) && !slices.Contains(a.w.turns.holding, a.shard) && now >= a.shard.urgentUntil && !a.onlyPeer(now)
}

// onlyPeer reports whether this replica is to join on its farewell while the third is away. The shard then waits
// for this audit, and nobody can certify a checkpoint for it to skip to.
func (a *audit) onlyPeer(now time.Duration) bool {
	c := &a.catching
	return a.present() && now-max(c.unreachableAt, c.thirdSeenAt) > thirdAwayAfter && a.own().View().Farewell == a.seat
}

// queueForTurn puts a shard in the queue, and reports whether it got its turn at once.
func (w *Witness) queueForTurn(s *shard, now time.Duration) (given bool) {
	if !slices.Contains(w.turns.waiting, s) {
		w.turns.waiting = append(w.turns.waiting, s)
	}
	w.giveTurns(now)
	return slices.Contains(w.turns.holding, s)
}

// giveTurns ends the turns that are over, and gives their places to the shards that have waited longest.
func (w *Witness) giveTurns(now time.Duration) {
	all := &w.turns
	all.holding = slices.DeleteFunc(all.holding, func(s *shard) bool { return now >= s.turnEnds || s.caughtUp(now) })
	places := roomyTurns - int(w.fullness()*(roomyTurns-fullTurns)+0.5)
	for len(all.waiting) > 0 && len(all.holding) < places {
		s := all.waiting[0]
		if len(all.holding) > 0 && w.hasFullPeer(s) {
			return
		}
		s.turnEnds, all.holding, all.waiting = now+longestTurn, append(all.holding, s), all.waiting[1:]
	}
}

func (w *Witness) hasFullPeer(s *shard) bool {
	return w.PeerFull != nil && slices.ContainsFunc(s.peers[:], func(a *audit) bool { return a != nil && w.PeerFull(a.server) })
}

// caughtUp reports whether the shard's turn has done what it is for. Between two steps nothing is
// under way, but the replica has yet to join, or a replay still lacks its records.
func (s *shard) caughtUp(now time.Duration) bool {
	return !slices.ContainsFunc(s.peers[:], func(a *audit) bool {
		if a == nil {
			return false
		}
		v := a.own().View()
		between := a.w.Reachable(a.server) && a.third() != nil && a.w.Reachable(a.third().server) && (v.Waiting || a.replay.state == rootless)
		return between || a.catching.request.underWay() || a.farBehind(now) || a.inbox.messages > 0 && a.needsSegment() || v.Offer != nil
	})
}

// busy reports whether any shard is catching up. All that no shard waits for is put off meanwhile.
func (t *turns) busy() bool { return len(t.holding)+len(t.waiting) > 0 }

// TakesTurns reports whether any shard is waiting for its turn to catch up.
func (w *Witness) TakesTurns() bool { return len(w.turns.waiting) > 0 }

// Full reports whether this server's machine has no processors to spare.
func (w *Witness) Full() bool { return w.fullness() == 1 }

// fullness returns 0 while the machine has processors to spare, and rises to 1 as they run out.
func (w *Witness) fullness() float64 {
	const roomyLoad, fullLoad = 0.6, 0.85
	if w.Load == nil {
		return 0
	}
	return min(max((w.Load()-roomyLoad)/(fullLoad-roomyLoad), 0), 1)
}
