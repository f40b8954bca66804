package main

import (
	"maps"
	"slices"
)

// A plant spoils the true record of one key, as a faulty store would. The judge must then find some promises broken.
type plant struct {
	name   string
	breaks []promise
	spoil  func(k sampleKey) []*Call
}

// A sampleKey has an acknowledged put, a later one, and a last history.
type sampleKey struct {
	calls                 []*Call
	older, newer, history *Call
}

var plants = []plant{
	{"stale read", []promise{linearizable}, func(k sampleKey) []*Call {
		return append(slices.Clone(k.calls), &Call{Op: "get", Key: k.older.Key, Shard: k.older.Shard, IfRev: always,
			Start: k.newer.End + 1, End: k.newer.End + 2, Outcome: saw, Rev: k.older.Rev, Got: k.older.Value})
	}},
	{"lost write", []promise{survives, final}, func(k sampleKey) []*Call {
		return k.endingIn(slices.DeleteFunc(slices.Clone(k.history.Versions), func(v Version) bool { return v.Rev == k.older.Rev }))
	}},
	{"repeated write", []promise{atMostOnce}, func(k sampleKey) []*Call { return k.followedBy(k.older.Value) }},
	{"invented value", []promise{notInvented}, func(k sampleKey) []*Call { return k.followedBy("planted") }},
}

// endingIn returns the key's calls with another last history.
func (k sampleKey) endingIn(versions []Version) []*Call {
	calls, history := slices.Clone(k.calls), *k.history
	history.Versions, history.Rev = versions, versions[len(versions)-1].Rev
	calls[slices.Index(calls, k.history)] = &history
	return calls
}

func (k sampleKey) followedBy(value string) []*Call {
	return k.endingIn(append(slices.Clone(k.history.Versions), Version{k.history.Rev + 1, "put", k.older.Firm, value}))
}

// sample finds a key whose two puts no setback excuses.
func sample(calls []*Call, setbacks map[int]setback) (sampleKey, bool) {
	keys := byKey(calls)
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		k := sampleKey{calls: keys[key]}
		for _, c := range k.calls {
			isPut := c.Op == "put" && c.Outcome == wrote && c.Size > 0 && c.Start > setbacks[c.Shard].signed
			switch {
			case isPut && k.older == nil:
				k.older = c
			case isPut && k.older.End < c.Start:
				k.newer = c
			case c.Op == "history" && c.Final && c.Outcome == saw && k.newer != nil:
				k.history = c
				return k, true
			}
		}
	}
	return sampleKey{}, false
}

// missedPlants names the plants that the judge does not find in a key whose record is right.
func missedPlants(k sampleKey, setbacks map[int]setback) (missed []string) {
	for _, p := range plants {
		found := judgeAround(p.spoil(k), setbacks)
		for _, broken := range p.breaks {
			if !slices.ContainsFunc(found, func(b breach) bool { return b.promise == broken }) {
				missed = append(missed, p.name)
			}
		}
	}
	return missed
}
