package session_test

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// All calls pass one queue, as behind a full link. Twice what it carries are offered, and started as the bound allows.
func TestManyLineupsQueueNoMoreThanIsAnswered(t *testing.T) {
	const capacity, ticks = 4, 500
	w := newWorldOf(t, 24, 400)
	w.run(time.Second)
	var queue []frame.Call
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		for _, c := range calls {
			if to == w.members(c.Shard)[0] {
				queue = append(queue, c)
			}
		}
		return true
	})
	var started []*outcome
	for tick := 0; tick < ticks || w.s.UnderWay() > 0; tick++ {
		for i := 0; tick < ticks && i < min(2*capacity, w.s.Bound().Room(w.Now())); i++ {
			started = append(started, w.start(put(fmt.Sprint(len(started)), "v")))
		}
		w.run(session.TickEvery)
		for range min(capacity, len(queue)) {
			first := queue[:1]
			queue = queue[1:]
			w.serveCalls(w.members(first[0].Shard)[0], first)
		}
	}
	if len(started) < capacity*ticks*9/10 {
		t.Errorf("only %d calls were started", len(started))
	}
	for i, o := range started {
		if o.err != nil || o.took > time.Second {
			t.Fatalf("call %d of %d ended after %v with %v", i, len(started), o.took, o.err)
		}
	}
}

// All three members answer ever later, as behind a link that is filling.
func TestGetsStayDirectWhileAllMembersAreLate(t *testing.T) {
	w := newWorld(t, 1)
	w.do(put("k", "v"))
	var delay time.Duration
	due, ordered := map[time.Duration][]func(){}, 0
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		for _, c := range calls {
			if !c.Direct {
				ordered++
			} else if to == w.members(0)[0] {
				due[w.now+delay] = append(due[w.now+delay], w.answerDirectly(c))
			}
		}
		return true
	})
	for tick := range 400 {
		delay = time.Duration(min(tick/4+1, 60)) * session.TickEvery
		w.start(session.Op{Kind: reference.Get, Key: []byte("k")})
		w.run(session.TickEvery)
		for _, deliver := range due[w.now] {
			deliver()
		}
		if ordered > 0 {
			t.Fatalf("with answers after %v, a get took the ordered path", delay)
		}
	}
}

// No answer comes in time, so those that come too late are all that tells this queue from an outage.
func TestAnswersToExpiredCallsNarrowTheBound(t *testing.T) {
	const calls = 200
	for _, op := range []session.Op{put("k", "v"), get("k")} {
		w := newWorld(t, 1)
		w.do(put("k", "v"))
		var queue []frame.Call
		w.onCalls(func(_ charter.ID, calls []frame.Call) bool { queue = append(queue, calls...); return true })
		for range calls {
			w.start(op)
		}
		w.run(timeout + time.Second)
		w.serveCalls(w.members(0)[0], queue[:calls])
		if room := w.s.Bound().Room(w.Now()); w.s.UnderWay() > 0 || room >= calls {
			t.Errorf("%d calls are under way, and there is room for %d", w.s.UnderWay(), room)
		}
	}
}

func TestAnswersToExpiredDirectReadsNarrowTheBound(t *testing.T) {
	const calls = 200
	w := newWorld(t, 1)
	w.do(put("k", "v"))
	var answers []func()
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		if to == w.members(0)[0] && calls[0].Direct {
			answers = append(answers, w.answerDirectly(calls[0]))
		}
		return true
	})
	for range calls {
		w.s.Start(session.Op{Kind: reference.Get, Key: []byte("k")}, session.TickEvery, func(*session.Result, error) {})
		w.settle()
	}
	w.run(time.Second)
	for _, deliver := range answers {
		deliver()
	}
	if room := w.s.Bound().Room(w.Now()); len(answers) != calls || room >= calls {
		t.Errorf("after %d answers there is room for %d", len(answers), room)
	}
}
