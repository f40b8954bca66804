package session_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

func TestALostLeaderCostsOnlyTheNewEpoch(t *testing.T) {
	for _, closes := range []bool{true, false} {
		for _, change := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, time.Second} {
			w := newWorld(t, 1)
			w.do(put("k", "v"))
			leader := w.members(0)[0]
			w.dead[leader], w.silent[leader] = closes, true
			w.silent[w.union.Charter().Councillors()[0]] = true
			w.onCalls(func(_ charter.ID, calls []frame.Call) bool { return calls[0].Epoch == 1 })
			o := w.start(put("k", "w"))
			w.run(change)
			w.replaceLeader(0)
			if w.wait(o, nil); o.took > change+100*time.Millisecond || w.shards[0].changes != 2 {
				t.Errorf("an epoch after %v cost %v, and left %d versions", change, o.took, w.shards[0].changes)
			}
		}
	}
}

func TestFollowersCarryCallsWhileTheLeaderDoesNot(t *testing.T) {
	for name, most := range map[string]time.Duration{"closes": 0, "ignores": 300 * time.Millisecond, "says busy": 400 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			m := w.members(0)
			w.onCalls(func(to charter.ID, calls []frame.Call) bool {
				if to == m[0] && name == "closes" {
					w.closed(to)
				} else if to == m[0] && name == "says busy" {
					w.busy(to, calls)
				}
				return to == m[0]
			})
			if first, second := w.do(put("k", "v")), w.do(get("k")); first.took > most || second.took > 0 {
				t.Errorf("calls took %v and then %v", first.took, second.took)
			}
			w.script = nil
			w.do(get("k"))
			before := w.calls[m[1]]
			if w.do(get("k")); w.calls[m[1]] != before || w.calls[m[2]] != before {
				t.Errorf("calls still go through the followers: %v", w.calls)
			}
		})
	}
}

func TestEpochsAreLearntWithoutTheCouncil(t *testing.T) {
	for name, most := range map[string]time.Duration{"silent": 300 * time.Millisecond, "withholding": 1100 * time.Millisecond} {
		w := newWorld(t, 1)
		w.script = func(to charter.ID, _ frame.Frame) bool {
			isCouncillor := w.union.Charter().Is(to, charter.Councillor)
			if isCouncillor && name == "withholding" {
				w.tell(to, &frame.Decisions{Polled: true, Voting: true, Height: 1 << 40})
			}
			return isCouncillor
		}
		if o := w.do(get("k")); o.took > most {
			t.Errorf("with a %s council, a call took %v", name, o.took)
		}
	}
}

func TestALostFrameIsSentAgainWhole(t *testing.T) {
	w := newWorld(t, 1)
	var all []*outcome
	for i := range 2 * reference.Window {
		all = append(all, w.start(put(fmt.Sprint(i), "v")))
	}
	w.intercept(get("k"))
	for _, o := range all {
		if w.wait(o, nil); o.took > 400*time.Millisecond {
			t.Fatalf("a call took %v", o.took)
		}
	}
}

func TestWritesThatWaitForANumberHoldUpNoRead(t *testing.T) {
	w := newWorld(t, 1)
	w.intercept(put("lost", "v"))
	var last *outcome
	for i := range reference.Window {
		last = w.start(put(fmt.Sprint(i), "v"))
	}
	if o := w.do(get("k")); o.took > 0 || last.ended {
		t.Errorf("the read took %v; the write beyond the window has ended: %v", o.took, last.ended)
	}
	w.wait(last, nil)
}

func TestLargeValuesGoInSeveralFrames(t *testing.T) {
	w, largest := newWorld(t, 1), 0
	w.onCalls(func(_ charter.ID, calls []frame.Call) bool { largest = max(largest, len(calls)); return false })
	for range 12 {
		w.start(put("k", strings.Repeat("v", reference.MaxValue)))
	}
	if w.settle(); w.shards[0].changes != 12 || largest > reference.MaxValues/reference.MaxValue {
		t.Errorf("%d were written, and one frame had %d", w.shards[0].changes, largest)
	}
}

func TestAStalledShardIsSentLittle(t *testing.T) {
	w := newWorld(t, 1)
	w.onCalls(func(charter.ID, []frame.Call) bool { return true })
	const calls = 500
	for range calls {
		w.start(get("k"))
	}
	w.run(time.Second)
	w.run(5 * time.Second)
	late := w.start(put("k", "v"))
	w.run(time.Second)
	w.s.Abandon()
	m := w.members(0)
	if w.wait(late, session.ErrRefused); w.calls[m[0]] > calls+10 || w.calls[m[1]] > 10 {
		t.Errorf("sent %v for %d calls", w.calls, calls)
	}
}

func TestASlowShardIsSentFewCopiesOfALargeValue(t *testing.T) {
	w := newWorld(t, 1)
	w.onCalls(func(charter.ID, []frame.Call) bool { return true })
	w.start(put("k", strings.Repeat("v", reference.MaxValue)))
	m := w.members(0)
	if w.run(1500 * time.Millisecond); w.calls[m[1]] == 0 || w.calls[m[2]] == 0 {
		t.Errorf("the followers have not been asked: %v", w.calls)
	}
	if w.run(7 * time.Second); w.calls[m[0]]+w.calls[m[1]]+w.calls[m[2]] > 7 {
		t.Errorf("sent %v for one call", w.calls)
	}
}

// The leader answers 40 calls in a tick, queues 200, and says Busy of the rest. It is offered three times as many.
func TestOverloadIsRefusedQuicklyAndEnds(t *testing.T) {
	const capacity, room = 40, 200
	w := newWorld(t, 1)
	leader := w.members(0)[0]
	var queue []frame.Call
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		n := min(len(calls), room-len(queue))
		queue = append(queue, calls[:n]...)
		w.busy(to, calls[n:])
		return true
	})
	offer := func(each, ticks int) (all []*outcome) {
		for range ticks {
			for i := range each / 2 {
				all = append(all, w.start(get("k")), w.start(put(fmt.Sprint(i), "v")))
			}
			w.run(session.TickEvery)
			n := min(len(queue), capacity)
			w.serveCalls(leader, queue[:n])
			queue = queue[n:]
		}
		return all
	}
	const ticks = 100
	offer(3*capacity, ticks)
	clear(w.calls)
	during := offer(3*capacity, ticks)
	sent := w.calls[leader] + w.calls[w.members(0)[1]] + w.calls[w.members(0)[2]]
	offer(capacity/2, ticks/4)
	after := offer(capacity/2, ticks/4)

	served := 0
	for _, o := range during {
		if o.err == nil {
			served++
		}
		if o.err != nil && !errors.Is(o.err, session.ErrOverloaded) || !o.ended {
			t.Fatalf("in the overload: %+v", o)
		}
	}
	slices.SortFunc(during, func(a, b *outcome) int { return int(a.took - b.took) })
	median := during[len(during)/2].took
	t.Logf("served %d of a possible %d, with %d sent; a call took %v at the median, and %v at worst", served, capacity*ticks, sent, median, during[len(during)-1].took)
	if served < capacity*ticks*9/10 || sent > capacity*ticks*12/10 || median > 300*time.Millisecond {
		t.Error("the overload is not shed well")
	}
	for _, o := range after {
		if w.wait(o, nil); o.took > session.TickEvery {
			t.Fatalf("half a second after the overload, a call took %v", o.took)
		}
	}
}

// The leader answers 40 calls in a tick, and queues the rest without a word. It is offered three times as many.
func TestAQueueThatNobodyReportsStaysShort(t *testing.T) {
	const capacity = 40
	w := newWorld(t, 1)
	var queue []frame.Call
	w.onCalls(func(_ charter.ID, calls []frame.Call) bool { queue = append(queue, calls...); return true })
	for tick := range 300 {
		for range 3 * capacity {
			w.start(get("k"))
		}
		w.run(session.TickEvery)
		if len(queue) < capacity || tick > 150 && len(queue) > 20*capacity {
			t.Fatalf("at tick %d the leader has %d calls", tick, len(queue))
		}
		w.serveCalls(w.members(0)[0], queue[:capacity])
		queue = queue[capacity:]
	}
}
