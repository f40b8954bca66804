package bench

import (
	"context"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// A stall stops some shards during a run of payments. No fault of a process stops one shard alone,
// so it pauses two servers, and that stops all the shards in which both have a seat.
type stall struct {
	fault
	stopped map[charter.Shard]bool
}

// planStall chooses the two servers that share the fewest shards, none of which holds an account. It returns nil if there are none.
func (b *Bench) planStall() *stall {
	c, held := b.dir.Charter, map[charter.Shard]bool{}
	for account := range uint64(b.Accounts) {
		held[b.shardOf(account)] = true
	}
	shared := map[[2]charter.ID][]charter.Shard{}
	for shard := range charter.Shard(c.Shards()) {
		home := c.Home(shard)
		for seat, one := range home {
			other := home[(seat+1)%len(home)]
			pair := [2]charter.ID{min(one, other), max(one, other)}
			shared[pair] = append(shared[pair], shard)
		}
	}
	var best [2]charter.ID
	for pair, shards := range shared {
		holdsNone := !slices.ContainsFunc(shards, func(s charter.Shard) bool { return held[s] })
		if holdsNone && (shared[best] == nil || len(shards) < len(shared[best])) {
			best = pair
		}
	}
	if shared[best] == nil {
		return nil
	}
	s := &stall{fault: fault{Bench: b, victims: []string{c.Called(best[0]), c.Called(best[1])}}, stopped: map[charter.Shard]bool{}}
	for _, shard := range shared[best] {
		s.stopped[shard] = true
	}
	b.groupOf = func(q request) group {
		if q.due < b.FaultAt || s.stopped[b.shardOf(q.key)] {
			return noGroup
		}
		return otherShards
	}
	return s
}

// begin does nothing for a nil stall, and nor does end.
func (s *stall) begin(ctx context.Context, start time.Time) error {
	if s == nil || !sleepUntil(ctx, start.Add(s.FaultAt)) {
		return nil
	}
	s.Logger.Info("stalling shards", "shards", len(s.stopped), "servers", s.victims)
	return s.inflict(ctx, "pause")
}

// end lets the shards go on, so that the payments in doubt can be settled. The report is nil if the run has failed.
func (s *stall) end(ctx context.Context, r *Report) error {
	if s == nil {
		return nil
	}
	if err := s.inflict(context.WithoutCancel(ctx), undo["pause"]); err != nil || r == nil {
		return err
	}
	r.StalledShards, r.OthersMade = len(s.stopped), new(ratio(r.othersDone, r.othersDone+r.othersFailed))
	s.awaitHome(ctx) // if they do not serve by then, checking the books says so
	return nil
}
