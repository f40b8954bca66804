package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A witness restarts at the worst moment for what it has only in memory.

func withholdLog(_, _ charter.ID, f frame.Frame) bool {
	switch f.(type) {
	case *frame.Evidence, *frame.Retrace:
		return true
	}
	return false
}

// Seat 1 acts on a forged message, and its own log moves on while that waits to be compared.
func TestForkIsProvenThoughItsMessageIsSomeSegmentsBack(t *testing.T) {
	for name, waits := range map[string][]time.Duration{
		"a crash within a second":  {950 * time.Millisecond},
		"a later one":              {3 * time.Second},
		"and another a second on":  {3 * time.Second, time.Second},
		"and another after a time": {3 * time.Second, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			delete(u.nodes, u.seats[2]) // it would find the message in seat 1's log
			u.put(theKey, truth)
			u.run(3 * time.Second)
			u.intercept = withholdLog
			forged, began := u.head(0).Position+100, u.now
			m := &replica.Message{Type: replica.Round, Seat: 1, Term: u.view(0).Term, To: u.node(1).incarnation}
			u.deliver(u.seats[0], u.seats[1], u.forge(0, u.node(0).incarnation, forged, frame.Item{Entry: m.Append(nil), Message: m}))
			for range 3 {
				u.shard(1).prompt(replica.Checkpoint, 0)
				u.put(theKey, truth)
			}
			for u.head(0).Position <= forged { // a true authenticator is further still
				u.shard(0).prompt(replica.Canvass, 0)
			}
			u.intercept = func(from, _ charter.ID, _ frame.Frame) bool { return from == u.seats[0] }
			u.node(1).witness.Compare(new(u.head(0)))
			for i, wait := range waits {
				u.run(began + wait - u.now)
				u.losePower(1, uint64(9+i))
				began = u.now
			}
			u.intercept = nil
			u.awaitProofAt(1)
		})
	}
}

func TestForkOfForgottenHistoryIsProvenThoughItsWitnessRestarts(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	past := u.receipt().Authenticator.Position
	u.closeSegments(3)
	u.run(forgotten)
	u.intercept = withholdLog
	u.node(1).witness.Compare(new(u.node(0).signer.Authenticate(u.head(0).Stream, past, wire.Hash{}, wire.Hash{})))
	for seed := range uint64(2) {
		u.run(2 * time.Second)
		u.losePower(1, 9+seed)
	}
	u.intercept = nil
	u.awaitProofAt(1)
}
