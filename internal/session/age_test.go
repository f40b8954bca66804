package session

import (
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A clearance only saves time: whatever changes a verdict must reach it.
func TestAClearanceNeverOutlivesItsWord(t *testing.T) {
	w := newWatcher(t, 8)
	w.Watch = false
	seats := w.charter().Seats(0)
	w.shards[0] = &shard{seats: seats}
	stream := chain.Stream{Server: seats[0]}
	say := func(witness charter.ID, old uint64) {
		w.Handle(transport.Peer{Member: witness}, &frame.Age{Stream: stream, Old: old})
	}
	expect := func(why string, position uint64, want bool) {
		t.Helper()
		for range 2 { // the first may leave a clearance
			p := &frame.Parcel{Seal: &chain.Parcel{Server: stream.Server, Incarnation: stream.Incarnation, Points: make([]chain.Point, 1)}, Items: make([]frame.Item, 1)}
			if got := w.vetted(p, &held{position: position}, &call{shard: w.shards[0]}); got != want {
				t.Fatalf("%s: position %d accepted: %v", why, position, got)
			}
		}
	}
	afresh := func() {
		t.Helper()
		stream.Incarnation[0]++
		expect("before any word", 50, false)
		say(seats[1], 10)
		say(seats[2], 100)
		expect("on one witness's word", 50, true)
	}
	afresh()
	expect("too old for both", 10, false)

	afresh()
	say(seats[1], 60)
	expect("after a newer word", 50, false)

	afresh()
	w.Flush()
	w.now += w.renewEvery() + 1
	if expect("while the word is renewed", 50, true); len(w.Flush()) != 2 {
		t.Error("the witnesses were not asked again")
	}
	w.now += 2 * w.renewEvery()
	expect("after the word has lapsed", 50, false)

	afresh()
	if err := w.Learn(chartertest.Amended(w.charter(), charter.Change{Kind: charter.EvictServer, Name: w.charter().Member(seats[1]).Name})); err != nil {
		t.Fatal(err)
	}
	expect("after its witness was evicted", 50, false)
}
