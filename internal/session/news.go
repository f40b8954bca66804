package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A client hears of amendments and moves when it needs to: whenever a server does
// not act as the client's charter says it should, it asks for that server's status,
// which carries a digest of the server's own.

const inquireEvery = 500 * time.Millisecond

func (s *Session) inquire(v *server) {
	if now := s.Host.Now(); now >= v.inquireAt {
		v.inquireAt = now + inquireEvery
		s.send(v.id, &frame.StatusAsk{})
	}
}

// inquireAnywhere asks each server in turn, as all that the client knows to hold a
// shard may be gone.
func (s *Session) inquireAnywhere() {
	if now, servers := s.Host.Now(), s.charter().Servers(); now >= s.inquireAt {
		s.inquireAt, s.inquired = now+inquireEvery/2, s.inquired+1
		s.inquire(s.server(servers[(int(s.signer.Member)+s.inquired)%len(servers)]))
	}
}

// Learn takes over the amendments and moves of another copy of the charter, and spreads them.
func (s *Session) Learn(other *charter.Charter) error {
	return s.disputes.Learn(&frame.News{Amendments: other.Amendments(0), Moves: other.AllMoves()})
}

// amended follows the seats that have moved.
func (s *Session) amended() {
	c := s.charter()
	s.noteUnseated()
	for _, h := range s.shards {
		if h != nil {
			h.seats = c.Seats(h.id)
		}
	}
	s.reroute()
}

// reroute has each new witness take over the receipts that its predecessor had yet to compare.
func (s *Session) reroute() {
	var moved []*queue
	for _, v := range s.servers {
		v.queues = slices.DeleteFunc(v.queues, func(q *queue) bool {
			gone := s.witnessOf(q) != v
			if gone {
				moved = append(moved, q)
			}
			return gone
		})
	}
	for _, q := range moved {
		q.witness, q.later = s.witnessOf(q), postponed{}
		q.witness.queues = append(q.witness.queues, q)
		for _, h := range q.held {
			h.by[q.which].state, h.by[q.which].lastWord = unchecked, false
		}
	}
	// A firm that has changed seats must not count twice.
	for _, q := range moved {
		q.remove(func(h *heldReceipt) bool {
			twice := h.confirmedBy != 0 && s.sameFirm(h.confirmedBy, q.witness.id)
			if twice {
				s.await(&q.sighted.queues[1-q.which], h)
			}
			return twice
		})
		s.sortInStrays()
	}
}

func (s *Session) sameFirm(a, b charter.ID) bool {
	return s.charter().Member(a).Firm == s.charter().Member(b).Firm
}
