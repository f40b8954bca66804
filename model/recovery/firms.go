package recovery

import "fmt"

// procedure are the moves of the firms and of the servers that they name. Any may come at any later time, or never.
func (w World) procedure() []move {
	moves := []move{
		{"the firms sign a fence", w.signFence},
		{"the fence is published", w.publishFence},
		{"the firms sign a decision", func(s *state) bool { return s.decisions < mostDecisions && w.decide(s, true) }},
		{"one firm signs a decision", func(s *state) bool {
			return s.decisions < mostDecisions && w.has(CarryDecisions) && w.LosesCouncil && w.decide(s, false)
		}},
		{"the firms found a successor", func(s *state) bool { return s.decisions < mostDecisions && w.succeed(s) }},
	}
	for i := uint8(1); i <= mostDecisions; i++ {
		moves = append(moves,
			move{fmt.Sprint("the firms publish decision ", i), func(s *state) bool { return w.LosesCouncil && w.publish(s, i, true) }},
			move{fmt.Sprint("the rogue publishes decision ", i), func(s *state) bool { return w.publish(s, i, false) }},
			move{fmt.Sprintf("era %d begins to serve", i), func(s *state) bool { return w.open(s, i) }})
	}
	return moves
}

// signFence needs no cause, since the firms may be mistaken.
func (w World) signFence(s *state) bool {
	if !w.has(Fence) || s.isCouncilLost || s.fence != (ending{}) {
		return false
	}
	s.signedFence = s.current()
	return true
}

func (w World) publishFence(s *state) bool {
	if s.isCouncilLost || s.signedFence.amendment != s.version+1 || w.has(FenceIsCurrent) && !s.isCurrent(s.signedFence) {
		return false
	}
	s.fence, s.signedFence = s.signedFence, ending{}
	w.spread(s)
	return true
}

// hasWaited reports whether a lease has passed. That ends every lease which nobody renews.
func (w World) hasWaited(s *state) bool {
	for _, e := range s.eras {
		if e.members == cutOff && w.has(WaitOutLease) && !s.areCouncillorsRunning {
			return false
		}
	}
	return true
}

// best returns the newest source in reach that can follow an era. With none, the shard begins empty.
func (w World) best(s *state, after uint8) (best source) {
	for _, from := range s.sources() {
		if from.place == inReach && (!w.has(Lineage) || s.isOnPath(*from, after)) && from.isNewerThan(best) {
			best = *from
		}
	}
	return best
}

// boast returns what the rogue claims to have, if that counts and is more than a base.
func (w World) boast(s *state, base ledger) (_ ledger, isBelieved bool) {
	claimed := s.eras[s.present].disk.ledger
	return claimed, w.RogueBoasts && !w.has(Delivered) && !s.isEvicted && !claimed.isWithin(base)
}

func (s *state) draft(after uint8, base ledger, isSigned bool) uint8 {
	s.decisions++
	s.eras[s.decisions] = era{ends: s.current(), parent: after, base: base, isSigned: isSigned}
	return s.decisions
}

func (w World) decide(s *state, isSigned bool) bool {
	isReady := s.eras[s.present].members != serving // the commands refuse to set back a shard that serves
	if w.has(Fence) {
		isReady = s.fence != (ending{}) && w.hasWaited(s)
	}
	if !isReady || s.isCouncilLost {
		return false
	}
	e := &s.eras[s.draft(s.present, w.best(s, s.present).ledger, isSigned)]
	if claimed, isBelieved := w.boast(s, e.base); isBelieved {
		e.base, e.isHollow = claimed, true
	}
	return true
}

// publish has the council certify a decision. Who does that matters only once the council is lost.
func (w World) publish(s *state, i uint8, isKnown bool) bool {
	e := &s.eras[i]
	if s.isCouncilLost || !e.isSigned || e.ends.amendment != s.version+1 {
		return false
	}
	e.isCertified, e.isKnown = true, isKnown
	if isKnown { // and so are all before it
		for j := range i {
			s.eras[j].isKnown = s.eras[j].isCertified
		}
	}
	if w.spread(s); w.has(Fence) {
		s.begin(i)
	}
	return true
}

func (s *state) begin(i uint8) {
	s.present, s.epoch, s.fence, s.eras[i].hasBegun = i, 0, ending{}, true
}

// open has the servers that a decision names begin to serve.
func (w World) open(s *state, i uint8) bool {
	e := &s.eras[i]
	if s.isCouncilLost || !e.isCertified || e.members != unborn || e.isHollow || !w.hasWaited(s) {
		return false
	}
	if e.hasBegun && (s.present != i || w.isEnded(s)) {
		return false
	}
	if !e.hasBegun && (e.ends.amendment != s.version || w.has(Void) && !s.isCurrent(e.ends)) {
		return false
	}
	overruns := !w.best(s, e.parent).ledger.isWithin(e.base)
	if _, isBelieved := w.boast(s, e.base); w.has(Census) && (overruns || isBelieved && !e.hasBegun) {
		return false
	}
	if overruns {
		s.broken |= NoOverrun
	}
	if e.base&s.givenUp != 0 {
		s.broken |= NoReturn
	}
	s.begin(i)
	s.givenUp |= s.acknowledged() &^ e.base
	e.members, e.disk = serving, source{e.base, i, inReach}
	return true
}

// carried returns the decision that a succession must carry, or 0. With the rogue silent it needs all the honest firms, and it can carry only one of two rivals.
func (w World) carried(s *state, known uint8) (carried uint8, isAgreed bool) {
	var rivals int
	for i := known + 1; i <= s.decisions && w.has(CarryDecisions); i++ {
		if e := s.eras[i]; e.parent == known {
			if carried == 0 || e.base != s.eras[carried].base {
				rivals++
			}
			carried = i
		} else if e.parent == carried { // which the firms therefore know to have been certified
			known, carried, rivals = carried, i, 1
		}
	}
	return carried, rivals <= 1
}

// succeed founds a successor union, whose charter has the decision.
func (w World) succeed(s *state) bool {
	after := s.knownEra()
	carried, isAgreed := w.carried(s, after)
	if !s.isCouncilLost || !isAgreed || !w.hasWaited(s) {
		return false
	}
	after = max(after, carried)
	i := s.draft(after, w.best(s, after).ledger, true)
	s.eras[i].isCertified, s.eras[i].isKnown = true, true
	s.isCouncilLost, s.hasSuccessor, s.signedFence = false, true, ending{}
	s.version += mostDecisions // nothing that was signed before counts there
	s.begin(i)
	return true
}
