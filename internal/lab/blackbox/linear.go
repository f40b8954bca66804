package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	never     = time.Duration(math.MaxInt64)
	unseen    = -1 // the revision of a write in doubt that no answer names
	maxStates = 1 << 20
)

// A version is what a key holds. The zero version is absence.
type version struct {
	value    string
	revision int64
}

// A search looks for an order of one key's calls that explains every answer. A general
// search is exponential, and this one nearly linear: answers name revisions, which fix
// the order of the writes, and a call that changes nothing can take its place as soon
// as it fits. That leaves a choice only of when writes in doubt take effect.
type search struct {
	calls     []*call // by when they began
	revisions []int64 // all that were seen, in order
	tried     map[string]bool
	furthest  int
	blame     []*call
}

// linearize returns nil if a key's history is linearizable. If not, it returns a call
// that it could find no place for, and any write that came just before that place.
// A history that is too hard to decide counts as one that is not linearizable.
func linearize(history []*call) []*call {
	s, seenAt := search{tried: map[string]bool{}, furthest: -1}, map[string]int64{}
	for _, c := range history {
		if c.answered() && c.Revision > 0 {
			s.revisions = append(s.revisions, c.Revision)
			seenAt[c.shown()] = c.Revision
		}
	}
	for _, c := range history {
		if c.answered() {
			s.calls = append(s.calls, c)
		} else if c.doubtful() { // it may take effect at any later time
			late := *c
			if late.Ended = never; c.Kind == "put" && seenAt[c.Value] > 0 {
				late.Outcome, late.Revision = "ok", seenAt[c.Value]
			}
			s.calls = append(s.calls, &late)
		}
	}
	for _, c := range s.calls {
		if c.wrote() && c.If && c.Expect > 0 { // the answer that named it may have been a lie, and taken out
			s.revisions = append(s.revisions, c.Expect)
		}
	}
	slices.Sort(s.revisions)
	s.revisions = slices.Compact(s.revisions)
	slices.SortFunc(s.calls, func(a, b *call) int { return cmp.Compare(a.Began, b.Began) })
	if s.from(version{}, nil, 0, 0, nil) {
		return nil
	}
	return s.blame
}

// from reports whether the remaining calls can follow a write that left the key at v.
// Those are the ones in open, and all from index begun on. So many revisions are written.
func (s *search) from(v version, write *call, written, begun int, open []int) bool {
	var first *call // the open call that ends first: nothing that begins later can precede it
	for _, i := range open {
		first = earlier(first, s.calls[i])
	}
	for {
		for ; begun < len(s.calls) && (first == nil || s.calls[begun].Began <= first.Ended); begun++ {
			open, first = append(open, begun), earlier(first, s.calls[begun])
		}
		before := len(open)
		if open = slices.DeleteFunc(open, func(i int) bool { return v.explains(s.calls[i]) }); len(open) == before {
			break
		}
		first = nil
		for _, i := range open {
			first = earlier(first, s.calls[i])
		}
	}
	if begun == len(s.calls) && !slices.ContainsFunc(open, func(i int) bool { return !s.calls[i].doubtful() }) {
		return true
	}
	if progress := begun + written; progress > s.furthest {
		s.furthest, s.blame = progress, slices.DeleteFunc([]*call{first, write}, func(c *call) bool { return c == nil })
	}
	state := fmt.Sprint(v, written, begun, open)
	if s.tried[state] || len(s.tried) > maxStates {
		return false
	}
	s.tried[state] = true

	var due int64
	if written < len(s.revisions) {
		due = s.revisions[written]
	}
	place := func(at int, revision int64, written int) bool {
		c, after := s.calls[open[at]], version{}
		if c.Kind == "put" {
			after = version{c.Value, revision}
		}
		return s.from(after, c, written, begun, slices.Concat(open[:at], open[at+1:]))
	}
	for at, i := range open {
		if c := s.calls[i]; c.wrote() && c.Revision == due && v.admits(c) && place(at, due, written+1) {
			return true
		}
	}
	alike := map[call]bool{} // nobody saw the values of writes in doubt, so one of a sort will do
	for at, i := range open {
		c := s.calls[i]
		sort := call{Kind: c.Kind, If: c.If, Expect: c.Expect}
		if !c.doubtful() || alike[sort] || !v.admits(c) {
			continue
		}
		alike[sort] = true
		if c.Kind == "put" && due > 0 && place(at, due, written+1) || // a conflict may have named its revision
			(c.Kind == "delete" || v == version{}) && place(at, unseen, written) {
			return true
		}
	}
	return false
}

func earlier(a, b *call) *call {
	if a != nil && a.Ended <= b.Ended {
		return a
	}
	return b
}

// explains reports whether c changed nothing, and got the answer that it would get at v.
func (v version) explains(c *call) bool {
	switch c.Outcome {
	case "absent":
		return v == version{} && c.Kind != "put" && !c.If
	case "conflict":
		return c.If && c.Revision == v.revision && c.Revision != c.Expect && (c.Saw == "" || c.Saw == v.value)
	}
	return c.Outcome == "ok" && c.Kind == "get" && v == version{c.Value, c.Revision}
}

// admits reports whether a write would take effect at v.
func (v version) admits(c *call) bool {
	return (c.Kind == "put" || v != version{}) && (!c.If || c.Expect == v.revision)
}
