package main

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestJudge(t *testing.T) {
	call := func(start, end time.Duration, op, value, outcome string, rev int64) *Call {
		c := &Call{Op: op, Key: "k", IfRev: always, Start: start, End: end, Outcome: outcome, Rev: rev}
		if op == "put" {
			c.Value, c.Size = value, 1
		} else {
			c.Got = value
		}
		return c
	}
	with := func(c *Call, change func(*Call)) *Call { change(c); return c }
	history := func(versions ...Version) *Call {
		return &Call{Op: "history", Key: "k", IfRev: always, Final: true, Start: 90, End: 91, Outcome: saw, Rev: versions[len(versions)-1].Rev, Versions: versions}
	}
	putA, putB := call(1, 2, "put", "a", wrote, 5), call(3, 10, "put", "b", wrote, 7)
	a, b, gone := Version{5, "put", "", "a"}, Version{7, "put", "", "b"}, Version{7, "delete", "", ""}
	for _, test := range []struct {
		name   string
		record []*Call
		broken promise
	}{
		{"a read beside a write", []*Call{putA, putB, call(4, 11, "get", "a", saw, 5), history(a, b)}, 0},
		{"a write in doubt applies late", []*Call{putA, call(3, 4, "put", "b", unknown, 0), call(5, 6, "get", "a", saw, 5), history(a, b)}, 0},
		{"a delete in doubt", []*Call{putA, call(3, 4, "delete", "", unknown, 0), call(5, 6, "get", "", absent, 0), history(a, gone)}, 0},
		{"a stale read", []*Call{putA, putB, call(11, 12, "get", "a", saw, 5)}, linearizable},
		{"new and then old", []*Call{putA, putB, call(4, 5, "get", "b", saw, 7), call(6, 7, "get", "a", saw, 5)}, linearizable},
		{"falsely absent", []*Call{putA, call(3, 4, "get", "", absent, 0), call(5, 6, "delete", "", wrote, 7)}, linearizable},
		{"absent and then back", []*Call{putA, call(3, 4, "delete", "", unknown, 0), call(5, 6, "get", "", absent, 0), call(7, 8, "get", "a", saw, 5), history(a, gone)}, linearizable},
		{"a read from the future", []*Call{call(1, 2, "get", "b", saw, 7), putB}, linearizable},
		{"a lost write", []*Call{putA, putB, history(b)}, survives},
		{"a value that was read is lost", []*Call{call(1, 2, "put", "a", unknown, 0), call(2, 3, "get", "a", saw, 5), putB, history(b)}, final},
		{"an invented value", []*Call{putA, call(3, 4, "get", "x", saw, 6)}, notInvented},
		{"an invented value at a true revision", []*Call{putA, call(3, 4, "get", "x", saw, 5)}, notInvented},
		{"a refused write applies", []*Call{putA, call(3, 4, "put", "b", refused, 0), history(a, b)}, refusedNoTrace},
		{"a write applies twice", []*Call{putA, putB, call(11, 12, "get", "a", saw, 9)}, atMostOnce},
		{"a false condition", []*Call{putA, with(call(3, 4, "put", "b", wrote, 7), func(c *Call) { c.IfRev = 0 }), history(a, b)}, conditions},
		{"a false conflict", []*Call{putA, with(call(3, 4, "put", "b", saw, 5), func(c *Call) { c.IfRev, c.Conflict = 5, true })}, conditions},
		{"a listing lacks a key", []*Call{putA, call(3, 4, "list", "", absent, 0)}, listingTrue},
	} {
		found := judge(test.record)
		if test.broken == 0 && found != nil || test.broken != 0 && !slices.ContainsFunc(found, func(b breach) bool { return b.promise == test.broken }) {
			t.Errorf("%s: want promise %d broken, got %v", test.name, test.broken, found)
		}
	}
}

func TestOnlyWhatTheFirmsGaveUpIsExcused(t *testing.T) {
	put := func(at time.Duration) *Call {
		return &Call{Op: "put", Key: "k", Value: "a", Size: 1, IfRev: always, Start: at, End: at + 1, Outcome: wrote, Rev: 5}
	}
	miss := func(at time.Duration) *Call {
		return &Call{Op: "get", Key: "k", IfRev: always, Start: at, End: at + 1, Outcome: absent}
	}
	for _, test := range []struct {
		name    string
		record  []*Call
		shard   int
		excused bool
	}{
		{"a write since the backups", []*Call{put(15), miss(25)}, 0, true},
		{"a write before the backups", []*Call{put(5), miss(25)}, 0, false},
		{"a wrong answer before the firms signed", []*Call{put(12), miss(15)}, 0, false},
		{"a write after the firms signed", []*Call{put(22), miss(25)}, 0, false},
		{"a write of another shard", []*Call{put(15), miss(25)}, 1, false},
	} {
		if found := judgeAround(test.record, map[int]setback{test.shard: {from: 10, signed: 20}}); (found == nil) != test.excused {
			t.Errorf("%s: want excused to be %v, got %v", test.name, test.excused, found)
		}
	}
}

func TestAVersionLeapsOnlyOnceAndAfterARestore(t *testing.T) {
	const leapt = 1<<32 + 1
	for _, test := range []struct {
		counts  [3]int64
		shard   int
		isRight bool
	}{{[3]int64{1, leapt, leapt + 1}, 0, true}, {[3]int64{1, leapt, leapt + 1}, 1, false}, {[3]int64{1, leapt, 3}, 0, false}, {[3]int64{1, leapt, leapt}, 0, false}, {[3]int64{leapt, leapt + 1, leapt + 2}, 0, false}} {
		history := &Call{Op: "history", Key: "k", IfRev: always, Final: true, Start: 90, End: 91, Outcome: saw, Rev: 3}
		record := []*Call{history}
		for i, nth := range test.counts {
			at, rev, value := time.Duration(1+30*i), int64(1+i), string(rune('a'+i))
			history.Versions = append(history.Versions, Version{rev, "put", "", value})
			record = append(record, &Call{Op: "put", Key: "k", Value: value, Size: 1, IfRev: always, Start: at, End: at + 1, Outcome: wrote, Rev: rev},
				&Call{Op: "get", Key: "k", Got: value, IfRev: always, Start: at + 2, End: at + 3, Outcome: saw, Rev: rev, Created: 1, Nth: nth})
		}
		if found := judgeAround(record, map[int]setback{test.shard: {from: 10, signed: 20}}); (found == nil) != test.isRight {
			t.Errorf("%+v gives %v", test, found)
		}
	}
}

func TestPlantsAreFoundAlsoAfterASetback(t *testing.T) {
	versions := []Version{{5, "put", "f1", "a"}, {7, "put", "f1", "b"}, {9, "put", "f1", "c"}}
	record := []*Call{{Op: "history", Key: "k", Shard: 3, IfRev: always, Final: true, Start: 90, End: 91, Outcome: saw, Rev: 9, Versions: versions}}
	for i, v := range versions {
		at := time.Duration(10 + 10*i)
		record = append(record, &Call{Op: "put", Key: "k", Shard: 3, Firm: v.Firm, Value: v.Value, Size: 1, IfRev: always, Start: at, End: at + 1, Outcome: wrote, Rev: v.Rev})
	}
	for _, setbacks := range []map[int]setback{nil, {3: {signed: 15}}} {
		k, ok := sample(record, setbacks)
		if found := judgeAround(record, setbacks); !ok || found != nil {
			t.Fatalf("with %v: found a key: %v; breaches: %v", setbacks, ok, found)
		}
		if missed := missedPlants(k, setbacks); missed != nil {
			t.Errorf("with %v the judge misses %q", setbacks, missed)
		}
		if missed := missedPlants(k, map[int]setback{3: {signed: 80}}); !slices.Contains(missed, "lost write") {
			t.Errorf("a judge that excuses every write misses only %q", missed)
		}
	}
}

// The puts all overlap, and no order of them explains the get, so the search would try every one.
func TestASearchThatDoesNotFinishIsUndecided(t *testing.T) {
	var k keyRecord
	for i := range 60 {
		k.calls = append(k.calls, &Call{Op: "put", Value: fmt.Sprint(i), IfRev: always, Outcome: wrote, End: 10})
	}
	k.calls = append(k.calls, &Call{Op: "get", Outcome: absent, Start: 20, End: 30})
	if k.checkBySearch(time.Millisecond); len(k.found) != 1 || k.found[0].promise != undecided {
		t.Errorf("the judge finds %v", k.found)
	}
}

// The get has the value of the put that began first, which only a late try of a plain search would put last.
func TestASearchOfManyOverlappingWritesFinishes(t *testing.T) {
	var calls []*Call
	for i := range 60 {
		calls = append(calls, &Call{Op: "put", Value: fmt.Sprint(i), IfRev: always, Outcome: wrote, Rev: int64(60 - i), Start: time.Duration(i), End: 100})
	}
	k := keyRecord{calls: append(calls, &Call{Op: "get", Outcome: saw, Got: "0", Start: 200, End: 300})}
	if k.checkBySearch(5 * time.Second); k.found != nil {
		t.Errorf("the judge finds %v", k.found)
	}
}

func TestASearchKeepsTheReadThatIsStale(t *testing.T) {
	k := keyRecord{calls: []*Call{
		{Op: "put", Value: "a", IfRev: always, Outcome: wrote, Start: 10, End: 20},
		{Op: "get", Outcome: absent, Start: 0, End: 25},
		{Op: "get", Outcome: absent, Start: 30, End: 40},
		{Op: "get", Outcome: absent, Start: 0, End: 50},
	}}
	if k.checkBySearch(time.Minute); len(k.found) != 1 || k.found[0].promise != linearizable {
		t.Errorf("the judge finds %v", k.found)
	}
}
