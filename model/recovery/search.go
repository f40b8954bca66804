package recovery

import "slices"

// judge returns the properties that a state breaks, or that the honest firms cannot keep from there on.
func (w World) judge(s state) Property {
	broken, answering := s.broken, 0
	for i, e := range s.eras {
		if e.answers() {
			answering++
		}
		if isPending := s.isCurrent(e.ends) && e.ends.amendment == s.version; i > 0 && e.isCertified && !e.hasBegun && !isPending {
			broken |= Evident
		}
	}
	if answering > 1 {
		broken |= Fresh
	}
	withEviction := s
	if withEviction.isEvicted = true; !w.finish(&s) {
		if s = withEviction; !w.finish(&s) {
			return broken | Finishes
		}
		broken |= Unhindered
	}
	if !w.salvage(&s) {
		broken |= ServedOrListed
	}
	return broken
}

// finish has the honest firms follow the procedure while nothing else happens, and reports whether the shard then serves.
func (w World) finish(s *state) bool {
	if s.eras[s.present].members == serving {
		return true
	}
	for i := range s.eras {
		s.endLeases(&s.eras[i])
	}
	switch {
	case s.isCouncilLost:
		w.succeed(s)
	case w.has(Fence) && s.fence == (ending{}):
		w.signFence(s)
		w.publishFence(s)
		fallthrough
	default:
		if w.decide(s, true) {
			w.publish(s, s.decisions, true)
		}
	}
	return w.open(s, s.decisions)
}

// salvage has each source in reach give up what is not on the ledger, and reports whether all of that is then in files.
func (w World) salvage(s *state) bool {
	served, owed, listed := s.eras[s.present].disk.ledger, ledger(0), ledger(0)
	for _, from := range s.sources() {
		if from.place != inReach {
			continue
		}
		if owed |= from.ledger; !s.isOnPath(*from, s.present) && w.has(Salvage) {
			listed, from.place = listed|from.ledger, salvaged
		}
	}
	return owed.isWithin(served | listed)
}

// A Result is what a search has found.
type Result struct {
	States int
	Broken Property
	// Attacks has a shortest way to break each of those.
	Attacks map[Property][]string
}

// Search visits every state of a world, nearest first. If it is given properties, it ends once it has broken them all.
func (w World) Search(until Property) Result {
	type visit struct {
		state
		from int
		by   string
	}
	moves := slices.Concat(w.accidents(), w.procedure())
	queue, seen := []visit{{state: initial()}}, map[state]bool{initial(): true}
	r := Result{Attacks: map[Property][]string{}}
	for i := 0; i < len(queue) && (until == 0 || until&^r.Broken != 0); i++ {
		broken := w.judge(queue[i].state)
		for p := Fresh; p <= Evident; p <<= 1 {
			for at := i; at > 0 && broken&^r.Broken&p != 0; at = queue[at].from {
				r.Attacks[p] = slices.Insert(r.Attacks[p], 0, queue[at].by)
			}
		}
		r.Broken |= broken
		next := new(state)
		for _, m := range moves {
			if *next = queue[i].state; m.make(next) && !seen[*next] {
				seen[*next] = true
				queue = append(queue, visit{*next, i, m.name})
			}
		}
	}
	r.States = len(queue)
	return r
}
