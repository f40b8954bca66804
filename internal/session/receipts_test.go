package session

import (
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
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
