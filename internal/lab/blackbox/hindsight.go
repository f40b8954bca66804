package main

import (
	"cmp"
	"slices"
	"time"
)

// Hindsight is what the callers have been told by some moment. No call that begins later may go back behind it.
// Revisions of unrelated writes need not follow real time, so it is kept for each key. Real time across keys is judged in serial.go.
type hindsight struct {
	*books
	told        map[string]int64 // the revision of each key's newest version that an answer has shown
	implied     map[string]int64 // or that belongs to a transaction of which an answer has shown a part
	newest, cut int64            // the highest of those, and the highest cut-off
}

// checkRealTime goes through the beginnings and ends of all answered calls, in order of time.
func (b *books) checkRealTime() {
	type moment struct {
		at time.Duration
		do func()
	}
	h := &hindsight{books: b, told: map[string]int64{}, implied: map[string]int64{}}
	var beginnings, ends []moment
	for _, a := range b.Attempts {
		switch a.Outcome {
		case short:
			beginnings = append(beginnings, moment{a.Start, func() { h.checkShort(a) }})
		case wrote, otherwise:
			beginnings = append(beginnings, moment{a.Start, func() { h.checkAttempt(a) }})
			ends = append(ends, moment{a.End, func() { h.learn(a.shown(), a.Rev) }})
		}
	}
	for _, r := range b.Readings {
		if r.Fresh {
			beginnings = append(beginnings, moment{r.Start, func() { h.checkFresh(r) }})
		}
		if r.Cut {
			ends = append(ends, moment{r.End, func() { h.cut = max(h.cut, r.Rev) }})
		}
		ends = append(ends, moment{r.End, func() { h.learn(b.covered(r), r.Rev) }})
	}
	moments := slices.Concat(beginnings, ends)
	slices.SortStableFunc(moments, func(a, b moment) int { return cmp.Compare(a.at, b.at) })
	for _, m := range moments {
		m.do()
	}
}

// shown returns the keys on which an attempt's answer depends.
func (a *Attempt) shown() (keys []string) {
	if a.Outcome == wrote {
		return a.keys()
	}
	for _, c := range a.If {
		keys = append(keys, c.Key)
	}
	return keys
}

func (h *hindsight) learn(keys []string, rev int64) {
	for _, key := range keys {
		seen := h.at(key, rev).Rev
		if seen <= h.told[key] {
			continue
		}
		h.told[key], h.newest = seen, max(h.newest, seen)
		for _, c := range h.between(seen-1, seen) {
			h.implied[c.Key] = max(h.implied[c.Key], seen)
		}
	}
}

// checkAttempt goes by what was shown of each key itself. Adds commute, so one may pass a payment that is still in flight there.
func (h *hindsight) checkAttempt(a *Attempt) {
	for _, key := range a.shown() {
		if a.Rev < h.told[key] {
			h.breach(serializable, "%v, though %s was known to be at %d", a, key, h.told[key])
		}
	}
	if a.Outcome == wrote && a.Rev <= h.cut {
		h.breach(snapshotTrue, "%v, though it began after the cut-off %d", a, h.cut)
	}
}

// checkShort wants a balance that was too low, and that the payer may have had during the call.
func (h *hindsight) checkShort(a *Attempt) {
	if a.If != nil && h.implied[a.Record] != 0 {
		h.breach(paidOnce, "%v, though its record was known to exist", a)
	}
	if !slices.ContainsFunc(h.versions[a.From], func(c Change) bool {
		return c.Rev >= h.implied[a.From] && h.began[c.Rev] < a.End && c.balance()-a.Amount < a.Floor
	}) {
		h.breach(floorsHold, "%v, though it had the funds throughout", a)
	}
}

func (h *hindsight) checkFresh(r *Reading) {
	for _, key := range h.covered(r) {
		if r.Rev < h.implied[key] {
			h.breach(r.concerns(), "%v is stale: %s was known to be at %d", r, key, h.implied[key])
		}
		if c := h.at(key, r.Rev); h.began[c.Rev] > r.End {
			h.breach(r.concerns(), "%v covers %v, which had not been sent", r, c)
		}
	}
	if r.Cut && r.Rev < h.newest {
		h.breach(snapshotTrue, "%v is stale: a write at %d was known", r, h.newest)
	}
}
