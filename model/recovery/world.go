package recovery

import "fmt"

// A World is a procedure, and what may go wrong beside disks, links and late amendments.
type World struct {
	Rules
	Writes       uint8 // at most
	RogueBoasts  bool  // it shows the newest receipt, and has no data
	LosesCouncil bool
}

// A move is something that may happen. It changes a state, or reports that it cannot happen there.
type move struct {
	name string
	make func(*state) bool
}

// accidents are the moves of clients, machines and links.
func (w World) accidents() []move {
	moves := []move{
		{"the backup turns up", func(s *state) bool { return s.backup.turnUp() }},
		{"the members close their epoch", w.closeEpoch},
		{"the council is lost", w.loseCouncil},
	}
	for i := range uint8(1 + mostDecisions) {
		of := func(name string, do func(*state, *era) bool) {
			moves = append(moves, move{fmt.Sprintf(name, i), func(s *state) bool { return do(s, &s.eras[i]) }})
		}
		of("era %d acknowledges a write", w.write)
		of("era %d is backed up", (*state).backUp)
		of("the members of era %d die", func(_ *state, e *era) bool { return e.change(serving, dead, away) })
		of("the members of era %d are cut off", func(_ *state, e *era) bool { return e.change(serving, cutOff, away) })
		of("the leases of era %d end", (*state).endLeases)
		of("the members of era %d are heard again", w.heal)
		of("the disk of era %d turns up", func(_ *state, e *era) bool { return e.members == dead && e.disk.turnUp() })
	}
	return moves
}

func (from *source) turnUp() bool {
	if from.place != away {
		return false
	}
	from.place = inReach
	return true
}

func (e *era) change(from, to life, disk place) bool {
	if e.members != from {
		return false
	}
	e.members, e.disk.place = to, disk
	return true
}

func (e *era) answers() bool { return e.members == serving || e.members == cutOff }

func (w World) write(s *state, e *era) bool {
	if !e.answers() || s.writes == w.Writes {
		return false
	}
	e.disk.ledger |= 1 << s.writes
	s.writes++
	return true
}

func (s *state) backUp(e *era) bool {
	if e.members != serving || s.backup.place != nowhere {
		return false
	}
	s.backup = source{e.disk.ledger, e.disk.era, away}
	return true
}

func (s *state) endLeases(e *era) bool {
	return !s.areCouncillorsRunning && e.change(cutOff, lapsed, away)
}

func (w World) heal(s *state, e *era) bool {
	to := serving
	if e.disk.era != s.present || s.isCouncilLost || w.isEnded(s) {
		to = stopped
	}
	return e.change(cutOff, to, inReach) || e.change(lapsed, to, inReach)
}

// isEnded reports whether the charter tells the members of the present epoch to stop.
func (w World) isEnded(s *state) bool {
	if w.has(Fence) {
		return s.isCurrent(s.fence)
	}
	for _, e := range s.eras[1:] {
		if e.isCertified && s.isCurrent(e.ends) {
			return true
		}
	}
	return false
}

// spread has the members that hear the council learn of an amendment.
func (w World) spread(s *state) {
	if s.version++; w.isEnded(s) {
		s.eras[s.present].change(serving, stopped, inReach)
	}
}

func (w World) closeEpoch(s *state) bool {
	e, isFenced := &s.eras[s.present], w.has(FenceEndsEpochs) && s.fence != ending{}
	if s.isCouncilLost || isFenced || s.epoch > 0 || e.members != serving && e.members != stopped {
		return false
	}
	s.epoch++
	e.members = serving
	return true
}

func (w World) loseCouncil(s *state) bool {
	if !w.LosesCouncil || s.isCouncilLost || s.hasSuccessor {
		return false
	}
	s.isCouncilLost, s.areCouncillorsRunning = true, !w.has(StopCouncillors)
	s.eras[s.present].change(serving, stopped, inReach)
	return true
}
