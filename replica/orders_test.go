package replica_test

import (
	"testing"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
)

// The leaver is elected before its move is committed, and commits it with a replica
// that then loses its disk. That one's floor is on the leaver alone.
func TestLeaverHandsOnWhatOnlyItHolds(t *testing.T) {
	h := union.Elected(t, 0)
	first, second, leaver := h.Servers[0], h.Servers[1], h.Servers[2]
	first.Vacate(2)
	for _, e := range h.Take(func(replicatest.Envelope) bool { return true }) {
		h.Deliver(e)
	}
	h.Flight = nil
	leaver.LogEvent(replica.Depose, 0)
	if h.Settle(0); leaver.Vacating() == nil {
		t.Fatal("the leaver has not committed its move")
	}
	second.RestartFrom(replicatest.Log{})
	for range 10 {
		for _, s := range h.Servers {
			h.Settle()
			s.LogEvent(replica.Tick, 0)
			if s.View().Lead == replica.NoSeat {
				s.LogEvent(replica.Campaign, 0)
			}
		}
	}
	h.Settle()
	if v := second.View(); !v.CaughtUp || v.Lead == leaver.Seat || second.Vacating() == nil {
		t.Fatalf("the two that stay have not carried on: %+v", v)
	}
	h.Audit()
}
