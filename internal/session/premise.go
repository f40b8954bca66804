package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
)

// The premises of a conditional write are the results by which this client has shown the revision that it names.
//
// Attack: a rogue shows a read on one branch, and applies the write on another, where that revision has another value. The
// client learns of the fork only when the write has left (W170).
//
// Defence: a write may ask to be held back until each of its premises is confirmed, so that no fork can undo it, or is given up,
// so that the write is refused (reuse.go). It has no number meanwhile and so holds up no other, and it waits only for results from before it began.

// lookAtPremisesEvery bounds the cost, which is a look at all unconfirmed receipts of the shards that have such writes.
const lookAtPremisesEvery = 100 * time.Millisecond

const whyAwaitsPremises = "the result that showed the revision in its condition is not confirmed; that takes about two seconds, and all three replicas"

// premising is the writes that wait for their premises.
type premising struct {
	premised    []*call
	lookAgainAt time.Duration
}

// A premise names the results that have shown a revision.
type premise struct {
	shard    charter.Shard
	revision uint64
}

func (c *call) premise() premise { return premise{c.shard.id, c.request.Expect} }

// admitWrite lets a write have a number, unless it must first wait for its premises. A condition of absence replaces no value.
func (s *Session) admitWrite(c *call) {
	if expect := c.request.Expect; !c.awaitsPremises || expect == 0 || replica.IsStillAbsent(expect) {
		s.queueWrite(c)
		return
	}
	c.why, s.premised = whyAwaitsPremises, append(s.premised, c)
}

// tickPremised lets go the writes that have no premise left to wait for. Each is checked again before it is sent.
func (s *Session) tickPremised(now time.Duration) {
	if len(s.premised) == 0 || now < s.lookAgainAt {
		return
	}
	calls := s.premised
	s.premised, s.lookAgainAt = nil, now+lookAtPremisesEvery
	since := s.unconfirmedSince(calls)
	for _, c := range calls {
		switch {
		case c.done == nil:
		case s.checkCondition(c) != nil:
			s.finish(c, nil, ErrReadAgain)
		case since[c.premise()] <= c.startedAt || s.mayHaveShelvedPremise(c):
			s.premised = append(s.premised, c)
		default:
			c.why = whyUnanswered
			s.queueWrite(c)
		}
	}
}

// unconfirmedSince returns, for each premise of some calls, when its oldest result came that waits in memory, or else never.
func (s *Session) unconfirmedSince(calls []*call) map[premise]time.Duration {
	since, shards := map[premise]time.Duration{}, map[charter.Shard]bool{}
	for _, c := range calls {
		since[c.premise()], shards[c.shard.id] = MaxTimeout, true
	}
	for stream, sighted := range s.ledger.streams {
		if !shards[stream.Shard] {
			continue
		}
		for i := range sighted.queues {
			for _, h := range sighted.queues[i].held {
				if !h.accepted || h.missed {
					continue
				}
				p := premise{stream.Shard, h.revisionShown()}
				if at, wanted := since[p]; wanted && h.parcel.earlier {
					since[p] = 0
				} else if wanted {
					since[p] = min(at, h.at)
				}
			}
		}
	}
	return since
}

// revisionShown parses a receipt only once, and only if a write waits on its shard.
func (h *heldReceipt) revisionShown() uint64 {
	if !h.parsed {
		h.parsed = true
		if reply, err := replica.ParseReply(h.entry); err == nil {
			h.shown = revisionShown(reply)
		}
	}
	return h.shown
}

// mayHaveShelvedPremise does not read the shelf. What is there has long waited for a witness, as the write itself would.
func (s *Session) mayHaveShelvedPremise(c *call) bool {
	return s.shelved > 0 && slices.ContainsFunc(s.servers, func(v *server) bool {
		return slices.ContainsFunc(v.bundles, func(b *bundle) bool { return b.oldest <= c.startedAt && b.mayBeOf(s.charter(), c.shard.id) })
	})
}
