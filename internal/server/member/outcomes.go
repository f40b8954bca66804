package member

import "quayside.example/ledgerwatch/reference"

// A server keeps so many outcomes, each with room for at most so many results and versions.
const mostSpareOutcomes, spareResults = 256, 32

// spareOutcomes are those whose memory later entries may use. Otherwise a fifth of all that a server allocates would be outcomes.
type spareOutcomes []*reference.Outcome

// take returns the one that was given last, which is the likeliest to be in the processor's cache.
func (s *spareOutcomes) take() *reference.Outcome {
	last := len(*s) - 1
	if last < 0 {
		return new(reference.Outcome)
	}
	o := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	return o
}

// give takes one of which nobody has kept a result, a change or an encoding, other than by a copy.
func (s *spareOutcomes) give(o *reference.Outcome) {
	if len(*s) < mostSpareOutcomes && max(cap(o.Results), cap(o.Changes)) <= spareResults {
		clear(o.Results) // which would keep frames in memory
		clear(o.Changes)
		*s = append(*s, o)
	}
}
