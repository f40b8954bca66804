package session_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

func TestAThawedSessionTakesNoStaleSnapshot(t *testing.T) {
	w := newWorld(t, 2)
	w.do(put("k", "v"))
	w.now, w.frozenFor = w.now+time.Minute, time.Minute
	thawedAt, asks := uint64(w.now), 0
	w.script = func(_ charter.ID, f frame.Frame) bool {
		if ask, ok := f.(*frame.ClaimsAsk); ok {
			if asks++; ask.Query.Through < thawedAt {
				t.Errorf("the snapshot is %v old", time.Duration(thawedAt-ask.Query.Through))
			}
		}
		return false
	}
	w.s.Snapshot(timeout, func(uint64, error) {})
	if w.run(time.Second); asks == 0 {
		t.Error("no snapshot was taken")
	}
}

func TestAFloorGoesByTheUnionsTimeAndNotTheWallClock(t *testing.T) {
	w := newWorld(t, 1)
	w.skew = time.Hour
	_, call := w.intercept(put("k", "v"))
	if ahead := call.Request.Time.Sub(reference.Time(w.now)); ahead < 0 || ahead > time.Second {
		t.Errorf("the floor is %v ahead", ahead)
	}
}

func TestWritesWaitForTheTimeAndAreNotShed(t *testing.T) {
	w := newWorld(t, 1)
	w.isTimeless = true
	if o := w.wait(w.start(put("k", "v")), session.ErrNoTime); errors.Is(o.err, session.ErrOverloaded) || w.shards[0].changes != 0 || w.s.Status(0).KnowsTime {
		t.Errorf("with no time, a put made %d changes and gave %v", w.shards[0].changes, o.err)
	}
	var waiting []*outcome
	for range 200 {
		waiting = append(waiting, w.start(put("k", "v")))
	}
	w.run(3 * time.Second)
	w.isTimeless = false
	for _, o := range waiting {
		w.wait(o, nil)
	}
}

func TestNoAnswerShowsARevisionThatHasNotPassed(t *testing.T) {
	w := newWorld(t, 1)
	wrote, call := w.intercept(put("k", "v"))
	w.isTimeless = true
	w.now += 5 * time.Second // beyond what the councillors have promised
	w.reply(w.members(0)[0], w.order(call))
	read := w.start(get("k"))
	if w.wait(wrote, session.ErrUnknown); !strings.Contains(wrote.err.Error(), "the union's time") {
		t.Errorf("the put does not say why: %v", wrote.err)
	}
	w.wait(read, session.ErrNoTime)
	read = w.start(get("k"))
	w.run(time.Second)
	if w.isTimeless = false; !w.wait(read, nil).Found || w.s.UnderWay() != 0 {
		t.Errorf("a get gave %+v, and %d calls are left", read.Result, w.s.UnderWay())
	}
}

func TestClosingEndsAWaitForTheTime(t *testing.T) {
	w := newWorld(t, 1)
	w.isTimeless = true
	o := w.start(put("k", "v"))
	w.s.Abandon()
	w.wait(o, session.ErrClosed)
}

func TestNoErrorTellsOfAWriteThatHasNotPassed(t *testing.T) {
	w := newWorld(t, 1)
	first, second := put("k", "first"), put("k", "second")
	first.IdempotencyKey, second.IdempotencyKey = "once", "once"
	_, firstCall := w.intercept(first)
	reused, secondCall := w.intercept(second)
	w.isTimeless = true
	w.now += 5 * time.Second
	w.reply(w.members(0)[0], w.order(firstCall, secondCall))
	if w.run(time.Second); reused.ended {
		t.Fatalf("it gave %v, while a later write could still land below the first", reused.err)
	}
	w.isTimeless = false
	w.wait(reused, session.ErrReused)
}

func TestASnapshotThatIsGivenUpWaitsNoMoreForTheTime(t *testing.T) {
	w := newWorld(t, 1)
	w.isTimeless = true
	w.s.Snapshot(session.MaxTimeout, func(uint64, error) {})()
	if w.run(time.Second); w.s.UnderWay() != 0 {
		t.Errorf("%d calls are left", w.s.UnderWay())
	}
}
