package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"
)

// A breach is one way in which a record breaks a promise.
type breach struct {
	promise promise
	call    *Call
	text    string
}

// judge returns every breach in a record.
func judge(calls []*Call) []breach { return judgeRestored(calls, math.MaxInt64) }

// judgeRestored judges the record of a shard whose keys may have been restored at some time.
func judgeRestored(calls []*Call, at ...time.Duration) (found []breach) {
	for _, calls := range byKey(calls) {
		k := keyRecord{calls: calls, restoredAt: at}
		k.gather()
		k.checkValues()
		k.attribute()
		k.checkConditions()
		k.checkOrder()
		if len(k.found) == 0 {
			k.checkBySearch(searchPatience)
		}
		found = append(found, k.found...)
	}
	return found
}

// byKey returns each key's calls, in the order in which they ended.
func byKey(calls []*Call) map[string][]*Call {
	keys := map[string][]*Call{}
	for _, c := range calls {
		keys[c.Key] = append(keys[c.Key], c)
	}
	for _, calls := range keys {
		slices.SortStableFunc(calls, func(a, b *Call) int { return cmp.Compare(a.End, b.End) })
	}
	return keys
}

// A keyRecord judges one key. Revisions give the only order that its writes can have had, so no search is needed.
type keyRecord struct {
	calls    []*Call
	states   []*state // the first is the key before any write
	index    map[int64]int
	complete bool // the last history was served, so no state is missing
	found    []breach

	restoredAt []time.Duration
}

// A state is what the key held from one revision on.
type state struct {
	Version
	shown     *Call         // a call that revealed it
	by        *Call         // the write that made it
	notBefore time.Duration // when it, and all before it, can first have been made
}

func (s *state) live() bool { return s.Op == "put" }

func (k *keyRecord) breaks(p promise, c *Call, format string, args ...any) {
	k.found = append(k.found, breach{p, c, fmt.Sprintf("%v; %s", c, fmt.Sprintf(format, args...))})
}

// claims returns what a call says about the key's revisions.
func claims(c *Call) []Version {
	switch {
	case c.Op == "history":
		return c.Versions
	case c.Outcome == wrote:
		return []Version{{c.Rev, c.Op, c.Firm, c.Value}}
	case c.Outcome == saw && c.Rev != 0:
		return []Version{{c.Rev, "put", "", c.Got}}
	}
	return nil
}

func agree(a, b Version) bool {
	same := func(x, y string) bool { return x == "" || y == "" || x == y }
	return a.Rev == b.Rev && a.Op == b.Op && same(a.Firm, b.Firm) && same(a.Value, b.Value)
}

func holds(history []Version, v Version) bool {
	i, ok := slices.BinarySearchFunc(history, v.Rev, func(v Version, rev int64) int { return cmp.Compare(v.Rev, rev) })
	return ok && agree(history[i], v)
}

// gather collects the states that any answer reveals, and holds them against the key's histories.
func (k *keyRecord) gather() {
	var last *Call
	states := map[int64]*state{0: {Version: Version{Op: "delete"}}}
	for _, c := range k.calls {
		if c.Op == "history" && c.Final && c.answered() {
			last, k.complete = c, true
		}
		for _, v := range claims(c) {
			s := states[v.Rev]
			if s == nil {
				s = &state{Version: v, shown: c}
				states[v.Rev] = s
			}
			if !agree(s.Version, v) || c.Outcome == wrote && s.by != nil {
				k.breaks(linearizable, c, "revision %d was another write to %v", v.Rev, s.shown)
				continue
			}
			s.Firm, s.Value = cmp.Or(s.Firm, v.Firm), cmp.Or(s.Value, v.Value)
			if c.Outcome == wrote {
				s.by = c
			}
		}
	}
	k.index = map[int64]int{}
	for i, rev := range slices.Sorted(maps.Keys(states)) {
		k.states, k.index[rev] = append(k.states, states[rev]), i
	}
	for _, c := range k.calls {
		if n := len(c.Versions); n > 0 && k.index[c.Versions[n-1].Rev] != n {
			k.breaks(historyTrue, c, "it has %d versions, but answers show %d up to its newest", n, k.index[c.Versions[n-1].Rev])
		}
		if last == nil || c.End > last.Start || c.Op == "history" {
			continue
		}
		for _, v := range claims(c) {
			if holds(last.Versions, v) {
				continue
			}
			if c.Outcome == wrote {
				k.breaks(survives, c, "the key's last history lacks it: %v", last)
			}
			k.breaks(final, c, "the key's last history lacks it: %v", last)
		}
	}
}

// checkValues wants a put for each value that was read, at whatever revision.
func (k *keyRecord) checkValues() {
	sent := map[string]bool{"": true}
	for _, c := range k.calls {
		sent[c.Value] = true
	}
	for _, c := range k.calls {
		if c.answered() && !sent[c.Got] {
			k.breaks(notInvented, c, "no call sent that value")
		}
	}
}

// attribute finds a write in doubt for each state that no acknowledged write made.
func (k *keyRecord) attribute() {
	used := map[*Call]bool{}
	for i, s := range k.states[1:] {
		before := k.states[i]
		start := time.Duration(0)
		if s.by != nil {
			start = s.by.Start
		} else if s.live() && s.Value == "" {
			// Only its revision was seen.
		} else if start, s.by = k.maker(s, before, used); s.by == nil {
			k.unexplained(s)
		}
		used[s.by] = true
		s.notBefore = max(before.notBefore, start)
	}
}

func (k *keyRecord) maker(s, before *state, used map[*Call]bool) (first time.Duration, by *Call) {
	for _, c := range k.calls {
		if !c.inDoubt() || !agree(s.Version, Version{s.Rev, c.Op, c.Firm, c.Value}) {
			continue
		}
		if c.Op == "delete" && c.IfRev != always && c.IfRev != before.Rev {
			continue
		}
		if first == 0 || c.Start < first {
			first = c.Start
		}
		if !used[c] && (by == nil || c.IfRev != always) { // a conditional one can serve nowhere else
			by = c
		}
	}
	return first, by
}

func (k *keyRecord) unexplained(s *state) {
	for _, c := range k.calls {
		if c.Op != "put" || c.Value != s.Value || c.Size == 0 {
			continue
		}
		switch {
		case c.Outcome == refused:
			k.breaks(refusedNoTrace, c, "but its value is at revision %d: %v", s.Rev, s.shown)
		case c.Conflict:
			k.breaks(conditions, c, "its condition failed, but its value is at revision %d: %v", s.Rev, s.shown)
		default:
			k.breaks(atMostOnce, c, "its value is also at revision %d: %v", s.Rev, s.shown)
		}
		return
	}
	k.breaks(notInvented, s.shown, "no call can have made the %s at revision %d", s.Op, s.Rev)
}

func (c *Call) allows(s *state) bool {
	switch {
	case c.IfValue != "":
		return s.live() && s.Value == c.IfValue
	case c.IfRev == 0:
		return !s.live()
	}
	return c.IfRev == always || s.live() && s.Rev == c.IfRev
}

func (k *keyRecord) checkConditions() {
	type counts struct{ created, nth int64 }
	at := map[int64]counts{}
	for i, s := range k.states[1:] {
		before := k.states[i]
		if n := at[before.Rev]; s.live() {
			at[s.Rev] = counts{cmp.Or(n.created, s.Rev), n.nth + 1}
		}
		c := s.by
		if c == nil || !k.complete && (c.IfRev <= 0 || c.IfRev > before.Rev) {
			continue // the state before it may be one that nobody saw
		}
		if !c.allows(before) || c.Op == "delete" && !before.live() {
			k.breaks(conditions, c, "it took effect after the %s at revision %d", before.Op, before.Rev)
		}
		if c.WantPrev && c.Outcome == wrote && (before.live() && c.Prev != before.Rev || !before.live() && c.Prev != 0) {
			k.breaks(conditions, c, "its prev_kv is of revision %d, but it followed the %s at %d", c.Prev, before.Op, before.Rev)
		}
	}
	// After each restore, a key that exists may leap once, to one above a multiple of 2³². The first answer that shows it says where.
	var leapt int64
	for _, restoredAt := range k.restoredAt {
		i := slices.IndexFunc(k.calls, func(c *Call) bool { return c.Nth>>32 > leapt && c.End > restoredAt })
		if i < 0 {
			break
		}
		leapt = k.calls[i].Nth >> 32
		shown := at[k.calls[i].Rev]
		before := shown.nth - k.calls[i].Nth&math.MaxUint32
		for rev, n := range at {
			if n.created == shown.created && n.nth > before && before > 0 {
				at[rev] = counts{n.created, n.nth - shown.nth + k.calls[i].Nth}
			}
		}
	}
	for _, c := range k.calls {
		if c.Conflict && c.allows(k.states[k.index[c.Rev]]) {
			k.breaks(conditions, c, "it was told that its condition did not hold")
		}
		if k.complete && c.Nth != 0 && at[c.Rev] != (counts{c.Created, c.Nth}) {
			k.breaks(conditions, c, "create revision and version are %d and %d, and not %v", c.Created, c.Nth, at[c.Rev])
		}
	}
}

// checkOrder gives each answer the earliest state that fits it, and no earlier than that of any answer before it began.
func (k *keyRecord) checkOrder() {
	type mark struct {
		end   time.Duration
		state int
		by    *Call
	}
	floors := []mark{{end: -1}}
	for _, c := range k.calls {
		if !c.answered() {
			continue
		}
		floor := floors[sort.Search(len(floors), func(i int) bool { return floors[i].end >= c.Start })-1]
		i := k.index[c.Rev]
		if c.Rev == 0 && c.Op != "history" {
			if !k.complete && slices.ContainsFunc(k.calls, func(w *Call) bool {
				return w.inDoubt() && w.Start < c.End && (w.Op == "delete") == (c.Outcome == absent)
			}) {
				continue // a write that nobody saw may explain it
			}
			for i = floor.state; i < len(k.states) && k.states[i].live() != (c.Outcome == saw); {
				i++
			}
		}
		p := cmp.Or(map[string]promise{"history": historyTrue, "list": listingTrue}[c.Op], linearizable)
		switch {
		case i == len(k.states) || i < floor.state || i == floor.state && c.Outcome == wrote || c.Rev == 0 && k.states[i].notBefore > c.End:
			k.breaks(p, c, "it began after %v", floor.by)
			if by := k.states[floor.state].by; c.Final && c.Op == "get" && by != nil && by.Outcome == wrote {
				k.breaks(survives, by, "the last read lacks it: %v", c)
				k.breaks(final, by, "the last read lacks it: %v", c)
			}
			continue
		case k.states[i].notBefore > c.End:
			later := k.states[slices.IndexFunc(k.states, func(s *state) bool { return s.notBefore > c.End })]
			k.breaks(p, c, "revision %d was written only afterwards: %v", later.Rev, later.shown)
		}
		if i > floors[len(floors)-1].state {
			floors = append(floors, mark{c.End, i, c})
		}
	}
}

// forgive returns the record without the answers that ended after from and began before until. Writes among them are in doubt.
func forgive(calls []*Call, from, until time.Duration) (rest []*Call) {
	for _, c := range calls {
		switch {
		case c.End < from || c.Start > until || c.Outcome == refused:
			rest = append(rest, c)
		case c.writes():
			doubt := *c
			doubt.Outcome, doubt.Conflict, doubt.Rev, doubt.Nth = unknown, false, 0, 0
			rest = append(rest, &doubt)
		}
	}
	return rest
}

// A setback is what the firms gave up of a shard, by signing a `recover` or founding a successor union. Nothing else excuses a loss.
type setback struct {
	from, signed time.Duration // writes between these may be undone
	earlier      *setback      // of the same shard, or nil
}

// inOrder returns the shard's setbacks through this one.
func (s *setback) inOrder() []*setback {
	if s == nil {
		return nil
	}
	return append(s.earlier.inOrder(), s)
}

// judgeAround judges a record in which shards may have had a setback. Every answer before the firms signed must still be right,
// and afterwards so must all but the writes that they gave up.
func judgeAround(calls []*Call, setbacks map[int]setback) (found []breach) {
	shards := map[int][]*Call{}
	for _, c := range calls {
		shards[c.Shard] = append(shards[c.Shard], c)
	}
	for shard, calls := range shards {
		if s, ok := setbacks[shard]; ok {
			var signed []time.Duration
			for _, s := range s.inOrder() {
				signed = append(signed, s.signed)
				found = append(found, judgeRestored(forgive(calls, s.signed, trialTimeout), signed...)...)
				calls = forgive(calls, s.from, s.signed)
			}
			found = append(found, judgeRestored(calls, signed...)...)
		} else {
			found = append(found, judge(calls)...)
		}
	}
	slices.SortStableFunc(found, func(a, b breach) int { return cmp.Compare(a.call.End, b.call.End) })
	return found
}
