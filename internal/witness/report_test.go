package witness

import (
	"testing"

	"quayside.example/ledgerwatch/chain"
)

// A server that has lost its disk starts at number 1, and may sign a refusal there before it is shown
// a higher number. A witness that joined its old line at a checkpoint must not say "coming" for ever.
func TestPositionIsComingOnlyIfSomethingWillBeReplayedForIt(t *testing.T) {
	t.Parallel()
	for _, position := range []uint64{5, 6, 7} {
		r := &run{first: 6, origin: unseen}
		r.last.stream, r.last.Position = chain.Stream{Number: 4}, 100
		a := &audit{shard: &shard{}}
		a.verified.runs = []*run{r}
		if place, _ := a.seek(chain.Stream{Number: 1}, position); (place == coming) != r.incomplete() {
			t.Errorf("position %d is in place %d, and a replay is due: %v", position, place, r.incomplete())
		}
	}
}
