package session_test

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
)

// These are K19 and H1501: whatever a client asks of a union in trouble waits before its calls, on the same connections.

// refreshFor looks at the union as a gateway's console does.
func (w *world) refreshFor(d time.Duration) {
	const every = time.Second / 10
	for range d / every {
		w.s.Refresh()
		w.run(every)
	}
}

func TestAServerThatIsLateWithItsStatusIsAskedForNoOther(t *testing.T) {
	w := newWorld(t, 1)
	late, asks := w.union.Charter().Servers()[0], 0
	withhold := func(to charter.ID, f frame.Frame) bool {
		_, isAsk := f.(*frame.StatusAsk)
		if isAsk && to == late {
			asks++
		}
		return to == late
	}
	expectReachable := func(want bool, when string) {
		t.Helper()
		if w.s.Status(0).Servers[0].Reachable != want {
			t.Errorf("%s, the server's being reachable is not %v", when, want)
		}
	}
	w.refreshFor(2 * time.Second)
	w.script = withhold
	for range 4 {
		w.refreshFor(2 * time.Second)
		if since := w.s.Poll(); w.s.Polled(since) {
			t.Error("a poll does not wait for the server")
		}
	}
	if expectReachable(false, "while it is late"); asks != 1 {
		t.Errorf("%d asks wait at the server", asks)
	}

	w.script = nil
	w.refreshFor(5 * time.Second)
	expectReachable(true, "after an ask was lost")

	w.script = withhold
	w.refreshFor(2 * time.Second)
	w.script = nil
	w.s.Closed(transport.Peer{Member: late})
	w.refreshFor(1500 * time.Millisecond)
	expectReachable(true, "after its connection has ended")
}

// A gateway's status drafts a `recover` from these.
func TestAClientThatOnlyWatchesAsksForTheRemainsOfLostDisks(t *testing.T) {
	w := newWorld(t, 1)
	w.refreshFor(2 * time.Second)
	lost := &frame.Status{Seats: []frame.SeatStatus{{State: frame.SeatLost}}}
	w.statuses[w.members(0)[0]], w.statuses[w.members(0)[1]] = lost, lost
	hasAsked := false
	w.script = func(to charter.ID, f frame.Frame) bool {
		ask, ok := f.(*frame.StatusAsk)
		hasAsked = hasAsked || ok && ask.Remains && to == w.members(0)[2]
		return false
	}
	if w.refreshFor(3 * time.Second); !hasAsked {
		t.Error("the survivor is not asked for them")
	}
}

func TestStalledShardsAreAskedAboutInFewFrames(t *testing.T) {
	const seconds = 8
	w := newWorld(t, 200)
	w.run(time.Second)
	polls := map[charter.ID]int{}
	w.script = func(to charter.ID, f frame.Frame) bool {
		isServer := w.union.Charter().Is(to, charter.Server)
		if _, ok := f.(*frame.Poll); ok && isServer {
			polls[to]++
		}
		return isServer
	}
	for i := range seconds * time.Second / session.TickEvery {
		w.start(put(fmt.Sprint(i), "v"))
		w.run(session.TickEvery)
	}
	for _, id := range w.union.Charter().Servers() {
		if polls[id] == 0 || polls[id] > 2*seconds {
			t.Errorf("server %d was polled %d times in %d s", id, polls[id], seconds)
		}
	}
}

func TestAnswersThatAreAllSlowHaveTheCouncilPolledSeldom(t *testing.T) {
	const delay = 400 * time.Millisecond
	w := newWorld(t, 200)
	polls, due := 0, map[time.Duration][]func(){}
	w.script = func(to charter.ID, f frame.Frame) bool {
		if w.union.Charter().Is(to, charter.Councillor) {
			polls++
			return false
		}
		due[w.now+delay] = append(due[w.now+delay], func() { w.serve(to, f) })
		return true
	}
	for range 6 {
		polls = 0
		for range time.Second / session.TickEvery {
			w.start(put(fmt.Sprint(w.now), "v"))
			w.run(session.TickEvery)
			for _, answer := range due[w.now] {
				answer()
			}
		}
	}
	if polls > 10 {
		t.Errorf("the council was polled %d times in a second", polls)
	}
}
