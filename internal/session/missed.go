package session

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/replica"
)

// When a client stops waiting for a witness to compare a receipt.

const (
	// Beyond maxHeld in memory, receipts that one witness has confirmed are given up, though a spool keeps
	// them for the client's next start. That takes a client with no shelf, or one whose disk fails.
	maxHeld = 1 << 20
	// Beyond maxPatient, a client with no shelf has receipts wait only for retention, and not for grace.
	maxPatient = maxHeld / 8
)

// A toll counts receipts that were given up without both witnesses' word. Those of an earlier
// run are apart: the spool keeps whole files and no verdicts, so that run may have had them confirmed.
type toll struct {
	fresh, earlier int
	writes         int // those of the fresh that are for writes which changed their keys
}

// add counts a receipt once, however many witnesses fail it.
func (t *toll) add(h *heldReceipt) {
	counts := h.accepted && !h.missed // nothing was done on the strength of a refusal
	if h.missed = true; !counts {
		return
	}
	if h.parcel.earlier {
		t.earlier++
		return
	}
	t.fresh++
	if reply, err := replica.ParseReply(h.entry); err == nil && reply.Changed() {
		t.writes++
	}
}

func (t toll) plus(u toll) toll {
	return toll{t.fresh + u.fresh, t.earlier + u.earlier, t.writes + u.writes}
}

// miss is strike for receipts that will never be compared.
func (s *Session) miss(q *queue, gone func(*heldReceipt) bool) (missed toll) {
	s.strike(q, func(h *heldReceipt) bool {
		if !gone(h) {
			return false
		}
		if reply, err := replica.ParseReply(h.entry); err == nil && h.accepted && !h.missed {
			s.noteGivenUp(q.sighted.stream, reply)
		}
		missed.add(h)
		return true
	})
	s.ledger.missed = s.ledger.missed.plus(missed)
	return missed
}

// mourn logs why receipts of a stream were given up.
func (s *Session) mourn(q *queue, missed toll, why string, attrs ...any) {
	if missed == (toll{}) {
		return
	}
	attrs = append(attrs, "stream", q.sighted.stream.Describe(s.charter()))
	if missed.fresh > 0 {
		s.Logger.Warn(why, append(attrs, "receipts", missed.fresh, "writes", missed.writes)...)
	}
	if missed.earlier > 0 {
		s.Logger.Info("giving up receipts of an earlier run, which may have had them confirmed", append(attrs, "receipts", missed.earlier, "cause", why)...)
	}
}

// Missed counts the receipts that this run accepted, and then gave up unconfirmed.
func (s *Session) Missed() int { return s.ledger.missed.fresh }

// MissedEarlier counts those of earlier runs that this one gave up. They may have been confirmed then.
func (s *Session) MissedEarlier() int { return s.ledger.missed.earlier }

// forsake does without a shunned witness for the receipts that the other has given up. If it is proven guilty, the
// same goes for those that the other has confirmed, unless that one is shunned too. The rest wait for a successor.
// A witness that is only evicted may be honest, and lack a write that the others had on a branch which is given up.
// And the guilt of the signer's own firm would leave the word of only one honest replica.
func (s *Session) forsake(q *queue) {
	guilty := s.disputes.State(q.witness.id) == dispute.Exposed && !s.sameFirm(q.witness.id, q.sighted.stream.Server)
	s.strike(q, func(h *heldReceipt) bool {
		return h.missed || guilty && h.confirmedBy != 0 && !s.shunned(h.confirmedBy)
	})
	s.tipStandIn(q)
	// Nothing else would tell of a successor while the server goes on answering. It
	// gains by keeping two secret, so then others are asked too.
	s.inquire(s.server(q.sighted.stream.Server))
	if s.shunned(s.witnessOf(&q.sighted.queues[1-q.which]).id) {
		s.inquireAnywhere()
	}
}

// longestWait returns how long a receipt waits for a witness.
func (s *Session) longestWait() time.Duration {
	if s.Shelf == nil && s.ledger.count > maxPatient || s.shelved > maxShelved {
		return s.charter().Limits().Retention
	}
	return s.charter().Limits().Grace
}

// prune drops what there is no more point in reporting to a witness.
func (s *Session) prune(v *server, now time.Duration) {
	wait := s.longestWait()
	v.queues = slices.DeleteFunc(v.queues, func(q *queue) bool {
		if len(q.held) > 0 && s.shunned(v.id) {
			s.forsake(q)
		}
		switch {
		case len(q.held) == 0:
		case s.disputes.Ended(q.sighted.stream.Server):
			s.mourn(q, s.miss(q, func(*heldReceipt) bool { return true }), "giving up the unconfirmed receipts of a server that is exposed or evicted")
		case s.sameFirm(v.id, q.sighted.stream.Server): // its word would add nothing to the receipt
			s.mourn(q, s.miss(q, func(*heldReceipt) bool { return true }), "giving up the unconfirmed receipts of a former holder, as its own firm is now their witness")
		case now-q.oldest > wait:
			if !q.expired {
				q.expired = true
				s.Logger.Warn("giving up receipts that a witness has not confirmed", "witness", s.name(v),
					"stream", q.sighted.stream.Describe(s.charter()), "from", q.held[0].position, "accepted", q.held[0].accepted)
			}
			s.miss(q, func(h *heldReceipt) bool { return now-h.at > wait })
		case s.ledger.count > maxHeld:
			s.miss(q, func(h *heldReceipt) bool {
				if h.left == 1 {
					h.parcel.left++ // so that the spool keeps it
					s.discharge(h.parcel)
				}
				return h.left == 1
			})
		}
		if q.listed = len(q.held) > 0; !q.sighted.listed() {
			delete(s.ledger.streams, q.sighted.stream)
		}
		return !q.listed
	})
	// A server's streams go together, which names it once.
	slices.SortStableFunc(v.queues, func(a, b *queue) int { return cmp.Compare(a.sighted.stream.Server, b.sighted.stream.Server) })
}
