package session

import (
	"log/slog"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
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

func (*watcher) Go(_ loop.Payer, job func() func()) {
	if then := job(); then != nil {
		then()
	}
}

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

func newWatcher(t *testing.T, servers int) *watcher {
	c, _ := chartertest.New(8, servers, 1, 8)
	return newWatcherOf(t, c)
}

func newWatcherOf(t *testing.T, c *charter.Charter) *watcher {
	w := &watcher{now: time.Second, asked: map[charter.ID]int{}}
	var err error
	w.Session, err = New(Config{Checker: chain.NewChecker(c), Key: chartertest.Key("c1"), Host: w, Logger: slog.New(slog.DiscardHandler), Clock: time.Now, Watch: true})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// takeTurns demands that every server is asked once in seven seconds, and at most so many in one.
// The figures are those of docs/operate/monitoring.md, so that a changed constant does not change the test.
func (w *watcher) takeTurns(t *testing.T, most int) {
	t.Helper()
	for range 7 {
		if asks := w.pass(time.Second); asks == 0 || asks > most {
			t.Fatalf("%d asks in a second", asks)
		}
	}
	for _, id := range w.charter().Servers() {
		if w.asked[id] != 1 {
			t.Fatalf("server %d had %d turns", id, w.asked[id])
		}
	}
}

func TestASmallerUnionIsPolledSixteenAtATime(t *testing.T) { newWatcher(t, 112).takeTurns(t, 16) }

func TestAThousandServersArePolledInTurnUntilSomebodyLooks(t *testing.T) {
	const turn = 143
	w := newWatcher(t, 1000)
	w.takeTurns(t, turn)

	w.mute = 500
	w.Refresh()
	w.Refresh() // a second viewer costs nothing
	if asks := w.pass(answerIn - TickEvery); asks > 1000+turn || w.Refreshed() {
		t.Errorf("after %d asks, and before the mute server is late, Refreshed is %v", asks, w.Refreshed())
	}
	if w.pass(TickEvery); !w.Refreshed() {
		t.Error("it waits too long for the mute server")
	}
	for _, id := range w.charter().Servers() {
		if _, age, reachable := w.StatusOf(id); reachable != (id != w.mute) || reachable && age > statusFor {
			t.Errorf("server %d: reachable is %v, as of %v ago", id, reachable, age)
		}
	}
}
