package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
)

// A link shows who has sent an answer. So the sender's own seal adds nothing to the answer's truth, and serves only to convince others.
// For a get that wants no receipt it is therefore only sampled. The seals that a leader passes on from its followers are always checked.
//
// Attack: a member seals badly, so that nothing can be proven against it. Defence: the others' word is needed too, and it cannot tell which seal has to be good.

// NeedsSeals reports whether senders' seals are likely to be checked, which is cheaper in batches, before they reach the session.
func (s *Session) NeedsSeals() bool { return s.host.Now() < s.directs.sealsUntil }

// checkSeal reports whether a direct answer may be used. A member whose seal is bad is taken to have declined, and its shards are read by the ordered path for a while.
func (s *Session) checkSeal(r *directRead, from *peer, f *frame.Answers, now time.Duration) (ok bool) {
	if !r.needsReceipt && now < from.reader.checkAt {
		return true
	}
	if ok = s.noteSeal(from, f.Check(s.checker), now); !ok {
		from.reader.avoidedUntil = now + longestAvoided
	}
	return ok
}

// checkLeadersSeal reports whether a reply that has come unchecked may be used. After a bad seal, all are checked as they come for a while.
func (s *Session) checkLeadersSeal(from *peer, reply *frame.Reply, now time.Duration) (ok bool) {
	needsReceipt := func(a frame.Answer) bool {
		c := s.sent[a.Result.Request]
		return c != nil && !c.wantsNoReceipt
	}
	if now < from.reader.checkAt && !slices.ContainsFunc(reply.Answers, needsReceipt) {
		return true
	}
	ok = s.noteSeal(from, reply.Vouches[0].Check(s.checker), now)
	if reply.IsUnchecked = !ok; !ok {
		s.directs.sealsUntil = now + longestAvoided
	}
	return ok
}

// noteSeal takes the outcome of a check, and draws the moment of the sender's next.
func (s *Session) noteSeal(from *peer, err error, now time.Duration) (isGood bool) {
	if err != nil {
		from.reader.checkAt = 0
	} else if now >= from.reader.checkAt {
		from.reader.checkAt = now + time.Duration(s.random()%uint64(2*checkEvery))
	}
	return err == nil
}
