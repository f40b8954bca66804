package session

import "quayside.example/ledgerwatch/replica"

// A witness cannot replay a result if its part of the log is lost. If that result changed nothing, two other things are
// as good together. A sequel (sequels.go) shows that it missed no write, and the witness's history that it was true at its index.
//
// Attack: two firms give a stale read, and lose the log. Defence: its key has changed, so it gets no sequel.

// maxUnreplayed is how many such results of a stream may wait for one witness. Any more are given
// up, or their lookups would keep those of writes waiting.
const maxUnreplayed = 1 << 12

// mayHaveSequel reports whether a result that a witness will never replay is worth a sequel. A sequel that
// the client made itself is not, or a witness that calls everything lost could keep it reading for ever.
func (s *Session) mayHaveSequel(h *heldReceipt) bool {
	ofThisRun := h.calledAt != 0 || h.parcel.bundle != nil && !h.parcel.earlier
	return h.accepted && ofThisRun && !h.missed && !h.reread && !s.revoked()
}

// Unreplayed counts the times that a result has needed a sequel, as a witness would never replay it.
func (s *Session) Unreplayed() int { return s.ledger.unreplayed }

func (h *heldReceipt) isUnreplayed() bool { return h.by[0].unreplayed || h.by[1].unreplayed }

func (q *queue) countUnreplayed() (n int) {
	for _, h := range q.held {
		if h.by[q.which].unreplayed {
			n++
		}
	}
	return n
}

// tendUnreplayed has the results looked up whose sequels are confirmed, and gives up those that can have none.
func (s *Session) tendUnreplayed(q *queue) {
	var anyStale bool
	for _, h := range q.held {
		c := &h.by[q.which]
		if !c.unreplayed || c.rechecked {
			continue
		}
		c.rechecked = s.borneOut(h)
		anyStale = anyStale || h.stale
	}
	if anyStale {
		s.giveUpStale(q)
	}
}

// repeats reports whether a reply says again all that no lookup checks of an earlier one: the
// root on which a listing rests, or when a key was created and how often it has been written.
func repeats(reply, earlier *replica.Reply) bool {
	if earlier.Heads != nil {
		return reply.Heads != nil && *reply.Heads == *earlier.Heads
	}
	return !earlier.Found() || reply.Record == earlier.Record
}

// rereadOf returns the call that settles whether a result has a sequel.
func (h *heldReceipt) rereadOf(earlier *replica.Reply) Op {
	return Op{Kind: replica.Get, Key: earlier.Request.Key, Heads: !h.isUnreplayed() || !earlier.Found(), Unseen: true}
}

func (s *Session) mournLost(q *queue, missed toll) {
	s.mourn(q, missed, "a witness says that receipts are for history which is released or lost; read those keys again", "witness", s.name(q.witness))
}
