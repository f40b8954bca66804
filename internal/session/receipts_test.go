package session

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
)

// A server that keeps its seat and answers gives a client no other reason to ask for news.
func TestAClientWithNoWitnessLeftAsksForTheirSuccessors(t *testing.T) {
	w := newWatcher(t, 8)
	w.Watch = false
	c := w.charter()
	seats := c.Seats(0)
	evict := func(id charter.ID) charter.Change {
		return charter.Change{Kind: charter.EvictServer, Name: c.Member(id).Name}
	}
	if err := w.Learn(chartertest.Amended(c, evict(seats[1]), evict(seats[2]))); err != nil {
		t.Fatal(err)
	}
	if asks := w.pass(reportEvery); asks != 0 {
		t.Fatalf("an idle client asked %d times", asks)
	}

	for i := range c.Servers() {
		w.Hold(&evidence.Receipt{Authenticator: chain.Authenticator{Stream: chain.Stream{Server: seats[0]}, Position: uint64(i + 1)}})
		if w.pass(reportEvery); w.asked[seats[0]] == 0 {
			t.Fatal("it gave up a receipt, and did not ask its server for news")
		}
	}
	for _, id := range c.Servers() {
		if w.asked[id] == 0 {
			t.Errorf("server %d was never asked, though the receipts' server had no news", id)
		}
	}
}

// confirmAll lets time go by, in which every server confirms whatever is reported to it.
func (w *watcher) confirmAll(d time.Duration) (by []charter.ID) {
	for end := w.now + d; w.now < end; w.now += TickEvery {
		w.Tick()
		for _, out := range w.Flush() {
			if report, ok := out.Frame.(*frame.Report); ok && out.To.Member != w.mute {
				by = append(by, out.To.Member)
				w.Handle(out.To, &frame.Verdicts{Salt: report.Salt, Verdicts: make([]frame.Verdict, len(report.Streams))})
			}
		}
	}
	return by
}

func TestReceiptsWaitForTheSuccessorsOfShunnedWitnesses(t *testing.T) {
	for name, confirmedFirst := range map[string]bool{"neither had confirmed": false, "one had": true} {
		t.Run(name, func(t *testing.T) {
			w := newWatcher(t, 8)
			c := w.charter()
			seats := c.Seats(0)
			w.Hold(&evidence.Receipt{Authenticator: chain.Authenticator{Stream: chain.Stream{Server: seats[0]}, Position: 1}})
			if w.mute = seats[2]; confirmedFirst {
				w.confirmAll(3 * reportEvery)
			}
			amend := func(changes ...charter.Change) {
				if err := w.Learn(chartertest.Amended(w.charter(), changes...)); err != nil {
					t.Fatal(err)
				}
			}
			amend(charter.Change{Kind: charter.EvictServer, Name: c.Member(seats[1]).Name}, charter.Change{Kind: charter.EvictServer, Name: c.Member(seats[2]).Name})
			if by := w.confirmAll(10 * reportEvery); by != nil || !w.Awaits(w.now) || w.Missed() > 0 {
				t.Fatalf("the receipt was given up, or reported to %v", by)
			}
			copy(seats[1:], c.Outside(0))
			amend(w.charter().Waiver(0, seats))
			if by := w.confirmAll(3 * reportEvery); !slices.Contains(by, seats[2]) || w.Awaits(w.now) || w.Missed() > 0 {
				t.Fatalf("the receipt was reported to %v, and is not confirmed by the holders %v", by, seats)
			}
		})
	}
}

func TestABusyClientReportsToItsWitnessesInTurn(t *testing.T) {
	w := newWatcher(t, 8)
	w.Watch = false
	owed := map[charter.ID]bool{}
	for shard := range charter.Shard(w.charter().Shards()) {
		seats := w.charter().Seats(shard)
		owed[seats[1]], owed[seats[2]] = true, true
		for i := range uint64(reportsAtOnce) {
			w.Hold(&evidence.Receipt{Authenticator: chain.Authenticator{Stream: chain.Stream{Server: seats[0], Shard: shard}, Position: i + 1}})
		}
	}
	for w.now += reportAfter; len(owed) > 0; w.now += TickEvery {
		w.Tick()
		told := map[charter.ID]bool{}
		for _, out := range w.Flush() {
			if _, ok := out.Frame.(*frame.Report); ok {
				told[out.To.Member] = true
				delete(owed, out.To.Member)
			}
		}
		if len(told) != 1 {
			t.Fatalf("%d witnesses were told in one tick, with %d to go", len(told), len(owed))
		}
	}
}
