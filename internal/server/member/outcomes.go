package member

import "quayside.example/ledgerwatch/reference"

// mostSpareRoom bounds the outcomes, results and changes that a server keeps room for. Each takes under 1 KiB.
const mostSpareRoom = 4096

// spareOutcomes are those whose memory later entries may use. Otherwise a fifth of all that a server allocates would be outcomes.
type spareOutcomes struct {
	list []*reference.Outcome
	room int
}

func roomIn(o *reference.Outcome) int { return 1 + cap(o.Results) + cap(o.Changes) }

// take returns the one that was given last, which is the likeliest to be in the processor's cache.
func (s *spareOutcomes) take() *reference.Outcome {
	last := len(s.list) - 1
	if last < 0 {
		return new(reference.Outcome)
	}
	o := s.list[last]
	s.list[last], s.list, s.room = nil, s.list[:last], s.room-roomIn(o)
	return o
}

// give takes one of which nobody has kept a result, a change or an encoding, other than by a copy.
func (s *spareOutcomes) give(o *reference.Outcome) {
	if s.room+roomIn(o) <= mostSpareRoom {
		clear(o.Results) // which would keep frames in memory
		clear(o.Changes)
		s.list, s.room = append(s.list, o), s.room+roomIn(o)
	}
}
