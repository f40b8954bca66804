//go:build unix

package council_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/tuning"
	"quayside.example/ledgerwatch/reference"
)

// A timeWatch polls a union's councillors, and fails the test if a latest is ever below an earlier earliest, or a number falls.
type timeWatch struct {
	*union
	reader  *clock.Reader
	now     func() time.Duration
	passed  reference.Time
	numbers map[charter.ID]reference.Time
	served  map[charter.ID]clock.Round // the last poll that each has answered with a promise
}

func watchTime(u *union) *timeWatch {
	w := &timeWatch{
		union: u, reader: clock.NewReader(u.checker.Charter(), clock.GatewayPace, 1), now: tuning.StartTimer(),
		numbers: map[charter.ID]reference.Time{}, served: map[charter.ID]clock.Round{},
	}
	u.hearTime = func(from charter.ID, reply clock.Reply) {
		if w.reader.Hear(w.now(), from, reply); reply.State != clock.Serving || reply.Ask.Round <= w.served[from] {
			return
		}
		if reply.Number < w.numbers[from] {
			u.t.Errorf("the number of councillor %d has fallen by %v", from, w.numbers[from].Sub(reply.Number))
		}
		w.numbers[from], w.served[from] = reply.Number, reply.Ask.Round
	}
	return w
}

// poll returns the latest by the polls from a round on, or 0. The caller holds the lock.
func (w *timeWatch) poll(from clock.Round) reference.Time {
	c := w.checker.Charter()
	w.reader.Follow(c)
	frame.PollTime(w.reader, w.now(), func(to transport.Peer, f frame.Frame) {
		b, tally := frame.Encode(f)
		w.servers[c.Servers()[0]].Send(to, frame.Lane(f), b, tally)
	})
	latest, ok := w.reader.LatestFrom(w.now(), from)
	if ok && latest < w.passed {
		w.t.Errorf("a latest is %v below an earlier earliest", w.passed.Sub(latest))
	}
	w.passed = max(w.passed, w.reader.Earliest(w.now()))
	return latest
}

// await polls until a condition holds of a fresh latest, which is 0 if there is none, and of the first poll's round.
func (w *timeWatch) await(what string, holds func(latest reference.Time, round clock.Round) bool) {
	w.t.Helper()
	w.mu.Lock()
	round := w.reader.Demand()
	w.mu.Unlock()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		w.mu.Lock()
		isDone := holds(w.poll(round), round)
		w.mu.Unlock()
		if isDone {
			return
		}
	}
	w.t.Fatal("waited in vain for", what)
}

// awaitTime waits for a latest of at least some time, to which those councillors contribute.
func (w *timeWatch) awaitTime(atLeast time.Time, from ...charter.ID) {
	w.t.Helper()
	w.await("the time", func(latest reference.Time, round clock.Round) bool {
		for _, id := range from {
			if w.served[id] < round {
				return false
			}
		}
		return latest >= reference.TimeOf(atLeast)
	})
}

func (u *union) amend(changes ...charter.Change) {
	c := u.checker.Charter()
	signed, server := chartertest.Propose(c, changes...), c.Servers()[0]
	u.repeat("an amendment", func() { u.tellCouncil(server, &frame.Amend{Signed: signed}) }, func() bool { return u.checker.Charter().Version() > c.Version() })
}

func TestTheTimeNeverFallsThoughCouncillorsDieLoseTheirFilesAndAreReplaced(t *testing.T) {
	u := newUnion(t, 4, 1)
	w, first := watchTime(u), u.checker.Charter().Councillors()
	u.startAll()
	w.awaitTime(time.Now().Add(-time.Second), first...)

	// The time is ahead of the wall clocks from here on. The start stays behind it, so only the councillors' disks know how far it has got.
	start := time.Now().Add(24 * time.Hour).Truncate(time.Second)
	u.amend(charter.Change{Kind: charter.SetTerm, Name: "start", Term: start.UTC().Format(time.RFC3339)})
	w.awaitTime(start.Add(time.Second), first...)

	u.seats[0].kill()
	w.awaitTime(start, first[1:]...)
	u.seats[1].kill()
	w.await("the time to lapse", func(reference.Time, clock.Round) bool { return w.poll(0) == 0 })

	u.killAll()
	if err := os.Remove(filepath.Join(u.seats[0].dir, "time")); err != nil {
		t.Fatal(err)
	}
	u.startAll()
	w.awaitTime(start, first...)

	u.seats[3].kill()
	u.amend(charter.Change{Kind: charter.RotateKey, Name: u.checker.Charter().Member(first[3]).Name, Key: u.newSeat(), Address: address(t)})
	u.start(u.seats[4])
	w.awaitTime(start, u.checker.Charter().Councillors()...)
}
