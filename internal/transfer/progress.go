package transfer

import (
	"fmt"
	"sync/atomic"
)

// Progress is how far a command has got. Any goroutine may read it meanwhile.
type Progress struct {
	stage atomic.Pointer[stage]
}

// A stage is one pass over the keys. It may know how many steps it will take.
type stage struct {
	verb, unit  string
	steps       int64
	keys, taken atomic.Int64
}

// begin starts a stage, such as that in which keys are "fetched" in 64 steps, which are "shards".
func (p *Progress) begin(verb string, steps int64, unit string) {
	p.stage.Store(&stage{verb: verb, unit: unit, steps: steps})
}

func (p *Progress) add(keys int, steps int64) {
	if s := p.stage.Load(); s != nil {
		s.keys.Add(int64(keys))
		s.taken.Add(steps)
	}
}

// String says what has been done in the present stage.
func (p *Progress) String() string {
	s := p.stage.Load()
	switch {
	case s == nil:
		return "no keys yet"
	case s.steps == 0:
		return fmt.Sprintf("%d keys %s", s.keys.Load(), s.verb)
	}
	return fmt.Sprintf("%d keys %s, in %d of %d %s", s.keys.Load(), s.verb, s.taken.Load(), s.steps, s.unit)
}
