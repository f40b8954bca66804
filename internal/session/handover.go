package session

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// CheckCouncil refuses the amendment that leads to next if it retires the epochs' certificates, and the councillors that stay and answer
// are too few to renew them. Until then shards take no vote of another, and a client that starts takes no epoch.
func (s *Status) CheckCouncil(next *charter.Charter) error {
	if !next.ChangesCouncil() {
		return nil
	}
	before, leaving, running := next.At(next.Version()-1), 0, 0
	for _, id := range before.Councillors() {
		if !slices.Contains(next.Councillors(), id) {
			leaving++
		} else if slices.ContainsFunc(s.Councillors, func(m CouncillorStatus) bool { return m.ID == id && m.Reachable }) {
			running++
		}
	}
	if running >= next.Quorum() || next.Upholds(before.Quorum(), before.Quorum()-leaving) {
		return nil
	}
	return fmt.Errorf("only %d councillors that stay answer, and transactions across shards would fail until %d run: start the others, or change fewer at a time", running, next.Quorum())
}

// SilentCouncillors returns those that do not answer.
func (s *Status) SilentCouncillors() (ids []charter.ID) {
	for _, m := range s.Councillors {
		if !m.Reachable {
			ids = append(ids, m.ID)
		}
	}
	return ids
}
