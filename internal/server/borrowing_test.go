package server

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
)

// The two branches of a fork have one name, so what an honest replica says to one can be logged on the other.

// confirmAnything has a seat tell the client that all of its receipts are confirmed, and hear nothing else.
func (u *union) confirmAnything(seat replica.Seat) {
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if report, ok := f.(*frame.Report); ok && to == u.seats[seat] {
			verdicts := &frame.Verdicts{Salt: report.Salt}
			for range report.Streams {
				verdicts.Verdicts = append(verdicts.Verdicts, frame.Confirmed)
			}
			u.answer(to, from, verdicts)
		}
		return false
	})
	u.cutOff(seat)
}

// The rogue misses a write, which is confirmed. Then it forks. One branch catches up, and leads seat 2. The other
// stays without the write, and borrows seat 2's vote and acknowledgements. If those committed its own log, it could
// give seat 1 a snapshot in place of the confirmed write, by a correct run.
func TestAcknowledgementOfOneBranchCommitsNothingOnAnother(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w, behind := u.mirror(), u.rogue(0)
	u.switchOffOutsider()
	u.shard(0).logEvent(replica.Transfer, 2)
	w.shard().logEvent(replica.Transfer, 2)
	u.await(patience, "seat 2 leads", func() bool { return u.view(0).Lead == 2 })
	delete(u.nodes, u.seats[0])
	u.confirmAnything(0)
	u.put(theKey, "confirmed")
	u.confirm()

	u.intercept = nil
	u.cutOff(1)
	u.face(w, u.seats[2], u.client)
	var borrowed []*frame.Parcel
	var writes []*frame.Requests
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if requests, ok := f.(*frame.Requests); ok {
			writes = append(writes, requests)
		} else if from == u.seats[2] && (carries(f, replica.VoteAck) || carries(f, replica.AppendAck)) {
			encoded, _ := frame.Encode(u.checkers[to], f)
			decoded, err := frame.Decode(u.checkers[to], from, to, encoded)
			u.must(err)
			borrowed = append(borrowed, decoded.(*frame.Parcel))
		}
	})
	u.await(promised, "the twin leads", func() bool { return w.shard().replica.View().Lead == 0 && w.shard().replica.View().CaughtUp })
	for i := range 3 * replica.RootEvery {
		u.put(fmt.Sprintf("%1000d", i), "v") // too much to keep for a follower that lags
	}

	s := behind.byShard[0]
	for s.log.Head.Position < w.shard().log.Head.Position { // so that seat 2 answers positions which it has written
		s.logEvent(replica.Install, 0)
	}
	s.logEvent(replica.Depose, 0)
	for _, p := range borrowed {
		for i, item := range p.Items {
			for item.Input != nil && item.Message.Index > s.replica.View().Last && len(writes) > 0 {
				behind.request(transport.Peer{Member: u.client, Conn: 1}, writes[0])
				behind.serve()
				writes = writes[1:]
			}
			if item.Input != nil {
				behind.deliver(0, &witness.Message{Input: item.Input, Seal: p.Seal, Index: i})
			}
		}
		u.drive(behind)
	}
	if s.logEvent(replica.Checkpoint, 0); s.replica.Leader() != 0 {
		t.Fatal("the borrowed vote has not elected it, so the test shows nothing")
	}
	u.drive(behind)

	u.nodes[u.seats[0]], u.twins, u.intercept = behind, nil, nil
	u.cutOff(2)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[0] && is[*frame.Evidence](f) })
	u.startClient(5)
	if u.run(4 * patience); u.view(1).Commit > replica.RootEvery {
		u.writeMuch() // so that its log wins the election after the proof
	}
	u.switchOff(0)
	u.intercept = nil
	u.expectExposure()
	u.run(promised)
	u.expectValue("confirmed")
}

// The rogue leads seat 2 far ahead, and on its other branch elects seat 1 in the same term. After the proof seat 2
// follows seat 1, whose whole log is before all that seat 2 still keeps of its own. So no entry shows that they differ.
func TestShardServesAfterAForkInWhichTheFollowerIsFarAhead(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w := u.mirror()
	u.switchOffOutsider()
	u.shard(0).logEvent(replica.Transfer, 2)
	w.shard().logEvent(replica.Transfer, 2)
	u.await(patience, "seat 2 leads", func() bool { return u.view(0).Lead == 2 && u.view(1).Lead == 2 })
	u.part(1, 2)
	u.face(w, u.seats[2], u.client)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if ping, ok := f.(*frame.Ping); ok && from == u.seats[0] && to == u.seats[1] {
			ping.Leaving = true // so that seat 1 keeps the lead
		}
		return from == u.client && to == u.seats[1] || from == u.seats[1] && carries(f, replica.TakeOver)
	})
	u.shard(1).logEvent(replica.Depose, 0)
	u.await(patience, "seat 1 leads", func() bool { return u.view(1).Lead == 1 })
	u.await(patience, "the twin leads", func() bool { return u.view(2).Lead == 0 })
	for i := range 3 * replica.RootEvery {
		u.put(fmt.Sprint("other ", i), "v")
	}
	if u.shard(2).logEvent(replica.Checkpoint, 0); u.view(1).Term != u.view(2).Term || u.view(2).Base <= u.view(1).Last {
		t.Fatalf("seat 2 must be far ahead in the same term\n%s", u)
	}
	u.switchOff(0)
	u.await(patience, "seat 2 has no leader", func() bool { return u.view(2).Lead == replica.NoSeat })
	u.intercept = nil
	u.expectProof()
	u.expectTruth()
}
