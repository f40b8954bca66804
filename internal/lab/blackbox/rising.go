package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// A sighting is an answer that has a revision.
type sighting struct {
	Span
	rev  int64
	what fmt.Stringer
}

// checkRevisionsRise holds all keys and shards to one order: a write that begins after an answer gets a higher revision,
// and a fresh snapshot is no lower than any write that was answered or seen.
func (t *trial) checkRevisionsRise() {
	if len(t.setbacks) > 0 { // a restore may lose revisions
		return
	}
	var dealings Dealings
	if t.bank != nil {
		dealings = t.bank.Dealings
	}
	found := judgeRising(t.record(), &dealings)
	t.rule(serializable, len(found) == 0, "%d revisions are out of order %v", len(found), found[:min(1, len(found))])
}

func judgeRising(calls []*Call, d *Dealings) []string {
	var writes, versions, snapshots, cuts []sighting
	for _, c := range calls {
		if s := (sighting{Span{c.Firm, c.Start, c.End}, c.Rev, c}); c.Rev != 0 && c.writes() && c.Outcome == wrote {
			writes, versions = append(writes, s), append(versions, s)
		} else if c.Op == "get" && c.Outcome == saw {
			versions = append(versions, s)
		}
	}
	began := map[string]Span{} // a repeat may be told what the first attempt did
	for _, a := range d.Attempts {
		if first, ok := began[a.Mark]; !ok || a.Start < first.Start {
			began[a.Mark] = a.Span
		}
	}
	for _, a := range d.Attempts {
		if a.Outcome == wrote {
			writes, versions = append(writes, sighting{began[a.Mark], a.Rev, a}), append(versions, sighting{a.Span, a.Rev, a})
		}
	}
	for _, r := range d.Readings {
		if r.Cut {
			cuts = append(cuts, sighting{r.Span, r.Rev, r})
		}
		if r.Cut && r.Fresh {
			snapshots = append(snapshots, sighting{r.Span, r.Rev + 1, r}) // it may equal a write's
		}
	}
	return append(notAbove(writes, append(cuts, versions...)), notAbove(snapshots, versions)...)
}

// notAbove describes each of some calls whose revision is no higher than that of an answer which came before it began.
func notAbove(calls, answers []sighting) (found []string) {
	slices.SortFunc(answers, func(a, b sighting) int { return cmp.Compare(a.End, b.End) })
	highest := slices.Clone(answers)
	for i := 1; i < len(highest); i++ {
		if highest[i-1].rev > highest[i].rev {
			highest[i] = highest[i-1]
		}
	}
	for _, c := range calls {
		if n := sort.Search(len(answers), func(i int) bool { return answers[i].End >= c.Start }); n > 0 && c.rev <= highest[n-1].rev {
			found = append(found, fmt.Sprintf("%v began after %v", c.what, highest[n-1].what))
		}
	}
	return found
}
