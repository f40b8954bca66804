package store

import (
	"slices"
	"sort"
	"time"

	"quayside.example/ledgerwatch/reference"
)

// A deleted key stays in the index for ever, and the head of a queue lies behind all that have left it.
// So a copy remembers its longest runs of deleted keys, and a walk for live keys leaps over them.
//
// They are a cache, in memory. [Store.Maintain] finds them by walks of its own, from where a reader's walk has met a deleted key,
// and from the lowest key that was deleted of late. Any new version cuts its key out of a run.
type deletedRuns struct {
	runs []deletedRun // in order, and apart

	met      []string // where walks have met deleted keys
	lowest   *version // of the deletes since the last survey, or nil
	surveyAt reference.Time
}

// A deletedRun is a span in which the newest version of every key is a final delete, at or below a revision.
type deletedRun struct {
	reference.Span
	through uint64
	keys    int // about how many
}

const (
	mostRuns, mostMet = 32, 8
	// surveyEvery is how often new deletes are looked at.
	surveyEvery = reference.Time(time.Second)
	// surveySteps bounds the rows of the index that one survey passes.
	surveySteps = stepCost / readCost
)

// after returns the place of the first run that ends above a key, and whether it has the key.
func (d *deletedRuns) after(key []byte) (i int, has bool) {
	i = sort.Search(len(d.runs), func(i int) bool { return d.runs[i].To > string(key) })
	return i, i < len(d.runs) && d.runs[i].From <= string(key)
}

// note follows each version that has been run.
func (d *deletedRuns) note(v *version) {
	if i, has := d.after(v.key); has {
		cut, before := reference.Only(v.key), d.runs[i]
		rest := deletedRun{Span: reference.Span{From: cut.To, To: before.To}, through: before.through}
		before.To = cut.From
		d.runs = slices.Replace(d.runs, i, i+1, before, rest)
		d.trim(before.From)
	}
	d.noteDelete(v)
}

func (d *deletedRuns) noteDelete(v *version) {
	if v.isDelete && (d.lowest == nil || string(v.key) < string(d.lowest.key)) {
		d.lowest = v
	}
}

func (d *deletedRuns) meet(key string) {
	if len(d.met) < mostMet && !slices.Contains(d.met, key) {
		d.met = append(d.met, key)
	}
}

// add joins a run with any that it touches.
func (d *deletedRuns) add(run deletedRun) {
	i := sort.Search(len(d.runs), func(i int) bool { return d.runs[i].To >= run.From })
	j := i
	for ; j < len(d.runs) && d.runs[j].From <= run.To; j++ {
		old := &d.runs[j]
		run = deletedRun{reference.Span{From: min(run.From, old.From), To: max(run.To, old.To)}, max(run.through, old.through), run.keys + old.keys}
	}
	d.runs = slices.Replace(d.runs, i, j, run)
	d.trim(run.From)
}

// trim drops empty runs, and the shortest if there are too many. It spares the one that begins at a key, which may be growing.
func (d *deletedRuns) trim(spared string) {
	if d.runs = slices.DeleteFunc(d.runs, func(r deletedRun) bool { return r.From >= r.To }); len(d.runs) <= mostRuns {
		return
	}
	shortest := -1
	for i, r := range d.runs {
		if r.From != spared && (shortest < 0 || r.keys < d.runs[shortest].keys) {
			shortest = i
		}
	}
	d.runs = slices.Delete(d.runs, shortest, shortest+1)
}

// mayLeap reports whether the query picks nothing in a run.
func (w *walker) mayLeap(r *deletedRun) bool { return w.Query.Live && r.through <= w.Query.Through }

// isLeapt reports whether a key is in such a run.
func (w *walker) isLeapt(key []byte) bool {
	i, has := w.deleted.after(key)
	return has && w.mayLeap(&w.deleted.runs[i])
}

// nextStretch returns the first part of a span that is not in such a run. It may be empty.
func (w *walker) nextStretch(from, to string) (string, string) {
	i, _ := w.deleted.after([]byte(from))
	for _, r := range w.deleted.runs[i:] {
		switch {
		case !w.mayLeap(&r):
		case r.From > from:
			return from, min(to, r.From)
		default:
			from = r.To
		}
	}
	return from, to
}

// surveyWithin looks for one run if that is due and there is a budget, and returns the cost.
func (c *Copy) surveyWithin(now reference.Time, budget int) (cost int) {
	d := &c.deleted
	isDue := d.lowest != nil && (now >= d.surveyAt || now+surveyEvery < d.surveyAt) // the clock may be set back
	if budget <= 0 || !isDue && len(d.met) == 0 {
		return 0
	}
	settled := c.Settled()
	if settled < max(uint64(c.stored.clock), c.fetchedClock, c.Compacted(), 1) { // only versions in memory may be above it
		return 0
	}
	unsettled := (&walker{Walk: Walk{Query: &reference.Query{Spans: reference.Spans{reference.Prefix(nil)}, Through: reference.EndOfTime}}, Copy: c}).unstored(settled)
	span := reference.Span{To: reference.EndOfKeys}
	if len(d.met) > 0 {
		span.From, d.met = d.met[0], d.met[1:]
	} else {
		span.From, d.lowest, d.surveyAt = string(d.lowest.key), nil, now+surveyEvery
		for _, v := range unsettled {
			d.noteDelete(v)
		}
	}
	for _, v := range unsettled {
		if key := string(v.key); key >= span.From {
			span.To = min(span.To, key)
		}
	}
	return writeCost*len(c.newVersions) + readCost*c.survey(span, settled)
}

// survey notes the run with which a span begins, and returns how many rows that took. No key there has a version above the revision.
func (c *Copy) survey(span reference.Span, revision uint64) (steps int) {
	q := &reference.Query{Spans: reference.Spans{span}, Through: revision, Live: true}
	w := &walker{Walk: Walk{Query: q, Start: span.From, Stop: reference.EndOfKeys, Lines: 1}, Copy: c}
	w.IsLate = func() bool { return w.steps >= surveySteps }
	if span.From >= span.To || !w.run() {
		return w.steps
	}
	if len(w.extract.Lines) > 0 {
		span.To = string(w.extract.Lines[0].Key)
	} else if w.extract.End < span.To {
		span.To = w.extract.End
		c.deleted.meet(span.To)
	}
	if span.From < span.To {
		c.deleted.add(deletedRun{span, w.passed.through, w.passed.keys})
	}
	return w.steps
}
