package session

import (
	"log/slog"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
)

// A watcher is a watching session, its clock, and the asks that it has sent.
type watcher struct {
	*Session
	now   time.Duration
	mute  charter.ID
	asked map[charter.ID]int
}

func (w *watcher) Now() time.Duration { return w.now }
func (*watcher) Random() uint64       { return 0 }
func (*watcher) Go(func() func())     {}

// pass lets time go by, in which all servers but the mute one answer. It returns how many asks there were.
func (w *watcher) pass(d time.Duration) (asks int) {
	for end := w.now + d; w.now < end; w.now += TickEvery {
		w.Tick()
		for _, out := range w.Flush() {
			if ask, ok := out.Frame.(*frame.StatusAsk); ok {
				asks++
				if w.asked[out.To.Member]++; out.To.Member != w.mute {
					w.Handle(out.To, &frame.Status{Round: ask.Round, Summary: frame.Summary{Charter: w.charter().Digest()}})
				}
			}
		}
	}
	return asks
}

func TestAThousandServersArePolledInTurnUntilSomebodyLooks(t *testing.T) {
	c, _ := chartertest.New(8, 1000, 1, 8)
	w := &watcher{now: time.Second, asked: map[charter.ID]int{}}
	var err error
	w.Session, err = New(Config{Checker: chain.NewChecker(c), Key: chartertest.Key("c1"), Host: w, Logger: slog.New(slog.DiscardHandler), Watch: true})
	if err != nil {
		t.Fatal(err)
	}
	const turn = (1000 + maxTurns - 1) / maxTurns
	for range maxTurns {
		if asks := w.pass(time.Second); asks == 0 || asks > turn {
			t.Fatalf("%d asks in a second", asks)
		}
	}
	if len(w.asked) != 1000 {
		t.Fatalf("only %d servers had their turn", len(w.asked))
	}

	w.mute = 500
	w.Refresh()
	w.Refresh() // a second viewer costs nothing
	if asks := w.pass(answerIn - TickEvery); asks > 1000+turn || w.Refreshed() {
		t.Errorf("after %d asks, and before the mute server is late, Refreshed is %v", asks, w.Refreshed())
	}
	if w.pass(TickEvery); !w.Refreshed() {
		t.Error("it waits too long for the mute server")
	}
	for _, id := range c.Servers() {
		if _, age, reachable := w.StatusOf(id); reachable != (id != w.mute) || reachable && age > statusFor {
			t.Errorf("server %d: reachable is %v, as of %v ago", id, reachable, age)
		}
	}
}
