package session_test

import (
	"errors"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func awaitingUpgrade(d *charter.Draft) { d.Rules = charter.FourthRules }

// advance moves a shard's clock to a time.
func (w *world) advance(shard charter.Shard, to time.Duration) {
	l := w.shards[shard]
	line := referencetest.Ledger{Charter: w.union.Charter(), Shard: shard, Head: l.machine.Point()}
	e := line.Append(reference.Time(to))
	w.must(l.machine.Pass(e))
	l.entries = append(l.entries, e)
}

// checkTime returns the check of an amendment that sets a term, as a function that runs it for up to some time.
func (w *world) checkTime(term, value string, more ...charter.Change) func(time.Duration) (isOver bool, err error) {
	changes := append([]charter.Change{{Kind: charter.SetTerm, Name: term, Term: value}}, more...)
	check := w.s.CheckTime(chartertest.Amended(w.union.Charter(), changes...))
	return func(d time.Duration) (isOver bool, err error) {
		for end := w.now + d; !isOver && w.now < end; w.run(session.TickEvery) {
			isOver, err = check.Step()
		}
		return isOver, err
	}
}

func TestTheSwitchWaitsUntilTheCouncillorsHavePassedEveryShard(t *testing.T) {
	w := newWorld(t, 4, awaitingUpgrade)
	w.advance(1, time.Minute)
	w.advance(2, time.Hour)
	shown := map[charter.ID]reference.Time{}
	w.script = func(to charter.ID, f frame.Frame) bool {
		if clock, ok := f.(*frame.ShardClock); ok {
			shown[to] = clock.Clock()
		}
		return false
	}
	run := w.checkTime("rules", "5")
	if isOver, err := run(2 * time.Minute); isOver || !errors.Is(err, session.ErrRefused) {
		t.Fatalf("over: %v, with %v, while a shard is ahead", isOver, err)
	}
	for _, id := range w.union.Charter().Councillors() {
		if shown[id] < reference.Time(time.Hour) {
			t.Errorf("councillor %d was shown %v", id, time.Duration(shown[id]))
		}
	}
	w.now = time.Hour
	if isOver, err := run(time.Second); !isOver || err != nil {
		t.Errorf("over: %v, with %v", isOver, err)
	}
}

// stopShards leaves the first few shards silent.
func (w *world) stopShards(stopped int) {
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		for _, c := range calls {
			if int(c.Shard) >= stopped {
				w.serveCalls(to, []frame.Call{c})
			}
		}
		return true
	})
}

func TestTheSwitchWaitsForASilentShardWhichIsAhead(t *testing.T) {
	w := newWorld(t, 4, awaitingUpgrade)
	w.advance(0, time.Hour)
	w.stopShards(1)
	run := w.checkTime("rules", "5")
	if isOver, err := run(20 * time.Second); isOver || !errors.Is(err, session.ErrRefused) {
		t.Fatalf("while it is silent, over: %v, with %v", isOver, err)
	}
	w.stopShards(0)
	if isOver, err := run(8 * time.Second); isOver {
		t.Fatalf("before the time has passed its clock, the check ends with %v", err)
	}
	w.now += time.Hour
	if isOver, err := run(time.Second); !isOver || err != nil {
		t.Errorf("over: %v, with %v", isOver, err)
	}
}

func TestASwitchThatNamesAStartDoesWithoutSomeShardsButNotWithoutMost(t *testing.T) {
	for stopped, want := range []bool{true, true, true, false, false} {
		w := newWorld(t, 4, awaitingUpgrade)
		w.stopShards(stopped)
		start := charter.Change{Kind: charter.SetTerm, Name: "start", Term: reference.Time(time.Hour).Wall().Format(time.RFC3339)}
		if isOver, err := w.checkTime("rules", "5", start)(8 * time.Second); isOver != want || (err == nil) != want {
			t.Errorf("with %d shards stopped, over: %v, with %v", stopped, isOver, err)
		}
	}
}

func TestAStartBelowAShardsClockIsRefused(t *testing.T) {
	w := newWorld(t, 2)
	w.now = time.Hour
	w.advance(1, time.Hour)
	for start, want := range map[time.Duration]error{time.Minute: session.ErrRefused, 2 * time.Hour: nil} {
		if isOver, err := w.checkTime("start", reference.Time(start).Wall().Format(time.RFC3339))(time.Second); !isOver || !errors.Is(err, want) {
			t.Errorf("a start at %v is over: %v, with %v", start, isOver, err)
		}
	}
}

// The others may be silent because their closers wait for that time.
func TestTheSwitchShowsTheCouncillorsAClockWhileMostShardsAreSilent(t *testing.T) {
	w := newWorld(t, 4, awaitingUpgrade)
	w.advance(0, time.Hour)
	var shown reference.Time
	w.script = func(to charter.ID, f frame.Frame) bool {
		switch f := f.(type) {
		case *frame.ShardClock:
			shown = f.Clock()
		case *frame.Requests:
			for _, c := range f.Calls {
				if c.Shard == 0 {
					w.serveCalls(to, []frame.Call{c})
				}
			}
			return true
		}
		return false
	}
	if isOver, _ := w.checkTime("rules", "5")(8 * time.Second); isOver || shown < reference.Time(time.Hour) {
		t.Errorf("over: %v, and the councillors were shown %v", isOver, time.Duration(shown))
	}
}
