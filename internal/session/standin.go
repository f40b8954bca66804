package session

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// With one witness shunned and the other silent, nobody compares a receipt, and no seat
// can move to bring a successor. So an outside witness stands in for the shunned one, or
// failing that another server of its firm.

// maxStandIns take turns, in case one is away too. Each has to replay the retained log.
const maxStandIns = 2

func (s *Session) holderOf(q *queue, which int) charter.ID {
	return s.charter().Residents(q.sighted.stream.Shard, q.sighted.stream.Server)[which]
}

// witnessOf returns who is to compare a queue's receipts now.
func (s *Session) witnessOf(q *queue) *server {
	holder := s.holderOf(q, q.which)
	if len(q.held) == 0 || !s.shunned(holder) {
		return s.server(holder)
	}
	c, other := s.charter(), s.server(s.holderOf(q, 1-q.which))
	wait, since := 2*c.Limits().Patience, max(q.oldest, other.judgedAt)
	if other.silentSince != 0 { // what it kept earlier receipts waiting counts towards the first turn
		since = min(since, max(q.oldest-wait, other.silentSince))
	}
	turn := int((s.Host.Now() - since) / wait)
	outside := slices.DeleteFunc(c.StandIns(q.sighted.stream.Shard, holder), func(id charter.ID) bool {
		return s.shunned(id) || c.Member(id).Firm == c.Member(q.sighted.stream.Server).Firm
	})
	if turn == 0 || len(outside) == 0 || s.shunned(other.id) {
		return s.server(holder)
	}
	return s.server(outside[(turn-1)%min(len(outside), maxStandIns)])
}
