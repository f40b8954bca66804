package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"
)

// Transactions and gets are strictly serializable if one order of them all explains every answer, and respects real time.
// That need not be the order of their revisions, which wrong clocks can turn round. There is such an order unless these form a circle:
//
//   - A call that was answered comes before one that began later.
//   - A read comes after the version that it saw and all earlier ones, and before all later ones.
//   - So does a put or a delete. Adds commute, so two of them are in no order by themselves.

// An event is a call, or a helper that stands for many calls and so keeps the edges few.
type event struct {
	call fmt.Stringer // nil for a helper
	Span
	before []*event

	isOnPath, isCleared bool
}

func (e *event) precedes(later *event) { e.before = append(e.before, later) }

// A lineage has, for each count of a key's versions, a helper that follows so many, and one that precedes the rest.
type lineage struct{ after, before []*event }

func newLineage(writers []*event) (l lineage) {
	for range len(writers) + 1 {
		l.after, l.before = append(l.after, new(event)), append(l.before, new(event))
	}
	for i, w := range writers {
		w.precedes(l.after[i+1])
		l.after[i].precedes(l.after[i+1])
		l.before[i].precedes(w)
		l.before[i].precedes(l.before[i+1])
	}
	return l
}

// place puts an event after so many versions, and before those from another on.
func (l lineage) place(e *event, seen, missed int) {
	if l.after != nil {
		l.after[seen].precedes(e)
		e.precedes(l.before[missed])
	}
}

// addsTo reports whether an attempt changes a key by an add.
func (a *Attempt) addsTo(key string) bool { return len(a.If) <= 1 && (key == a.From || key == a.To) }

// applied returns the payments that were made, by revision. One lasts until its first answer, if it has had any.
func (b *books) applied() map[int64]*event {
	made := map[int64]*event{b.Opening[0].Rev: {call: new(Attempt)}}
	for _, a := range b.Attempts {
		record := b.at(a.Record, math.MaxInt64)
		if record.Deleted || record.Value != a.Mark {
			continue
		}
		if made[record.Rev] == nil {
			made[record.Rev] = &event{call: a, Span: Span{Start: a.Start, End: math.MaxInt64}}
		}
		if e := made[record.Rev]; a.Outcome == wrote && a.End < e.End {
			e.call, e.End = a, a.End
		}
	}
	return made
}

func (b *books) checkSerialOrder() {
	made, lineages := b.applied(), map[string]lineage{}
	for key, versions := range b.versions {
		var writers []*event
		for _, v := range versions {
			writers = append(writers, cmp.Or(made[v.Rev], &event{call: new(Attempt)}))
			made[v.Rev] = writers[len(writers)-1]
		}
		lineages[key] = newLineage(writers)
	}
	var calls []*event
	for _, rev := range slices.Sorted(maps.Keys(made)) {
		e, a := made[rev], made[rev].call.(*Attempt)
		for _, key := range slices.DeleteFunc(a.keys(), a.addsTo) {
			lineages[key].place(e, countThrough(b.versions[key], rev-1), countThrough(b.versions[key], rev))
		}
		calls = append(calls, e)
	}
	for _, r := range b.Readings {
		if r.concerns() != serializable {
			continue
		}
		e := &event{call: r, Span: r.Span}
		for _, key := range r.Keys {
			seen := countThrough(b.versions[key], r.Rev)
			lineages[key].place(e, seen, seen)
		}
		calls = append(calls, e)
	}
	orderInTime(calls)
	for _, e := range calls {
		if circle := e.findCircle(nil); circle != nil {
			b.breach(serializable, "each of these must come before the next, and the last before the first: %s", describeCircle(circle))
			return
		}
	}
}

// orderInTime has each call precede those that began after it had ended.
func orderInTime(calls []*event) {
	byEnd := slices.SortedFunc(slices.Values(calls), func(a, b *event) int { return cmp.Compare(a.End, b.End) })
	ended := newLineage(byEnd).after
	countEnded := func(by time.Duration) int {
		return sort.Search(len(byEnd), func(i int) bool { return byEnd[i].End >= by })
	}
	for _, e := range calls {
		ended[countEnded(e.Start)].precedes(e)
	}
}

// findCircle searches depth first, from the end of a path.
func (e *event) findCircle(path []*event) []*event {
	if e.isOnPath {
		return path[slices.Index(path, e):]
	} else if e.isCleared {
		return nil
	}
	e.isOnPath, path = true, append(path, e)
	for _, later := range e.before {
		if circle := later.findCircle(path); circle != nil {
			return circle
		}
	}
	e.isOnPath, e.isCleared = false, true
	return nil
}

func describeCircle(circle []*event) string {
	var calls []string
	for _, e := range circle {
		if e.call != nil {
			calls = append(calls, e.call.String())
		}
	}
	return fmt.Sprintf("%.2000s", strings.Join(calls, "; "))
}
