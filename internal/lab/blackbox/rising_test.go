package main

import (
	"testing"
	"time"
)

func TestJudgeFindsRevisionsThatGoAgainstRealTime(t *testing.T) {
	first := &Call{Op: "put", Key: "a", Outcome: wrote, Rev: 20, Start: 1, End: 2}
	at := func(start time.Duration) Span { return Span{Start: start, End: start + 2} }
	put := func(start time.Duration, rev int64) []*Call {
		return []*Call{first, {Op: "put", Key: "b", Outcome: wrote, Rev: rev, Start: start, End: start + 2}}
	}
	snapshot := func(rev int64) []*Reading { return []*Reading{{Span: at(3), Rev: rev, Fresh: true, Cut: true}} }
	for name, c := range map[string]struct {
		calls    []*Call
		dealings Dealings
		want     int
	}{
		"a later put is higher":       {put(3, 21), Dealings{}, 0},
		"a later put is lower":        {put(3, 19), Dealings{}, 1},
		"an overlapping put is lower": {put(1, 19), Dealings{}, 0},
		"a snapshot has the put":      {put(1, 19), Dealings{Readings: snapshot(20)}, 0},
		"a snapshot is stale":         {put(1, 19), Dealings{Readings: snapshot(19)}, 1},
		"a put is below a snapshot":   {put(6, 30), Dealings{Readings: snapshot(30)}, 1},
		"a later payment is lower":    {put(1, 19), Dealings{Attempts: []*Attempt{{Span: at(5), Outcome: wrote, Rev: 18}}}, 1},
		"a repeat is lower":           {put(1, 19), Dealings{Attempts: []*Attempt{{Span: at(1), Outcome: unknown}, {Span: at(5), Outcome: wrote, Rev: 18}}}, 0},
	} {
		if found := judgeRising(c.calls, &c.dealings); len(found) != c.want {
			t.Errorf("%s: found %q", name, found)
		}
	}
}
