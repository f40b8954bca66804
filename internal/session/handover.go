package session

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// CheckCouncil refuses the amendment that leads to next if it retires the epochs' certificates, and the councillors that stay and vote
// are too few to renew them. Until then shards take no vote of another, and a client that starts takes no epoch.
func (s *Status) CheckCouncil(next *charter.Charter) error {
	if !next.ChangesCouncil() {
		return nil
	}
	before, leaving, running := next.At(next.Version()-1), 0, 0
	for _, id := range before.Councillors() {
		if !slices.Contains(next.Councillors(), id) {
			leaving++
		} else if slices.ContainsFunc(s.Councillors, func(m CouncillorStatus) bool { return m.ID == id && s.takesPart(m) }) {
			running++
		}
	}
	if running >= next.Quorum() || next.Upholds(before.Quorum(), before.Quorum()-leaving) {
		return nil
	}
	return fmt.Errorf("only %d councillors that stay answer and vote, and transactions across shards would fail until %d run: start or reconnect the others, or change fewer at a time", running, next.Quorum())
}

// takesPart reports whether a councillor can be expected to get the next block. One that does not vote while others do is cut off or behind.
func (s *Status) takesPart(m CouncillorStatus) bool {
	return m.Reachable && (m.Voting || m.NoTime || s.Voting == 0)
}

// AbsentCouncillors returns those that would miss the next block.
func (s *Status) AbsentCouncillors() (ids []charter.ID) {
	for _, m := range s.Councillors {
		if !s.takesPart(m) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// AwaitedPredecessors returns the councillors that the last change retired, if a quorum answers and none of it has the block with that change.
// The new council cannot begin without that block's table.
func (s *Status) AwaitedPredecessors(c *charter.Charter) []charter.ID {
	for c.Certificate() != nil && !c.ChangesCouncil() {
		c = c.At(c.Version() - 1)
	}
	if !c.ChangesCouncil() {
		return nil
	}
	answering := slices.DeleteFunc(slices.Clone(s.Councillors), func(m CouncillorStatus) bool { return !m.Reachable })
	hasBlock := func(m CouncillorStatus) bool { return m.Height >= c.Certificate().Height }
	if len(answering) < c.Quorum() || slices.ContainsFunc(answering, hasBlock) {
		return nil
	}
	return without(c.At(c.Version()-1).Councillors(), c.Councillors())
}
