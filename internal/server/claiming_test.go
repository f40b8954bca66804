package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// Attacks on the fixes of H52, H58 and H60.

// writeInAdvance makes a write whose every byte is known beforehand, as one by the rogue's own firm is.
func (u *union) writeInAdvance() {
	own, checker := u.session, u.checkers[u.client]
	u.startClient(99)
	u.put("other", "v")
	u.session, u.checkers[u.client] = own, checker
}

// A follower brings a true result, with the point that the log will have after the next write. The client's next read is answered
// before that write, and the answer is slow. Meanwhile the write is made, and an honest holder bears the point out.
func TestAPointFromTheFutureHasNoSoundShardRefused(t *testing.T) {
	rehearsal, u := newUnion(t, longRetention), newUnion(t, longRetention)
	rehearsal.writeInAdvance()
	future := rehearsal.shard(0).replica.Committed()

	u.session.Credulous = false
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		relayed, ok := f.(*frame.Relayed)
		if !ok {
			return to == u.client && is[*frame.Parcel](f)
		} else if relayed.Receipt.Ack.Authenticator.Stream.Server != from {
			return true
		}
		relayed.Receipt.Ack = u.signAnew(relayed.Receipt.Ack, func(m *replica.Message) { m.Index, m.LogHash = future.Index, future.Hash })
		return false
	})
	u.expectTruth()

	u.intercept = nil
	slowUntil := u.now + 5*moment
	u.delay(50*moment, func(_, to charter.ID, f frame.Frame) bool {
		return to == u.client && is[*frame.Parcel](f) && u.now <= slowUntil
	})
	u.session.Start(readOfTheKey, patience, func(*session.Result, error) {})
	u.run(5 * moment)
	if u.writeInAdvance(); u.shard(0).replica.Committed() != future {
		t.Fatal("the rogue has guessed wrong, so the test shows nothing")
	}
	if u.run(promised); u.session.Rollbacks() != nil {
		_, err := u.try(readOfTheKey)
		t.Fatalf("the client refuses a shard that has lost nothing, and all are trusted: %t; a read ends with: %v", u.allTrusted(), err)
	}
	u.expectTruth()
}

// Seat 0 is exposed, and the other two then lose their disks. No restart and no election can help.
func TestStatusNamesALossBesideAnExposedServer(t *testing.T) {
	t.Parallel()
	u := paidUnion(t, 4, noMoves)
	u.deliver(u.seats[0], u.seats[1], &frame.Tip{Authenticator: u.invent(0, u.head(0).Position)})
	u.expectProof()
	proof := u.node(1).disputes.Proof(u.seats[0]).(evidence.Proof)
	for _, seat := range []replica.Seat{1, 2} {
		u.start(u.seats[seat], storage.NewMemory(), 7)
		u.node(seat).disputes.Accuse(proof)
	}
	u.expectNoRead()
	u.expectStall(frame.EntriesLost)

	// The last of the remedies that status gives makes the shard serve.
	u.markLost(1)
	u.markLost(2)
	u.amend(u.newest().Waiver(0, u.seats))
	u.startClient(8)
	u.put(theKey, truth)
	u.expectTruth()
}

// A follower holds relayed writes while there is no leader. One had been applied before, and the other's caller has gone on to a later write.
func TestRelaysThatOutliveTheirTermApplyNothingTwiceAndBlameNobody(t *testing.T) {
	t.Parallel()
	for _, sameLeader := range []bool{true, false} {
		u := newUnion(t, longRetention)
		var calls []frame.Call
		var lost bool
		u.lose(func(from, _ charter.ID, f frame.Frame) bool {
			if requests, ok := f.(*frame.Requests); ok {
				calls = append(calls, requests.Calls...)
			}
			return lost && from == u.client
		})
		u.put(theKey, "applied")
		lost = true
		u.servesWithin(5*moment, session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte("given up")})
		u.intercept = nil
		u.put(theKey, truth)
		revision := u.get().Revision

		u.lose(func(from, _ charter.ID, f frame.Frame) bool { return is[*frame.Relay](f) })
		for _, call := range calls {
			u.deliver(u.client, u.seats[2], &frame.Relay{Call: call})
		}
		term := u.view(2).Term
		if u.run(time.Second); sameLeader {
			standAgain(u.shard(0))
		} else {
			u.losePower(0, 7)
		}
		u.await(promised, "a new term has a leader", func() bool { return u.view(2).Term > term && u.view(2).Lead != replica.NoSeat })
		if len(u.shard(2).relays) != 2 {
			t.Fatalf("%d relays have outlived their term, so the test shows nothing\n%s", len(u.shard(2).relays), u)
		}
		u.intercept = nil
		u.await(time.Second+patience/2, "the leader has answered both", func() bool { return len(u.shard(2).relays) == 0 })
		if u.expectHealth(); u.get().Revision != revision {
			t.Fatal("an old write was applied")
		}
	}
}

// A follower brings the news that a key is gone, and the next read begins before the claim is borne out. While that read is under
// way the first is confirmed, its leader is exposed, and two disks go back.
func TestACallUnderWayIsHeldAgainstAResultThatIsConfirmedMeanwhile(t *testing.T) {
	u := waryUnion(t)
	old := [...]*storage.Memory{1: u.backup(1), 2: u.backup(2)}
	u.asAnotherClient(func() {
		u.writeOften("other", 20)
		u.do(session.Op{Kind: replica.Delete, Key: []byte(theKey)})
		u.confirm()
	})
	u.startClient(77) // which has seen no change that it could search for
	u.session.Credulous = false
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		return to == u.client && (is[*frame.Parcel](f) || is[*frame.PointAnswer](f))
	})
	if u.get().Found {
		t.Fatal("the key is still there")
	}
	u.intercept = nil
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from == u.client && (is[*frame.Requests](f) || is[*frame.Relay](f))
	})
	var read *session.Result
	u.session.Start(readOfTheKey, time.Hour, func(r *session.Result, _ error) { read = r })
	u.run(time.Second)
	u.confirm()
	u.run(time.Second)
	u.intercept = nil

	var proof evidence.Proof
	u.asAnotherClient(func() {
		w := u.mirror()
		u.face(w, u.seats[2])
		u.diverge(w, 1, 2)
		u.expectProof()
		u.switchOff(0)
		proof = u.node(1).disputes.Proof(u.seats[0]).(evidence.Proof)
	})
	u.session.Disputes().Accuse(proof)
	for _, seat := range []replica.Seat{1, 2} {
		u.start(u.seats[seat], old[seat], 9)
		u.node(seat).disputes.Accuse(proof)
	}
	if u.run(promised); read != nil {
		t.Fatalf("the client reads %q, after a confirmed read had found the key deleted", read.Value)
	}
	u.expectGoneBack()
}
