package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
)

// Seat 2 acknowledges a long log of the rogue's, is not told that it is committed, and votes for the rogue again. On
// its other branch the rogue elects seat 1 in that term, who overwrites that log with a write that is then confirmed.
// Only now does the rogue count the vote, and offer seat 2 the old log as a snapshot. All of it is a correct run.
func TestSnapshotOfALogThatWasOverwrittenUndoesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w, first := u.mirror(), u.rogue(0)
	u.confirm()
	u.switchOffOutsider()
	asRogue := func() {
		u.intercept = nil
		u.lose(func(from, to charter.ID, f frame.Frame) bool {
			if ping, ok := f.(*frame.Ping); ok && from == u.seats[0] && to == u.seats[1] {
				ping.Leaving = true // so that seat 1 keeps the lead
			}
			return from == u.seats[0] && is[*frame.Evidence](f) || to == u.seats[0] && is[*frame.Reminder](f)
		})
	}
	asRogue()
	u.part(1, 2)
	u.face(w, u.seats[1], u.client)
	u.diverge(w, 0, 3000) // so that all it says to seat 1 lies beyond what seat 2 verifies

	s := first.byShard[0]
	for range replica.RootEvery {
		s.logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	u.step()
	var vote *frame.Parcel
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if from == u.seats[2] && to == u.seats[0] && carries(f, replica.VoteAck) {
			encoded, _ := frame.Encode(u.checkers[to], f)
			decoded, err := frame.Decode(u.checkers[to], from, to, encoded)
			u.must(err)
			vote = decoded.(*frame.Parcel)
			return true
		}
		return from == u.seats[0] && to == u.seats[2] && (carries(f, replica.Round) || carries(f, replica.Append))
	})
	u.await(patience, "the rogue has committed a root", func() bool { return s.replica.View().RootIndex > 0 })
	for s.replica.Leader() == 0 {
		s.logEvent(replica.Tick, 0)
	}
	s.logEvent(replica.Checkpoint, 0)
	s.logEvent(replica.Campaign, 0)
	u.await(patience, "seat 2 has voted", func() bool { return vote != nil })
	delete(u.nodes, u.seats[0])
	w.shard().logEvent(replica.Transfer, 1)
	u.await(patience, "seat 1 leads", func() bool { return u.view(1).Lead == 1 })
	if u.view(1).Term != u.view(2).Term || u.view(2).Commit >= replica.RootEvery {
		t.Fatalf("they must be in one term, with the long log uncommitted\n%s", u)
	}

	asRogue()
	u.lose(func(_, to charter.ID, f frame.Frame) bool { // the proof is late in coming to seat 2
		return to == u.seats[2] && is[*frame.Evidence](f)
	})
	u.put(theKey, "confirmed")
	u.confirm()

	u.part(1, 2)
	u.nodes[u.seats[0]] = first
	for i, item := range vote.Items {
		if item.Input != nil {
			first.deliver(0, &witness.Message{Input: item.Input, Seal: vote.Seal, Index: i})
		}
	}
	if s.replica.Leader() != 0 {
		t.Fatal("the vote has not elected it, so the test shows nothing")
	}
	u.run(patience)
	u.switchOff(0)
	u.intercept = nil
	u.expectProof()
	u.run(promised)
	u.expectValue("confirmed")
}
