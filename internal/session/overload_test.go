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
)

// A tally is how writes ended.
type tally struct {
	served, inDoubt int
	refusedAfter    []time.Duration // ascending
}

// offerToSlowLeader starts a write at each of 1,000 ticks. The leader answers a call after a delay, and never says Busy.
func offerToSlowLeader(t *testing.T, delay time.Duration) (got tally) {
	t.Helper()
	const writes = 1000
	w := newWorld(t, 1)
	w.do(get("k"))
	due := map[time.Duration][]frame.Call{}
	w.onCalls(func(_ charter.ID, calls []frame.Call) bool {
		due[w.now+delay] = append(due[w.now+delay], calls...)
		return true
	})
	var all []*outcome
	for len(all) < writes || w.s.UnderWay() > 0 {
		if len(all) < writes {
			all = append(all, w.start(put("k", "v")))
		}
		w.run(session.TickEvery)
		w.serveCalls(w.members(0)[0], due[w.now])
	}
	for _, o := range all {
		switch {
		case o.err == nil:
			got.served++
		case errors.Is(o.err, session.ErrRefused):
			got.refusedAfter = append(got.refusedAfter, o.took)
		default:
			got.inDoubt++
		}
	}
	slices.Sort(got.refusedAfter)
	t.Logf("with answers after %v, %d were served, %d refused and %d left in doubt", delay, got.served, len(got.refusedAfter), got.inDoubt)
	return got
}

func TestWritesAreNotSentOnlyToRunOutOfTime(t *testing.T) {
	if got := offerToSlowLeader(t, 2*timeout); got.inDoubt > 50 {
		t.Error("far more writes are in doubt than the window holds")
	}
}

func TestTheExcessOfASlowShardIsRefused(t *testing.T) {
	for _, delay := range []time.Duration{1500 * time.Millisecond, 3 * time.Second} {
		got := offerToSlowLeader(t, delay)
		if got.inDoubt > 0 || got.served < 40 || len(got.refusedAfter) == 0 {
			t.Error("what is sent should be served, and the rest refused")
		} else if median := got.refusedAfter[len(got.refusedAfter)/2]; median > delay {
			t.Errorf("a refusal took %v at the median, which is longer than an answer", median)
		}
	}
}

// An overload can itself have a member replaced. The leaders answer 10 calls in a tick, and are offered three times as many.
func TestANewEpochDoesNotLetInTheExcess(t *testing.T) {
	const capacity = 10
	w := newWorld(t, 1)
	var queue []frame.Call
	w.onCalls(func(_ charter.ID, calls []frame.Call) bool { queue = append(queue, calls...); return true })
	offer := func(ticks, answers int) (longest int) {
		for range ticks {
			for range 3 * capacity {
				w.start(get("k"))
			}
			w.run(session.TickEvery)
			longest = max(longest, len(queue))
			n := min(len(queue), answers)
			w.serveCalls(w.members(0)[0], queue[:n])
			queue = queue[n:]
		}
		return longest
	}
	offer(300, capacity)
	offer(100, 0)
	w.replaceLeader(0)
	queue = nil
	if longest := offer(100, capacity); longest < capacity || longest > 30*capacity {
		t.Errorf("the new leader had at most %d calls", longest)
	}
}

// keysOnOneLineup returns a key of each shard, having given all of them the same line-up.
func (w *world) keysOnOneLineup() []string {
	keys := make([]string, len(w.shards))
	for i := 0; slices.Contains(keys, ""); i++ {
		keys[w.union.Charter().ShardOf(fmt.Append(nil, i))] = fmt.Sprint(i)
	}
	for shard := range charter.Shard(len(keys)) {
		w.succeed(shard, w.members(0))
	}
	return keys
}

func TestManyShardsQueueNoMoreAtTheirLeaderThanOne(t *testing.T) {
	const capacity = 10
	w := newWorld(t, 100)
	keys := w.keysOnOneLineup()
	var queue []frame.Call
	w.onCalls(func(_ charter.ID, calls []frame.Call) bool { queue = append(queue, calls...); return true })
	for tick := range 150 {
		for i := range 3 * capacity {
			w.start(put(keys[(3*capacity*tick+i)%len(keys)], "v"))
		}
		if w.run(session.TickEvery); len(queue) < capacity || tick > 100 && len(queue) > 25*capacity {
			t.Fatalf("at tick %d the leader has %d calls", tick, len(queue))
		}
		for i := range capacity {
			w.serveCalls(w.members(0)[0], queue[i:i+1])
		}
		queue = queue[capacity:]
	}
}

func TestAStalledShardHoldsUpNoOtherOfItsLineup(t *testing.T) {
	w := newWorld(t, 2)
	keys := w.keysOnOneLineup()
	w.onCalls(func(_ charter.ID, calls []frame.Call) bool { return calls[0].Shard == 0 })
	for range 20 {
		w.start(put(keys[0], strings.Repeat("v", 1<<20)))
	}
	w.run(session.TickEvery)
	var last *outcome
	for range 100 {
		last = w.start(put(keys[1], "v"))
	}
	if w.wait(last, nil); last.took > session.TickEvery {
		t.Errorf("a call took %v", last.took)
	}
}

// Another firm's flood makes every answer take a second.
func TestALightClientIsRefusedNothingForTheQueueOfOthers(t *testing.T) {
	if got := offerToSlowLeader(t, time.Second); got.served != 1000 {
		t.Error("every write should be served")
	}
}

// A queuedLeader answers its calls in order, at a fixed rate.
type queuedLeader struct {
	*world
	queue []frame.Call
}

func newQueuedLeader(t *testing.T) *queuedLeader {
	t.Helper()
	l := &queuedLeader{world: newWorld(t, 1)}
	l.onCalls(func(to charter.ID, calls []frame.Call) bool {
		if to == l.members(0)[0] {
			l.queue = append(l.queue, calls...)
		}
		return true
	})
	return l
}

// offer starts so many calls at each tick, and answers so many.
func (l *queuedLeader) offer(d time.Duration, calls, answers int) (started []*outcome) {
	for range d / session.TickEvery {
		for range calls {
			started = append(started, l.start(get("k")))
		}
		l.run(session.TickEvery)
		n := min(len(l.queue), answers)
		l.serveCalls(l.members(0)[0], l.queue[:n])
		l.queue = l.queue[n:]
	}
	return started
}

func TestWhatAPauseHasPiledUpIsServed(t *testing.T) {
	const capacity, load = 15, 10
	for _, pause := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond, 3 * time.Second} {
		for _, failsOver := range []bool{false, true} {
			l := newQueuedLeader(t)
			all := slices.Concat(l.offer(time.Second, load, capacity), l.offer(pause, load, 0))
			if failsOver {
				l.replaceLeader(0)
				l.queue = nil
			}
			all = append(all, l.offer(2*pause+time.Second, load, capacity)...)
			l.offer(time.Second, 0, capacity)
			if failed := slices.DeleteFunc(all, func(o *outcome) bool { return o.ended && o.err == nil }); len(failed) > 0 {
				t.Errorf("after %v (a failover: %t), %d calls failed, such as with %v", pause, failsOver, len(failed), failed[0].err)
			}
		}
	}
}

func TestTheExcessIsRefusedAtOnce(t *testing.T) {
	const capacity = 20
	l := newQueuedLeader(t)
	l.offer(time.Second, capacity/2, capacity)
	during := l.offer(6*time.Second, 3*capacity, capacity)
	l.offer(time.Second, 0, capacity)
	refused := 0
	for _, o := range during {
		if errors.Is(o.err, session.ErrOverloaded) && o.took <= session.TickEvery {
			refused++
		} else if !o.ended || o.err != nil {
			t.Fatalf("a call ended after %v with %v", o.took, o.err)
		}
	}
	if refused > len(during)*2/3 {
		t.Errorf("%d of %d calls were refused", refused, len(during))
	}
}
