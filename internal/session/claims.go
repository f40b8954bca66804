package session

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A claim is the point of a milestone that only its follower has shown, as that one brought the result.
// It binds the shard once another holder says that its own log passes through it.
type claim struct {
	id      uint64 // of the asks
	awaited map[charter.ID]func()
	askAt   time.Duration
	pause   time.Duration // doubles, as no holder ever answers for an index that was made up
}

// checkClaim follows a change of the highest milestone, and asks about its claim if it has one.
func (s *Session) checkClaim(h *shard) {
	w, m := &h.water, h.water.reached
	if w.dropClaim(); m.claimed.Index == 0 {
		return
	}
	c := &claim{id: s.Host.Random(), awaited: map[charter.ID]func(){}, pause: pointAskEvery}
	for _, holder := range s.Holders(h.id) {
		if s.sameFirm(holder, m.signers[1].Server) {
			continue
		}
		c.awaited[holder] = s.findings.await(askKey{holder, c.id}, func(f frame.Finding) {
			if delete(c.awaited, holder); f == frame.Passes {
				borne := *m // a new milestone, since calls that are under way may have begun before the shard reached that point
				borne.point, w.reached = m.claimed, &borne
				w.dropClaim()
				s.revise(h)
			}
		})
	}
	w.claim = c
	s.tickClaim(h)
}

// tickClaim asks the holders that have yet to answer.
func (s *Session) tickClaim(h *shard) {
	switch w, c := &h.water, h.water.claim; {
	case c == nil:
	case len(c.awaited) == 0 || !s.binds(w.reached):
		w.dropClaim()
	case s.Host.Now() >= c.askAt:
		c.askAt, c.pause = s.Host.Now()+c.pause, 2*c.pause
		for _, holder := range s.Holders(h.id) {
			if c.awaited[holder] != nil {
				s.send(holder, &frame.PointAsk{ID: c.id, Shard: h.id, Point: w.reached.claimed})
			}
		}
	}
}

func (w *highWater) dropClaim() {
	if w.claim == nil {
		return
	}
	for _, forget := range w.claim.awaited {
		forget()
	}
	w.claim = nil
}
