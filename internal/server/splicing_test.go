package server

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Seat 1's log has a planned stop, a crash and a blank opening in it. Seat 2 challenges it from every position,
// asks for every form of segment, and puts the pieces together in other ways. None of that may convict it.
func TestNoPiecesOfAnHonestLogMakeAProof(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var ends []chain.Authenticator
	for _, restart := range []func(){
		func() { u.start(u.seats[1], u.stop(1), 10) },
		func() { u.losePower(1, 11) },
		func() { u.shard(1).openBlank(false) },
		func() {},
	} {
		u.put(theKey, truth)
		u.run(patience)
		ends = append(ends, u.head(1))
		restart()
		u.run(patience)
	}
	var segments []*evidence.Segment
	var answer *evidence.Answer
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		if e, ok := f.(*frame.Evidence); ok && from == u.seats[1] {
			answer, _ = e.Item.(*evidence.Answer)
		}
		s := segmentIn(f)
		if s != nil && !slices.ContainsFunc(segments, func(o *evidence.Segment) bool {
			return o.First() == s.First() && o.End.Position == s.End.Position && len(o.Full.Senders) == len(s.Full.Senders)
		}) {
			segments = append(segments, s)
		}
		return s != nil
	})
	checker := chain.NewChecker(u.charter)
	for _, end := range ends {
		for from := range end.Position {
			ch := &evidence.Challenge{Accused: u.seats[1], Audit: &evidence.AuditDemand{Target: end, From: from}}
			answer = nil
			u.challenge(2, u.seats[1], ch)
			u.await(patience, "it has answered", func() bool { return answer != nil })
			if outcome, err := answer.Settle(checker, ch); err != nil || outcome.Proof != nil || answer.Loss != nil {
				t.Fatalf("the answer from position %d of stream %d does not clear it: %v", from, end.Stream.Number, err)
			}
			have := u.shard(1).streamAt(max(from, 1)).ID()
			u.deliver(u.seats[2], u.seats[1], &frame.SegmentAsk{Stream: end.Stream, Need: end.Position, HaveStream: have, Have: from, Reach: from % 2 * replica.RootEvery})
		}
	}
	u.run(patience)
	for _, s := range segments {
		for _, other := range segments {
			spliced := []evidence.Segment{*s, *s, *s}
			spliced[0].Full, spliced[1].Full = nil, other.Full
			if other.First() == s.End.Position { // the two overlap in a checkpoint
				spliced[2] = evidence.Segment{Prev: s.Prev, Entries: slices.Concat(s.Entries, other.Entries[1:]), End: other.End, ProofNodes: slices.Concat(s.ProofNodes, other.ProofNodes)}
			}
			for i := range spliced {
				if guilt, err := spliced[i].Convict(checker); err == nil {
					t.Fatalf("an honest server is convicted: %+v", guilt)
				}
			}
		}
	}
}

// A segment for a witness that has restarted has no senders' signatures up to a position. The rogue logs a
// message that nobody sent, and names each position in turn as the one that the witness has verified.
func TestSegmentWithoutSignaturesHidesNoForgedMessage(t *testing.T) {
	t.Parallel()
	for beyond := range uint64(4) {
		u := newUnion(t, longRetention)
		s, verified := u.shard(0), u.head(0).Position
		u.rogue(0)
		u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Evidence](f) })
		u.switchOff(1)
		disk := u.backup(2)
		u.switchOff(2)
		forged := &replica.Message{Type: replica.RoundAck, Seat: 0, To: u.stream(0), Term: u.view(0).Term, Answers: verified - 1}
		s.step(&replica.Input{Kind: replica.KindReceive, From: u.seats[1], Seat: 1, Stream: s.replica.Hears(1), Position: 1 << 20, Verified: true, Message: forged}, alone(new(evidence.Sender)))
		s.logEvent(replica.Install, 0)
		s.logEvent(replica.Install, 0)
		shown := 0
		u.observe(func(_, _ charter.ID, f frame.Frame) {
			switch f := f.(type) {
			case *frame.SegmentAsk:
				f.Have, f.Reach = verified+beyond, replica.RootEvery
			case *frame.Segment:
				head := chain.Head{Position: f.Segment.First() - 1, Hash: f.Segment.Prev}
				entries := f.Segment.Entries
				for _, entry := range entries[:len(entries)-1] {
					head = head.Next(wire.Sum(entry))
				}
				f.Segment.End = s.authenticate(chain.Point{Position: head.Position + 1, Prev: head.Hash, Digest: wire.Sum(entries[len(entries)-1])})
				shown++
			}
		})
		u.start(u.seats[2], disk, 10)
		u.keep(2*patience, "the forged message is not verified", func() bool { return u.node(2).witness.Latest(u.seats[0], 0).Position <= verified })
		if shown == 0 {
			t.Fatal("no segment was shown")
		}
	}
}
