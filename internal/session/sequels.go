package session

import (
	"errors"
	"maps"
	"time"

	"quayside.example/ledgerwatch/replica"
)

// A waiver names no cut, so a true result can look like a stale one (recent.go). But it has missed nothing if a later
// call of this client's finds its key unchanged, and that is confirmed. The first such call is its sequel.
// A witness's word that the key is unchanged would not do, as that witness may have been replaced too.

// rereadWithin is how long the client tries to read a key again, before it waits for the next verdict.
const rereadWithin = 10 * time.Second

// maxRereads may be under way at once, which leaves room for the callers' own calls.
const maxRereads = 1 << 10

// unsure are the results on one key that wait for a sequel.
type unsure struct {
	held      map[*heldReceipt]*replica.Reply
	rereading bool
}

// noteUnseated is called as the client learns that seats have changed, so that the callers' own calls can serve as sequels.
func (s *Session) noteUnseated() {
	c := s.charter()
	s.eachReseated(func(q *queue, h *heldReceipt) {
		if shard := q.sighted.stream.Shard; h.sequel == nil && h.signers.mayHaveLeft(c, shard, c.Roster(shard).Number) {
			s.awaitSequel(h)
			s.awaitLastWord(q, h)
		}
	})
	if len(s.ledger.unsure) == 0 {
		return
	}
	s.eachReseated(func(_ *queue, h *heldReceipt) {
		if reply, err := replica.ParseReply(h.entry); err == nil && !h.missed {
			s.noteSequel(reply, h)
		}
	})
}

// eachReseated visits the receipts of the shards whose new seats the client has yet to follow.
func (s *Session) eachReseated(visit func(*queue, *heldReceipt)) {
	for _, v := range s.servers {
		for _, q := range v.queues {
			if shard := s.shards[q.sighted.stream.Shard]; shard != nil && shard.seats != s.charter().Seats(shard.id) {
				for _, h := range q.held {
					visit(q, h)
				}
			}
		}
	}
}

func (s *Session) awaitSequel(h *heldReceipt) *unsure {
	reply, _ := replica.ParseReply(h.entry) // it was accepted
	key := string(reply.Request.Key)
	u := s.ledger.unsure[key]
	if u == nil {
		u = &unsure{held: map[*heldReceipt]*replica.Reply{}}
		s.ledger.unsure[key] = u
	}
	u.held[h] = reply
	return u
}

// noteSequel holds an accepted result against those on its key that had come when its call began.
func (s *Session) noteSequel(reply *replica.Reply, sequel *heldReceipt) {
	u := s.ledger.unsure[string(reply.Request.Key)]
	if u == nil || !sequel.accepted || sequel.calledAt == 0 {
		return
	}
	for h, earlier := range u.held {
		switch {
		case h == sequel || h.at > sequel.calledAt:
		case findsUnchanged(reply, earlier) && (!h.isUnreplayed() || repeats(reply, earlier)):
			h.sequel = sequel
			delete(u.held, h)
		case reply.Request.Op == replica.Get && reply.Request.Heads == h.rereadOf(earlier).Heads:
			h.stale = true
			delete(u.held, h)
		}
	}
}

// findsUnchanged reports whether a reply shows that nothing has changed which an earlier one spoke of. A key that is
// absent in both may have come and gone. A listing or an export rests on the heads, which speak of the whole shard.
func findsUnchanged(reply, earlier *replica.Reply) bool {
	switch {
	case earlier.Heads != nil:
		return reply.Heads != nil && reply.Heads.OfShard == earlier.Heads.OfShard
	case reply.Heads != nil:
		return reply.Heads.OfKey.Revision <= earlier.Index
	}
	return earlier.Record.Revision != 0 && reply.Record.Revision == earlier.Record.Revision
}

// borneOut reports whether a result's sequel is confirmed. If there is none to wait for, it reads the key again.
func (s *Session) borneOut(h *heldReceipt) bool {
	if !h.stale && h.sequel != nil && !h.sequel.missed && !h.sequel.shelved {
		return h.sequel.left == 0
	}
	if h.stale = h.stale || h.sequel != nil && h.sequel.missed; h.stale {
		return false
	}
	h.sequel = nil
	if u := s.awaitSequel(h); !u.rereading && s.ledger.rereads < maxRereads {
		u.rereading = true
		s.ledger.rereads++
		s.Start(h.rereadOf(u.held[h]), rereadWithin, func(r *Result, err error) {
			u.rereading = false
			s.ledger.rereads--
			if err == nil {
				r.held.reread = true
			}
			for each := range u.held {
				each.stale = each.stale || errors.Is(err, ErrDenied)
			}
		})
	}
	return false
}

// pruneUnsure forgets the results that are settled, or have left memory.
func (s *Session) pruneUnsure() {
	maps.DeleteFunc(s.ledger.unsure, func(_ string, u *unsure) bool {
		maps.DeleteFunc(u.held, func(h *heldReceipt, _ *replica.Reply) bool { return h.left == 0 || h.shelved })
		return len(u.held) == 0
	})
}
