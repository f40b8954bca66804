package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// The honest leader is cut off with a client and a twin of the rogue in seat 2. On the other side its seat
// moves, and a write is confirmed. It then answers a read, and the partition heals.
func TestReadFromALeaderThatWasReplacedIsNotConfirmedIfStale(t *testing.T) {
	t.Parallel()
	side := func() *union {
		u := bootUnionOf(t, 6, longRetention, firstSeeds, movesSoon)
		u.put(theKey, truth)
		u.readOften(10)
		u.rogue(2)
		return u
	}
	near, far := side(), side()
	near.switchOff(0)
	near.awaitMove(1)
	near.startClient(11)
	near.put(theKey, newer)
	near.confirm()

	delete(far.nodes, far.outside())
	far.switchOff(1)
	far.run(near.now - far.now)
	far.startClient(12)
	read := far.get()
	if string(read.Value) != truth {
		t.Fatalf("the test needs a stale read, and has %q", read.Value)
	}
	client, checker := far.session, far.checkers[far.client]
	far.takeIn(near, near.seats[1])
	far.takeIn(near, near.outside())
	far.session, far.checkers[far.client] = client, checker // this client has not exited
	far.run(promised)
	if _, confirmed := client.Confirmation(read); confirmed {
		t.Fatal("a confirmed read misses a confirmed write")
	}
	if got := far.get(); string(got.Value) != newer {
		t.Fatalf("the key has %q", got.Value)
	}
}

// A staleSide is the side of a partition on which an honest replica, which has lost its seat on the other, goes on with a twin of the rogue.
type staleSide struct {
	*union
	near *union // where seat 1 has stayed, and a write is confirmed
}

func newStaleSide(t *testing.T, leaver replica.Seat, unseat func(near *union)) staleSide {
	side := func() *union {
		u := bootUnionOf(t, 6, longRetention, firstSeeds, movesSoon)
		u.put(theKey, truth)
		u.confirm()
		u.rogue(leaver.Third(1))
		return u
	}
	near, far := side(), side()
	near.switchOff(leaver)
	unseat(near)
	near.awaitMove(1)
	near.startClient(11)
	near.put(theKey, newer)
	near.confirm()
	return newStaleSideOf(near, far)
}

func newStaleSideOf(near, far *union) staleSide {
	delete(far.nodes, far.outside())
	far.switchOff(1)
	far.run(near.now - far.now)
	far.startClient(12)
	return staleSide{far, near}
}

// heal brings in the honest servers of the other side and any more, and keeps this side's client.
func (u staleSide) heal(more ...charter.ID) {
	client, checker := u.session, u.checkers[u.client]
	for _, id := range append(more, u.near.seats[1], u.near.outside()) {
		u.takeIn(u.near, id)
	}
	u.session, u.checkers[u.client] = client, checker
}

func (u *union) expectGivenUp(results ...*session.Result) {
	u.t.Helper()
	u.awaitVerdicts()
	for i, r := range results {
		if waits, confirmed := u.session.Confirmation(r); waits || confirmed {
			u.t.Errorf("result %d misses a confirmed write. It waits: %t. It is confirmed: %t", i, waits, confirmed)
		}
	}
	u.expectValue(newer)
}

// A listing and an export rest on the answer to a request for a history.
func TestNoResultOfAReplicaThatWasUnseatedIsConfirmedIfStale(t *testing.T) {
	t.Parallel()
	for name, unseat := range map[string]func(*union){
		"a move": func(*union) {},
		"a waiver": func(u *union) {
			seats := u.seats
			seats[0] = u.outside()
			u.amend(u.newest().Waiver(0, seats))
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := newStaleSide(t, 0, unseat)
			read, heads := u.get(), u.do(session.Op{Kind: replica.Get, Key: []byte(theKey), Heads: true})
			u.run(patience)
			u.heal()
			u.expectGivenUp(read, heads)
		})
	}
}

// The client restarts before the partition heals. Its callers' Confirm speaks for the earlier run's results too, unless one is given up.
func TestStaleReadOfAnEarlierRunIsNotConfirmed(t *testing.T) {
	t.Parallel()
	for key, stale := range map[string]int{theKey: 1, "unchanged": 0} {
		t.Run(key, func(t *testing.T) {
			u, spool := newStaleSide(t, 0, func(*union) {}), new(recordingSpool)
			u.session.Spool = spool
			u.do(session.Op{Kind: replica.Get, Key: []byte(key)})
			u.startClient(13)
			u.session.Spool = new(recordingSpool)
			for ticket, record := range spool.records {
				u.session.Recover(record, uint64(ticket))
			}
			u.run(patience)
			u.heal()
			if u.awaitVerdicts(); u.session.MissedEarlier() != stale {
				t.Fatalf("%d results are given up, and %d miss a confirmed write", u.session.MissedEarlier(), stale)
			}
		})
	}
}

// The key is absent on the stale side. On the other it was there when the read was made, and is absent again when the client next reads it.
func TestStaleReadIsNotBorneOutByAKeyThatIsAbsentAgain(t *testing.T) {
	t.Parallel()
	u := newStaleSide(t, 0, func(*union) {})
	const key = "transient"
	u.near.put(key, newer)
	u.near.confirm()
	u.run(u.near.now - u.now)
	get := session.Op{Kind: replica.Get, Key: []byte(key)}
	read := u.do(get)
	u.near.run(u.now - u.near.now)
	u.near.do(session.Op{Kind: replica.Delete, Key: []byte(key)})
	u.switchOff(0)
	u.heal(u.seats[2])
	u.must(u.session.Learn(u.near.newest()))
	if u.step(); u.do(get).Found {
		t.Fatal("the test needs a key that is absent again")
	}
	u.expectGivenUp(read)
}

// The rogue leads, and the honest follower is replaced. The rogue then goes back to its process of the other side, and nobody
// sees both branches. Its witnesses cannot find the reply on its stream, so they look it up.
func TestReadThatAReplacedFollowerHasSignedIsNotConfirmedIfStale(t *testing.T) {
	t.Parallel()
	u := newStaleSide(t, 2, func(*union) {})
	for u.view(0).Lead != 0 || u.head(0).Position <= u.near.head(0).Position+1000 {
		u.readOften(10)
	}
	u.startClient(13)
	read := u.get()
	u.switchOff(2)
	u.near.losePower(0, 5)
	u.near.run(patience)
	u.heal(u.seats[0])
	u.expectGivenUp(read)
}

// The witnesses' verdicts reach the client, but no news of the move does.
func TestClientThatHasNotHeardOfAMoveTakesNoConfirmationFromAfterIt(t *testing.T) {
	t.Parallel()
	u := newStaleSide(t, 0, func(*union) {})
	read := u.get()
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.client && is[*frame.News](f) })
	u.heal()
	u.keep(promised, "the read is not confirmed", func() bool {
		_, confirmed := u.session.Confirmation(read)
		return !confirmed
	})
	if u.newest().Roster(0).Number != 0 {
		t.Fatal("the test needs a client that has not heard of the move")
	}
	u.intercept = nil
	u.expectGivenUp(read)
}

// No rogue. Only one stayer has seen the leader's last reads, which it then dies with. The key changes, the seat moves,
// and the client reports only after that. Either stayer may lead the move.
func TestLastReadsOfALeaverAreConfirmedThoughOnlyOneStayerSawThem(t *testing.T) {
	t.Parallel()
	for _, unaware := range []replica.Seat{1, 2} {
		t.Run(fmt.Sprint("seat ", unaware, " saw none"), func(t *testing.T) {
			u, spare := movingUnion(t)
			u.confirm()
			u.lose(func(from, to charter.ID, f frame.Frame) bool {
				return from == u.seats[0] && to == u.seats[unaware] || from == u.client && is[*frame.Report](f)
			})
			u.readOften(10)
			u.session.Start(readOfTheKey, promised, func(*session.Result, error) { u.switchOff(0) })
			u.await(patience, "the last read is answered", func() bool { return u.node(0) == nil })
			u.put(theKey, newer)
			u.await(absence+promised, "the seat has moved", func() bool { return u.shard(1).roster.Seats[0] == spare })
			u.intercept = nil
			u.confirm()
		})
	}
}

// A later cut would cover reads that have yet to be asked for.
func TestStayerSignsNoCutThatTheLeaverHasNotSigned(t *testing.T) {
	u, _ := movingUnion(t)
	last := u.head(2)
	u.switchOff(2)
	move := u.withholdMove()
	u.lose(func(_, _ charter.ID, f frame.Frame) bool {
		if consent, ok := f.(*frame.Consent); ok && consent.Move.Cut.After(last.Place()) {
			t.Errorf("the follower has signed the cut %v, and the leaver only %v", consent.Move.Cut, last.Place())
		}
		return is[*frame.ApprovalAsk](f)
	})
	own := u.head(0)
	move.Cut = own.Place()
	if !move.Cut.After(last.Place()) {
		t.Fatal("the test needs a later cut")
	}
	for _, shown := range []*chain.Authenticator{nil, &last, &own} {
		u.deliver(u.seats[0], u.seats[1], &frame.Consent{Move: *move, Cut: shown})
		u.run(2 * time.Second)
	}
}

// Seat 1 answers as it would on a disk from before a move, until it has heard of that.
func TestWitnessOnAnOldRosterHasNoReceiptGivenUp(t *testing.T) {
	u, spare := movingUnion(t)
	u.switchOff(2)
	u.expectSeat(2, spare)
	u.must(u.session.Learn(u.node(0).charter()))
	u.awaitVerdicts()
	told := 0
	u.observe(func(from, _ charter.ID, f frame.Frame) {
		if v, ok := f.(*frame.Verdicts); ok && from == u.seats[1] && told < 3 && len(v.Rosters) > 0 {
			told++
			v.Verdicts = slices.Repeat([]frame.Verdict{frame.Gone}, len(v.Verdicts))
			v.Spans, v.Rosters = slices.Repeat([]frame.Span{{Through: chain.MaxPosition}}, len(v.Verdicts)), nil
		}
	})
	u.get()
	if u.confirm(); told == 0 {
		t.Fatal("the test needs a verdict under the old roster")
	}
}

// Seats 0 and 1 collude. Each keeps its process running after a newer one has displaced it, and those two give a read that misses
// a confirmed write. They show seat 2 the rest of both streams in turns, so that each message is in its sender's log by the time it is looked for.
func TestTwoDisplacedStreamsCannotVouchForEachOther(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	old := [...]*Node{u.node(0), u.node(1)}
	for seat := range replica.Seat(2) {
		u.ignoreReminders(seat)
		u.start(u.seats[seat], u.backup(seat), 2)
	}
	u.put(theKey, newer)
	u.confirm()

	u.startClient(9)
	var read *session.Result
	u.session.Start(readOfTheKey, promised, func(r *session.Result, _ error) { read = r })
	before := u.intercept
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if to == u.seats[0] && isCall(f) {
			old[0].Handle(transport.Peer{Member: from, Conn: 1}, f)
		}
		return isCall(f)
	})
	u.await(patience, "the old processes have answered", func() bool {
		for i, n := range old {
			for _, out := range u.drive(n) {
				if to := out.To.Member; to == u.client {
					u.deliver(u.seats[i], to, out.Frame)
				} else if to == u.seats[1-i] && carries(out.Frame, [...]replica.Type{replica.Round, replica.RoundAck}[i]) {
					n.byShard[0].logEvent(replica.Checkpoint, 0) // so that each message ends a segment
					old[1-i].Handle(transport.Peer{Member: u.seats[i]}, u.received(u.seats[i], to, out.Frame))
				}
			}
		}
		return read != nil
	})
	if string(read.Value) != truth {
		t.Fatalf("the test needs a stale read, and has %q", read.Value)
	}
	u.intercept = before
	for _, n := range old {
		u.answerFrom(n.byShard[0])
	}
	follower := old[1].byShard[0]
	u.deliver(u.client, u.seats[2], &frame.Tip{Why: frame.ToCompare, Authenticator: follower.authenticate(follower.log.Last)})
	u.expectGivenUp(read)
}

// The firms have not heard of the move, and their waiver seats the leaver again. The client gets that waiver, but not the move.
func TestClientThatKnowsAWaiverButNotTheMoveBeforeItConfirmsNoStaleRead(t *testing.T) {
	t.Parallel()
	u := newStaleSide(t, 0, func(*union) {})
	read := u.get()
	u.heal(u.seats[2])
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot) // the arbiter
	u.must(u.session.Learn(chartertest.Amended(u.newest(), u.newest().Waiver(0, u.seats))))
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.client && is[*frame.News](f) })
	u.deliver(u.client, u.seats[1], &frame.News{Amendments: u.newest().Amendments(0)})
	confirmations := 0
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if v, ok := f.(*frame.Verdicts); ok && from == u.seats[1] && to == u.client && slices.Contains(v.Verdicts, frame.Confirmed) {
			confirmations++
		}
	})
	u.keep(promised, "the read is not confirmed", func() bool {
		_, confirmed := u.session.Confirmation(read)
		return !confirmed
	})
	if moves := len(u.newest().Moves(0)); moves > 0 || confirmations == 0 {
		t.Fatalf("the test needs a confirmation and a client that knows no move, and has %d and %d", confirmations, moves)
	}
	u.intercept = nil
	u.expectGivenUp(read)
}

// The leader opens streams that only the rogue sees, and its disk then goes back to before them. So the stream in which it
// joins and serves has a lower number than a signature that the rogue holds, and offers as the cut.
func TestSignatureFromALostStreamIsNoCut(t *testing.T) {
	t.Parallel()
	side := func() (*union, chain.Authenticator) {
		u := bootUnionOf(t, 6, longRetention, firstSeeds, movesSoon)
		u.put(theKey, truth)
		u.confirm()
		u.rogue(2)
		old := u.backup(0)
		u.cutOff(0) // the rogue only listens
		for seed := range uint64(3) {
			u.restartProcess(0, 2+seed)
			u.step()
		}
		lost := u.head(0)
		u.intercept = nil
		u.loseDisk(0, old, 7)
		u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 })
		u.run(patience)
		return u, lost
	}
	near, lost := side()
	far, _ := side()
	if !lost.Place().After(new(far.head(0)).Place()) {
		t.Fatal("the test needs a later signature")
	}
	near.switchOff(0)
	offered := false
	near.observe(func(from, _ charter.ID, f frame.Frame) {
		if consent, ok := f.(*frame.Consent); ok && from == near.seats[2] && consent.Cut != nil && !offered {
			offered, consent.Cut = true, &lost
		}
	})
	if near.awaitMove(1); !offered {
		t.Fatal("the test needs the rogue's offer")
	}
	near.startClient(11)
	near.put(theKey, newer)
	near.confirm()

	u := newStaleSideOf(near, far)
	read := u.get()
	u.heal()
	u.expectGivenUp(read)
}

// No rogue. Only one stayer has seen the leader's last reads, and the stream that it then opens and dies in.
func TestLastReadsOfALeaverAreConfirmedThoughOnlyOneStayerSawItRestart(t *testing.T) {
	t.Parallel()
	for _, unaware := range []replica.Seat{1, 2} {
		t.Run(fmt.Sprint("seat ", unaware, " saw none"), func(t *testing.T) {
			u, spare := movingUnion(t)
			u.confirm()
			u.part(0, unaware)
			u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.client && is[*frame.Report](f) })
			u.readOften(10)
			u.restartProcess(0, 2)
			u.await(patience, "one stayer has verified the opening", func() bool {
				return u.node(3-unaware).witness.Latest(u.seats[0], 0).Stream.ID() == u.stream(0)
			})
			u.switchOff(0)
			u.put(theKey, newer)
			u.await(absence+promised, "the seat has moved", func() bool { return u.shard(1).roster.Seats[0] == spare })
			u.intercept = nil
			u.confirm()
		})
	}
}

// No rogue. The leader restarts as planned while seat 2 is cut off from it, serves with seat 1, and dies. The cut is in the stream before.
func TestReadsOfAStreamThatOneStayerNeverSawAreConfirmed(t *testing.T) {
	knownbug.Open(t, "H107", "receipts were given up")
	u, spare := movingUnion(t)
	u.confirm()
	u.part(0, 2)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.client && is[*frame.Report](f) })
	u.restartAsPlanned(0, 1)
	u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 })
	u.readOften(10)
	u.switchOff(0)
	u.asAnotherClient(func() { u.put(theKey, newer) })
	u.await(absence+promised, "the seat has moved", func() bool { return u.shard(1).roster.Seats[0] == spare })
	u.intercept = nil
	u.confirm()
}
