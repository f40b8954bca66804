package server

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Snapshots that are fetched across a fork, or across elections.

// trades is more than one part of a snapshot holds.
const trades = 1500

func tradeKey(i int) []byte { return fmt.Append(nil, "trade ", i) }

func tradeValue(branch string, i int) []byte { return fmt.Append(nil, branch, " ", i) }

// writeTrades puts the keys from one number to another, which may be lower, in that order.
func (u *union) writeTrades(branch string, from, to int) {
	u.t.Helper()
	open := 0
	for i := from; i != to; i += (to - from) / max(to-from, from-to) {
		open++
		u.session.Start(session.Op{Kind: replica.Put, Key: tradeKey(i), Value: tradeValue(branch, i)}, promised, func(_ *session.Result, err error) { u.must(err); open-- })
	}
	u.await(promised, "the writes are done", func() bool { return open == 0 })
	u.run(time.Second)
}

// forkedTrades has the rogue commit a short branch with seat 1 and a long one with seat 2, and stop. It is then proven guilty.
func forkedTrades(t *testing.T, beginLongBranch func(*union)) *union {
	u := newUnion(t, longRetention)
	w := u.mirror()
	u.confirm()
	u.switchOffOutsider()
	u.part(1, 2)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.client && !is[*frame.Requests](f) })
	u.face(w, u.seats[2])
	u.writeTrades("undone", 300, 0)
	u.face(w, u.client)
	u.startClient(3)
	beginLongBranch(u)
	u.writeTrades("kept", 0, trades)
	u.switchOff(0)
	u.intercept = nil
	u.expectProof()
	return u
}

// healedTrades goes on until seat 1 has taken a snapshot of the long branch, and reads of all its keys are confirmed.
func healedTrades(t *testing.T) *union {
	u := forkedTrades(t, func(*union) {})
	u.await(promised, "the honest replicas agree, and say that they have recovered", func() bool {
		return u.view(1).CaughtUp && u.view(2).CaughtUp && u.shard(1).replica.Committed() == u.shard(2).replica.Committed() &&
			u.node(1).Status(0).Recovering+u.node(2).Status(0).Recovering == 0
	})
	u.awaitVerdicts()
	u.expectTrades()
	u.confirm()
	return u
}

func (u *union) expectTrades() {
	u.t.Helper()
	open, failed := trades, 0
	for i := range trades {
		u.session.Start(session.Op{Kind: replica.Get, Key: tradeKey(i)}, promised, func(r *session.Result, err error) {
			if open--; err != nil || !bytes.Equal(r.Value, tradeValue("kept", i)) {
				failed++
			}
		})
	}
	if u.await(2*promised, "the reads have ended", func() bool { return open == 0 }); failed > 0 {
		u.t.Fatalf("%d of %d confirmed records cannot be read\n%s", failed, trades, u)
	}
}

// fill writes past several roots of shard 0.
func (u *union) fill(value string) {
	u.t.Helper()
	started, done := 0, 0
	for i := 0; started < 3*replica.RootEvery; i++ {
		if key := fmt.Append(nil, "other ", i); u.charter.ShardOf(wire.Sum(key)) == 0 {
			started++
			u.session.Start(session.Op{Kind: replica.Put, Key: key, Value: []byte(value)}, promised, func(_ *session.Result, err error) { u.must(err); done++ })
		}
	}
	u.await(promised, "the writes are done", func() bool { return done == started })
	u.run(time.Second)
}

func TestBugSnapshotAfterAForkLosesValues(t *testing.T) {
	t.Parallel()
	t.Run("each honest replica has what it has confirmed", func(t *testing.T) {
		t.Parallel()
		u := healedTrades(t)
		for _, seat := range replica.Seat(0).Others() {
			s, lacks := u.shard(seat), 0
			for i := range trades {
				record, err := s.replica.Lookup(&s.state, wire.Sum(tradeKey(i)))
				if u.must(err); wire.Sum(s.value(record.Revision)) != record.Value {
					lacks++
				}
			}
			if lacks > 0 {
				t.Errorf("seat %d has the wrong value, or none, for %d of %d confirmed records", seat, lacks, trades)
			}
		}
	})
	t.Run("the rogue's seat is refilled whichever leads", func(t *testing.T) {
		t.Parallel()
		u := healedTrades(t)
		u.shard(2).logEvent(replica.Transfer, 1)
		u.await(promised, "seat 1 leads", func() bool { return u.view(1).Lead == 1 })
		u.start(u.outside(), storage.NewMemory(), 4)
		u.await(30*promised, "the rogue's seat has moved", func() bool { return u.node(1).charter().Seats(0)[0] == u.outside() })
	})
	t.Run("a waiver after two lost disks keeps what was confirmed", func(t *testing.T) {
		t.Parallel()
		u := healedTrades(t)
		u.start(u.outside(), storage.NewMemory(), 4)
		u.expectSeat(0, u.outside())
		u.expectHealth()
		u.start(u.seats[0], storage.NewMemory(), 5)
		u.start(u.seats[2], storage.NewMemory(), 5)
		u.run(2 * patience)
		u.amend(u.newest().Waiver(0, u.seats))
		u.run(promised)
		u.expectTrades()
	})
}

// The long branch has 70 MiB of values at revisions that the short one has used too.
func TestBugLargeValuesOnAForkStopTheShardForGood(t *testing.T) {
	t.Parallel()
	u := forkedTrades(t, func(u *union) {
		for i := range 70 {
			u.put(fmt.Sprint("large ", i), string(bytes.Repeat([]byte{byte(i)}, replica.MaxValue)))
		}
	})
	for end := u.now + 5*promised; ; {
		if read, err := u.try(readOfTheKey); err == nil && string(read.Value) == truth {
			return
		} else if u.now > end {
			t.Fatalf("the two honest replicas reach each other, and have not served for five minutes: %v\n%s", err, u)
		}
	}
}

// Both branches of a fork get past a root, and one has more than 64 MiB of values at revisions that the other has used too.
// After the proof the replica with the shorter log is offered a snapshot, which its storage refuses for ever.
func TestBugShardStopsForGoodAfterAForkWithLargeValues(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	w := u.mirror()
	u.confirm()
	u.switchOffOutsider()
	u.part(1, 2)
	u.face(w, u.seats[1])
	for range replica.RootEvery {
		w.shard().logEvent(replica.Checkpoint, 0) // each adds an empty entry
	}
	u.await(patience, "seat 1 has a root", func() bool { return u.view(1).RootIndex > 0 })
	large := bytes.Repeat([]byte("v"), replica.MaxValue)
	for i := range 65 {
		u.do(session.Op{Kind: replica.Put, Key: fmt.Append(nil, "large ", i), Value: large})
	}
	u.writeMuch()
	u.shard(2).logEvent(replica.Checkpoint, 0)
	u.endFork()
	if !u.servesWithin(promised, readTheKey) {
		t.Fatalf("two honest replicas have reached each other for two minutes, and do not serve\n%s", u)
	}
}

// No rogue. Seat 2 comes back from a cut, and needs a snapshot that takes under three minutes if no client calls. Seat 1 goes down.
func TestBugEachElectionThrowsARefillAway(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(time.Hour) })
	u.put(theKey, truth)
	u.writeMuch()
	u.cutOff(2)
	for i := 0; i < 20_000; i += 5000 {
		u.writeTrades("missed", i, i+5000)
	}
	u.run(patience)
	u.node(2).RefillBytes = 64 << 10 // as if the difference were some GB, at the usual rate
	u.intercept = nil
	u.await(promised, "it is being refilled", func() bool { return u.shard(2).snapshot.fetch != nil })
	delete(u.nodes, u.seats[1])
	thrownAway, fetching, calls := 0, true, 0
	u.every(moment, func() {
		was := fetching
		if fetching = u.shard(2).snapshot.fetch != nil; was && !fetching && u.view(2).Commit < 20_000 {
			thrownAway++
		}
	})
	u.every(time.Second, func() {
		calls++
		op := session.Op{Kind: [...]replica.Op{replica.Get, replica.Put}[calls%2], Key: tradeKey(calls)}
		u.session.Start(op, 10*time.Second, func(*session.Result, error) {})
	})
	if !u.happens(5*promised, func() bool { return u.view(2).Commit > 20_000 }) {
		t.Fatalf("after five minutes the shard is still down, and the refill has been thrown away %d times\n%s", thrownAway, u)
	}
}

// A successor begins to fetch from a replica that then gives up its branch of a fork. That replica still
// has the root, but no longer its records. The successor must turn to the root that it is offered now.
func TestBugSuccessorKeepsToTheRootOfADiscardedBranch(t *testing.T) {
	t.Parallel()
	side := func(leader replica.Seat, value string) *union {
		u := bootUnion(t, longRetention, firstSeeds, movesSoon)
		u.put(theKey, truth)
		u.readOften(10)
		u.rogue(0)
		u.switchOff(3 - leader)
		loseAll[*frame.SnapshotPart](u)
		u.lose(func(from, _ charter.ID, f frame.Frame) bool {
			if ping, ok := f.(*frame.Ping); ok && from == u.seats[0] {
				ping.Leaving = true // so that nobody hands leadership back
			}
			return false
		})
		u.run(2 * pingEvery)
		u.shard(0).logEvent(replica.Transfer, leader)
		u.await(patience, "the honest replica leads", func() bool { return u.view(leader).Lead == leader })
		u.fill(value)
		return u
	}
	near, far := side(1, "near"), side(2, "far")
	far.fill("far again")
	spare := near.outside()
	near.await(promised, "the spare server is learning the shard", func() bool {
		l := near.nodes[spare].learning.of[0]
		return l != nil && l.fetch != nil && l.from == near.seats[1]
	})
	learner := near.nodes[spare].learning.of[0]
	near.takeIn(far, near.seats[2])
	near.every(moment, func() { learner.secondedAt = near.now }) // absence is so short here that it would give the fetch up meanwhile
	near.switchOff(0)
	near.intercept = func(from, to charter.ID, f frame.Frame) bool {
		return to == spare && (from == near.seats[2] || is[*frame.SnapshotPart](f))
	}
	near.expectExposure()
	near.expectTruth()
	near.readOften(10)
	near.await(promised, "seat 1 has given up its branch", func() bool {
		return near.view(1).CaughtUp && near.view(1).Commit == near.view(2).Commit
	})
	near.shard(2).logEvent(replica.Transfer, 1)
	near.await(patience, "seat 1 leads", func() bool { return near.view(2).Lead == 1 })
	near.run(2 * time.Second)
	near.intercept = nil
	near.await(promised, "a part does not match the root that it keeps to", func() bool { return learner.mismatched })
	if !near.happens(dragsAfter+promised, func() bool { return near.shard(1).roster.Seats[0] == spare }) {
		t.Fatalf("%v after the last fault the guilty server still has its seat, and the shard two copies\n%s", dragsAfter+promised, near)
	}
}

// forOneValue cuts a request for a part of a snapshot down to the least that an answer must bring.
func forOneValue(want []byte) []byte {
	r := wire.NewReader(want)
	r.Hash()
	for range r.Uint() { // the paths of nodes
		r.Fill(make([]byte, (r.Uint()+1)/2))
	}
	nodes := slices.Clone(want[:len(want)-len(r.Rest())])
	if r.Uint() == 0 {
		return want
	}
	return wire.AppendUint(wire.AppendCount(nodes, 1), r.Uint())
}

// Seat 2 has lost its disk. The leader is late with one answer, so it turns to the other follower.
// That is a rogue, who answers each request just in time, with one value.
func TestSupplierCannotDragARefillOut(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.writeMuch()
	u.writeMuch()
	asked := 0
	u.delay(askAgainAfter*3/4, func(from, _ charter.ID, f frame.Frame) bool { return from == u.seats[1] && is[*frame.SnapshotPart](f) })
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		ask, ok := f.(*frame.SnapshotAsk)
		if ok && to == u.seats[1] {
			asked++
			part, tag := storage.Supply(u.node(1).Disk, 0, forOneValue(ask.Want)), wire.Sum(ask.Want)
			copy(part, tag[:])
			u.send(to, []frame.Outgoing{{To: transport.Peer{Member: from}, Frame: &frame.SnapshotPart{Part: part}}})
		}
		return ok && (asked == 0 || to == u.seats[1])
	})
	u.start(u.seats[2], storage.NewMemory(), 2)
	if u.await(promised/2, "it is refilled", func() bool { return u.view(2).CaughtUp }); asked < 3 {
		t.Fatalf("the rogue was asked only %d times, so the test shows nothing", asked)
	}
	u.expectHealth()
}

// No rogue. Two disks go back, and after the waiver the same revisions go to other keys while the third runs without its volume.
// That comes back with a history of its own, and must end with every value of the new one.
func TestTwoHistoriesThatAWaiverMadeLoseNoValue(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	arbiter := u.nodes[u.outside()]
	u.switchOffOutsider()
	first, second := u.backup(0), u.backup(1)
	u.writeTrades("undone", 300, 0)
	written, away := u.now, u.backup(2)
	if !u.session.Awaits(written) {
		t.Fatal("no receipt of the lost writes waits")
	}
	u.switchOff(2)
	u.start(u.seats[0], first, 2)
	u.start(u.seats[1], second, 2)
	u.start(u.seats[2], storage.NewMemory(), 2)
	u.amend(u.newest().Waiver(0, u.seats))
	u.writeTrades("kept", 0, trades)
	u.start(u.seats[2], away, 3)
	u.nodes[u.outside()] = arbiter // a replica that has lost data confirms nothing without it
	u.await(promised, "it has caught up, and the receipts of the lost writes are settled", func() bool {
		return u.shard(2).replica.Committed() == u.shard(0).replica.Committed() && u.node(2).Status(0).Recovering == 0 && !u.session.Awaits(written)
	})
	u.switchOff(0)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { // so that seat 2 leads, and every value is from its own disk
		return from == u.seats[1] && (carries(f, replica.PreVote) || is[*frame.Value](f))
	})
	u.await(promised, "seat 2 leads", func() bool { return u.view(2).Lead == 2 })
	u.expectTrades()
}
