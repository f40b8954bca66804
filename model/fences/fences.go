// Package fences is a model of a delete of a range (journal/fences.md), small enough to search all its states. It shares no code with the product.
//
// One shard has a key of the range, which is absent at first. A single write or a transaction may create it. Other shards appear only as the revisions
// that they may choose: the deleter's own transaction and the creator's each commit at any revision that the rules allow.
// The shard's leader may move its clock on at any time, or never.
package fences

// Rules are those on which a delete relies. Each can be switched off.
type Rules struct {
	HoldsWrites       bool // a fence keeps a single write from creating the key
	HoldsTransactions bool // and a transaction from being prepared
	Drains            bool // the deleter waits for a transaction that was prepared before the fence, and reads the clock afterwards
	EndsInTime        bool // the deleter's transaction has the fence's end as its deadline
	LiftsAbove        bool // lifting the fence moves the shard's clock up to the deleter's revision
}

const fenceEnds, endOfTime = 6, 9

// A stage is how far the deleter has come.
type stage int

const (
	begun stage = iota
	fenced
	listed
	committed
	lifted
)

// A State is that of the shard and the deleter. A revision of 0 is none.
type State struct {
	Clock, Proposal, Created int
	Stage                    stage
	ListedAt, DeletedAt      int
}

// isWrong reports whether the key was created after the listing and before the delete, which therefore misses it.
func (s State) isWrong() bool { return s.ListedAt < s.Created && s.Created < s.DeletedAt }

func (s State) isFenced() bool { return s.Stage != begun && s.Stage != lifted && s.Clock < fenceEnds }

// Search returns a wrong state if there is one, and how many it has seen.
func Search(r Rules) (wrong *State, states int) {
	seen := map[State]bool{{}: true}
	for queue := []State{{}}; len(queue) > 0; queue = queue[1:] {
		if queue[0].isWrong() {
			return &queue[0], len(seen)
		}
		step := func(change func(*State)) {
			next := queue[0]
			if change(&next); next.Clock <= endOfTime && !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
		step(func(s *State) { s.Clock++ })
		r.create(queue[0], step)
		r.delete(queue[0], step)
	}
	return nil, len(seen)
}

func (r Rules) create(s State, step func(func(*State))) {
	switch {
	case s.Created != 0:
	case s.Proposal != 0:
		step(func(s *State) { s.Proposal = 0 })
		for revision := s.Proposal; revision <= endOfTime; revision++ {
			step(func(s *State) { s.Proposal, s.Created, s.Clock = 0, revision, max(s.Clock, revision) })
		}
	default:
		if !s.isFenced() || !r.HoldsWrites {
			step(func(s *State) { s.Clock, s.Created = s.Clock+1, s.Clock+1 })
		}
		if !s.isFenced() || !r.HoldsTransactions {
			step(func(s *State) { s.Clock, s.Proposal = s.Clock+1, s.Clock+1 })
		}
	}
}

func (r Rules) delete(s State, step func(func(*State))) {
	switch s.Stage {
	case begun:
		step(func(s *State) { s.Stage = fenced })
	case fenced:
		if s.Proposal == 0 || !r.Drains {
			step(func(s *State) { s.Stage, s.ListedAt = listed, s.Clock })
		}
	case listed:
		for revision := s.ListedAt + 1; revision <= fenceEnds || revision <= endOfTime && !r.EndsInTime; revision++ {
			step(func(s *State) { s.Stage, s.DeletedAt = committed, revision })
		}
	case committed:
		step(func(s *State) {
			if s.Stage = lifted; r.LiftsAbove {
				s.Clock = max(s.Clock, s.DeletedAt)
			}
		})
	}
}
