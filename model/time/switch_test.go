package timemodel

import "testing"

// wroteAhead gives a key a write that the old rules answered, when their time led the councillors' by so much.
func (w *world) wroteAhead(key int, lead int64) (revision int64) {
	k := w.keys[key]
	c := &call{via: w.gateways[2], revision: k.shard.next(year + w.now + lead), stakes: []stake{{k, false}}}
	w.calls, k.versions, k.shard.oldHigh = append(w.calls, c), append(k.versions, version{c.revision, c}), c.revision
	return c.revision
}

func TestTheSwitchStartsAboveEveryShard(t *testing.T) {
	for _, lead := range []int64{300 * ms, day} {
		for _, fault := range []string{backdated, stale} {
			expectMended(t, setting{without: "start"}, fault, func(w *world) {
				w.start = w.wroteAhead(0, lead) + 1
				w.keys[0].shard.oldHigh = 0 // the start alone must do
				w.put(0, 2)
				w.gateways[1].snapshot()
			})
		}
	}
}

func TestAShardThatReturnsAheadOfTheStartRefusesSnapshotsUntilItsTime(t *testing.T) {
	expectMended(t, setting{without: "ahead refuses"}, stale, func(w *world) {
		w.wroteAhead(0, 5000*ms)
		w.gateways[1].snapshot()
		w.gateways[1].get(w.keys[0])
		w.put(0, 1)
	})
}

// Nothing can prevent this, so a start is gathered from every shard unless the firms choose otherwise.
func TestAShardThatTheStartMissedMayBeAboveOthersLaterWrites(t *testing.T) {
	w := calm(0)
	w.wroteAhead(0, 5000*ms)
	w.put(0, 2)
	if faults := w.run(); !faults[backdated] || len(faults) > 1 {
		t.Error("the limit is not as stated", faults)
	}
}
