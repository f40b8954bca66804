package store_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// A1740. A witness passes an answer that the version after it bears out.
func TestAFalseFillThatIsGivenUpHidesNoLie(t *testing.T) {
	for name, isInTruePlace := range map[string]bool{"its version stays": false, "a true version takes its place": true} {
		t.Run(name, func(t *testing.T) {
			p := newPlot(t)
			put := func(key string) reference.Link { return new(must(reference.ParseRecord(p.put(key, "1")))).Link() }
			first, between, second, third := put(p.key), put(p.ghost), put(p.key), put(p.key)
			if !isInTruePlace {
				between.Position++
			}
			invented := p.invent(p.lookalike(p.key, between))
			p.fillAndGiveUp(p.falsify(only(recordItem(p.key, invented.Append(nil)), recordItem(p.ghost, nil))))
			p.Wait(time.Minute)
			p.settle()
			if got := p.honest.VersionAfter([]byte(p.key), first.Index, third); got == nil || got.Link() != second {
				t.Errorf("the version after the first is %+v, want %+v", got, second)
			}
			if p.honest.Diverged() || p.honest.store.Err() != nil {
				t.Errorf("the search has stopped the copy, or the store: %v", p.honest.store.Err())
			}
		})
	}
}
