package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
)

// The books say what every key of a bank must have held at every revision. They are worked out from the opening balances
// and the payments' records alone: a record's value names the attempt that was applied, and its revision says when.
// Each payment moves money and makes none, so whatever agrees with the books sums to what the bank began with.
type books struct {
	*Dealings
	changes  []Change            // in order of revision, and then of key
	versions map[string][]Change // the same, by key
	began    map[int64]time.Duration
	found    []breach
}

// judgeBooks returns the promises that some dealings break.
func judgeBooks(d *Dealings) []breach {
	b := &books{Dealings: d, versions: map[string][]Change{}, began: map[int64]time.Duration{}}
	b.enter(d.Opening...)
	b.replay()
	b.checkStatements()
	b.checkRepeats()
	for _, a := range d.Attempts {
		b.checkAnswer(a)
	}
	for _, r := range d.Readings {
		if b.checkReading(r); r.Since != 0 {
			b.checkSince(r)
		}
	}
	for _, f := range d.Feeds {
		b.checkFeed(f)
	}
	b.checkRealTime()
	b.checkSerialOrder()
	b.blameSTM()
	return b.found
}

func (b *books) breach(p promise, format string, args ...any) {
	b.found = append(b.found, breach{promise: p, text: fmt.Sprintf(format, args...)})
}

func byRevision(a, b Change) int { return cmp.Compare(a.Rev, b.Rev) }

func byRevisionAndKey(a, b Change) int { return cmp.Or(byRevision(a, b), cmp.Compare(a.Key, b.Key)) }

func (b *books) enter(changes ...Change) {
	for _, c := range slices.SortedFunc(slices.Values(changes), byRevisionAndKey) {
		b.changes, b.versions[c.Key] = append(b.changes, c), append(b.versions[c.Key], c)
	}
}

// countThrough says how many of some ordered changes are at or below a revision.
func countThrough(changes []Change, rev int64) int {
	return sort.Search(len(changes), func(i int) bool { return changes[i].Rev > rev })
}

func (b *books) between(after, through int64) []Change {
	return b.changes[countThrough(b.changes, after):countThrough(b.changes, through)]
}

// at returns a key's version at a revision. That of a key which has none yet is a delete at revision 0.
func (b *books) at(key string, rev int64) Change {
	if n := countThrough(b.versions[key], rev); n > 0 {
		return b.versions[key][n-1]
	}
	return Change{Key: key, Deleted: true}
}

func (c Change) balance() int64 {
	n, _ := strconv.ParseInt(c.Value, 10, 64) // what is no number differs from the books
	return n
}

// replay enters each payment that has a record, in order of revision.
func (b *books) replay() {
	marked := map[string][]*Attempt{}
	for _, a := range b.Attempts {
		marked[a.Mark] = append(marked[a.Mark], a)
	}
	for _, record := range slices.SortedFunc(slices.Values(b.Records), byRevision) {
		copies := marked[record.Value]
		if copies == nil || copies[0].Record != record.Key {
			b.breach(paidWhole, "nobody sent the record %v", record)
			continue
		}
		a := copies[0]
		if !slices.ContainsFunc(copies, func(a *Attempt) bool { return a.Outcome == wrote || a.inDoubt() }) {
			b.breach(outcomeTrue, "%v, and yet it was applied at %d", a, record.Rev)
		}
		if _, isTaken := b.began[record.Rev]; isTaken {
			b.breach(serializable, "%v has the revision of another payment", record)
		}
		b.began[record.Rev] = a.Start
		if !b.holds(a, record.Rev-1) {
			b.breach(serializable, "%v was applied at %d, where its comparisons %v did not hold", a, record.Rev, a.If)
		}
		b.enter(b.effects(a, record)...)
	}
}

// effects returns the changes of an attempt that was applied, and judges its floor.
func (b *books) effects(a *Attempt, record Change) []Change {
	changes, rev := []Change{record}, record.Rev
	if a.From != "" {
		left := b.at(a.From, rev).balance() - a.Amount
		if left < a.Floor {
			b.breach(floorsHold, "%v left %d, under its floor of %d", a, left, a.Floor)
		}
		changes = append(changes, Change{Key: a.From, Value: fmt.Sprint(left), Rev: rev},
			Change{Key: a.To, Value: fmt.Sprint(b.at(a.To, rev).balance() + a.Amount), Rev: rev})
	}
	if deletesNothing := a.Memo.Deleted && b.at(a.Memo.Key, rev).Deleted; a.Memo.Key != "" && !deletesNothing {
		changes = append(changes, Change{a.Memo.Key, a.Memo.Value, rev, a.Memo.Deleted})
	}
	for _, slip := range numbered(slipPrefix, a.Slips) {
		changes = append(changes, Change{Key: slip, Value: a.Mark, Rev: rev})
	}
	return changes
}

// holds reports whether all of an attempt's comparisons held at a revision.
func (b *books) holds(a *Attempt, rev int64) bool {
	return !slices.ContainsFunc(a.If, func(want Change) bool {
		switch got := b.at(want.Key, rev); {
		case want.Rev == 0:
			return !got.Deleted
		case a.ByValue:
			return got.Value != want.Value
		default:
			return got.Rev != want.Rev
		}
	})
}

// difference describes the first place at which two lists part. It is empty if they are equal.
func difference(got, want []Change) string {
	for i := range max(len(got), len(want)) {
		if i == len(got) || i == len(want) || got[i] != want[i] {
			return fmt.Sprintf("item %d is %v, and the books have %v", i, got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
		}
	}
	return ""
}

func (b *books) checkStatements() {
	for _, account := range b.Opening {
		got, want := b.Statements[account.Key], slices.Clone(b.versions[account.Key])
		for i := range min(len(got), len(want)-1) {
			if b.Forgetful && got[i].Value == "" {
				want[i].Value = ""
			}
		}
		if why := difference(got, want); why != "" {
			b.breach(paidWhole, "in the history of %s, %s", account.Key, why)
		}
	}
}

func (b *books) checkAnswer(a *Attempt) {
	switch record := b.at(a.Record, math.MaxInt64); {
	case a.Outcome == odd:
		b.breach(outcomeTrue, "%v", a)
	case a.Outcome == wrote && record.Deleted:
		b.breach(outcomeTrue, "%v, but it has no record", a)
	case a.Outcome == wrote && (record.Rev != a.Rev || record.Value != a.Mark):
		b.breach(paidOnce, "%v, and the payment's record is %v", a, record)
	case a.Outcome == otherwise && b.holds(a, a.Rev):
		b.breach(serializable, "%v, where its comparisons %v held", a, a.If)
	case a.Outcome == short && record.Value == a.Mark:
		b.breach(paidOnce, "%v, and yet the payment's record is %v", a, record)
	case a.Outcome == short && (b.at(a.From, a.Rev).balance()-a.Amount >= a.Floor || !b.holds(a, a.Rev)):
		b.breach(floorsHold, "%v, where it had %v, a floor of %d and the comparisons %v", a, b.at(a.From, a.Rev), a.Floor, a.If)
	}
}

// checkRepeats wants one answer for all copies with an idempotency key, which are those that share a mark.
func (b *books) checkRepeats() {
	first := map[string]*Attempt{}
	for _, a := range b.Attempts {
		if !a.answered() || a.If != nil && !a.HasKey {
			continue
		}
		if first[a.Mark] = cmp.Or(first[a.Mark], a); first[a.Mark].Outcome != a.Outcome || first[a.Mark].Rev != a.Rev {
			b.breach(paidOnce, "%v, and its repeat %v", first[a.Mark], a)
		}
	}
}

// covered returns the keys of which a reading speaks, in order.
func (b *books) covered(r *Reading) []string {
	keys := slices.Clone(r.Keys)
	if r.Prefix != "" {
		keys = slices.DeleteFunc(slices.Collect(maps.Keys(b.versions)), func(key string) bool { return !strings.HasPrefix(key, r.Prefix) })
	}
	slices.Sort(keys)
	return keys
}

// concerns names the promise that a reading breaks if it is wrong.
func (r *Reading) concerns() promise {
	if r.Keys != nil && r.Fresh {
		return serializable
	}
	return snapshotTrue
}

func (b *books) checkReading(r *Reading) {
	var want []Change
	for _, key := range b.covered(r) {
		if c := b.at(key, r.Rev); !c.Deleted {
			want = append(want, c)
		}
	}
	if why := difference(r.Records, want); why != "" {
		b.breach(r.concerns(), "in %v, %s", r, why)
	}
}

func (b *books) checkFeed(f *Feed) {
	after := f.After
	for _, batch := range f.Batches {
		why := "it is out of order"
		if batch.Rev >= after && slices.IsSortedFunc(batch.Changes, byRevision) {
			want := slices.Clone(b.between(after, batch.Rev))
			want = slices.DeleteFunc(want, func(c Change) bool { return !strings.HasPrefix(c.Key, f.Prefix) })
			why = difference(slices.SortedFunc(slices.Values(batch.Changes), byRevisionAndKey), want)
		}
		if why != "" {
			b.breach(watchTrue, "in the batch of %s after %d through %d, by %s %s, %s", f.Prefix, after, batch.Rev, batch.Firm, f.Door, why)
		}
		after = batch.Rev
	}
}
