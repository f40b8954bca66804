package session_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
)

// H1760. What the pause has piled up comes only after it, from the callers.
func TestWhatAPauseOfTheClientHasPiledUpIsServed(t *testing.T) { pauseClient(t, 0) }

// H1821.
func TestAPauseIsExcusedAtAShardThatWasQuiet(t *testing.T) {
	pauseClient(t, 600*time.Millisecond)
}

func pauseClient(t *testing.T, quiet time.Duration) {
	const capacity, load, pause = 15, 10, 3 * time.Second
	for _, unanswered := range []int{0, load} {
		l := newQueuedLeader(t)
		all := slices.Concat(l.offer(time.Second, load, capacity), l.offer(quiet, 0, capacity), l.offer(session.TickEvery, unanswered, 0))
		l.now += pause
		l.offer(session.TickEvery, 0, capacity)
		piled := load * int(pause/session.TickEvery)
		all = slices.Concat(all, l.offer(session.TickEvery, piled, capacity), l.offer(2*pause+time.Second, load, capacity))
		l.offer(time.Second, 0, capacity)
		if failed := slices.DeleteFunc(all, func(o *outcome) bool { return o.ended && o.err == nil }); len(failed) > 0 {
			t.Errorf("with %d calls under way in the pause, %d failed, such as with %v", unanswered, len(failed), failed[0].err)
		}
	}
}

// H1763. The payments that need none of the paused shards keep the gate at work.
func TestPaymentsThatWaitedForPausedShardsAreMade(t *testing.T) {
	const shards, load, capacity, stepTicks, pausesAt, pauseTicks = 32, 4, 36, 3, 75, 150
	b, random := newBank(t, shards), rand.New(rand.NewPCG(1, 1))
	var queue []frame.Call
	var all []*txnOutcome
	due, tick := map[int][]frame.Call{}, 0
	b.onCalls(func(to charter.ID, calls []frame.Call) bool {
		isCopy := func(c frame.Call) bool { return to != b.members(c.Shard)[0] }
		due[tick+stepTicks] = append(due[tick+stepTicks], slices.DeleteFunc(calls, isCopy)...)
		return true
	})
	for ; tick < pausesAt+3*pauseTicks || b.s.UnderWay() > 0; tick++ {
		for len(all) < load*min(tick, pausesAt+3*pauseTicks) {
			payment := b.payment(random.IntN(shards), fmt.Sprint(len(all)))
			payment.Then[0], payment.Then[1] = b.add(random.IntN(shards/2), 1), b.add(shards/2+random.IntN(shards/2), 1)
			all = append(all, b.begin(payment))
		}
		b.run(session.TickEvery)
		room, isPaused := capacity, tick >= pausesAt && tick < pausesAt+pauseTicks
		queue = slices.DeleteFunc(append(queue, due[tick]...), func(c frame.Call) bool {
			if room == 0 || isPaused && c.Shard%4 != 0 {
				return false
			}
			room--
			b.serveCalls(b.members(c.Shard)[0], []frame.Call{c})
			return true
		})
	}
	if failed := slices.DeleteFunc(all, func(o *txnOutcome) bool { return o.ended && o.err == nil }); len(failed) > 0 {
		t.Errorf("%d payments failed, such as with %v", len(failed), failed[0].err)
	}
}

// H3240. A client takes a second to read what its pause has piled up.
func TestAPileThatComesBitByBitIsNoFlood(t *testing.T) {
	const capacity, load, pause = 15, 10, 3 * time.Second
	l := newQueuedLeader(t)
	all := l.offer(time.Second, load, capacity)
	l.now += pause
	all = slices.Concat(all, l.offer(pause/3, 4*load, capacity), l.offer(2*pause, load, capacity))
	l.offer(time.Second, 0, capacity)
	if failed := slices.DeleteFunc(all, func(o *outcome) bool { return o.ended && o.err == nil }); len(failed) > 0 {
		t.Errorf("%d calls failed, such as with %v", len(failed), failed[0].err)
	}
}
