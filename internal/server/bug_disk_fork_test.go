package server

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// diskKeys is more than one part of a snapshot holds.
const diskKeys = 1500

func diskKey(i int) []byte { return fmt.Append(nil, "trade ", i) }

func diskValue(branch string, i int) []byte { return fmt.Append(nil, branch, " ", i) }

// diskWrite puts the keys from one number to another, which may be lower, in that order.
func diskWrite(u *union, branch string, from, to int) {
	u.t.Helper()
	open := 0
	for i := from; i != to; i += (to - from) / max(to-from, from-to) {
		open++
		u.session.Start(session.Op{Kind: replica.Put, Key: diskKey(i), Value: diskValue(branch, i)}, promised, func(_ *session.Result, err error) { u.must(err); open-- })
	}
	u.await(promised, "the writes are done", func() bool { return open == 0 })
	u.run(time.Second)
}

// diskFork has the rogue commit a short branch with seat 1 and a long one with seat 2, and stop. It is then proven guilty.
func diskFork(t *testing.T, beginLongBranch func(*union)) *union {
	u := newUnion(t, longRetention)
	w := u.mirror()
	u.confirm()
	u.switchOffOutsider()
	u.part(1, 2)
	u.lose(func(from, _ charter.ID, f frame.Frame) bool { return from == u.client && !is[*frame.Requests](f) })
	u.face(w, u.seats[2])
	diskWrite(u, "undone", 300, 0)
	u.face(w, u.client)
	u.startClient(3)
	beginLongBranch(u)
	diskWrite(u, "kept", 0, diskKeys)
	u.switchOff(0)
	u.intercept = nil
	u.expectProof()
	return u
}

// diskForkAndHeal goes on until seat 1 has taken a snapshot of the long branch, and reads of all its keys are confirmed.
func diskForkAndHeal(t *testing.T) *union {
	u := diskFork(t, func(*union) {})
	u.await(promised, "the honest replicas agree, and say that they have recovered", func() bool {
		return u.view(1).CaughtUp && u.view(2).CaughtUp && u.shard(1).replica.Committed() == u.shard(2).replica.Committed() &&
			u.node(1).Status(0).Recovering+u.node(2).Status(0).Recovering == 0
	})
	u.awaitVerdicts()
	diskReadAll(u)
	u.confirm()
	return u
}

func diskReadAll(u *union) {
	u.t.Helper()
	open, failed := diskKeys, 0
	for i := range diskKeys {
		u.session.Start(session.Op{Kind: replica.Get, Key: diskKey(i)}, promised, func(r *session.Result, err error) {
			if open--; err != nil || !bytes.Equal(r.Value, diskValue("kept", i)) {
				failed++
			}
		})
	}
	if u.await(2*promised, "the reads have ended", func() bool { return open == 0 }); failed > 0 {
		u.t.Fatalf("%d of %d confirmed records cannot be read\n%s", failed, diskKeys, u)
	}
}

func TestBugSnapshotAfterAForkLosesValues(t *testing.T) {
	t.Parallel()
	t.Run("each honest replica has what it has confirmed", func(t *testing.T) {
		t.Parallel()
		u := diskForkAndHeal(t)
		for _, seat := range replica.Seat(0).Others() {
			s, lacks := u.shard(seat), 0
			for i := range diskKeys {
				record, err := s.replica.Lookup(&s.state, wire.Sum(diskKey(i)))
				if u.must(err); wire.Sum(s.value(record.Revision)) != record.Value {
					lacks++
				}
			}
			if lacks > 0 {
				t.Errorf("seat %d has the wrong value, or none, for %d of %d confirmed records", seat, lacks, diskKeys)
			}
		}
	})
	t.Run("the rogue's seat is refilled whichever leads", func(t *testing.T) {
		t.Parallel()
		u := diskForkAndHeal(t)
		u.shard(2).logEvent(replica.Transfer, 1)
		u.await(promised, "seat 1 leads", func() bool { return u.view(1).Lead == 1 })
		u.start(u.outside(), storage.NewMemory(), 4)
		u.await(30*promised, "the rogue's seat has moved", func() bool { return u.node(1).charter().Seats(0)[0] == u.outside() })
	})
	t.Run("a waiver after two lost disks keeps what was confirmed", func(t *testing.T) {
		t.Parallel()
		u := diskForkAndHeal(t)
		u.start(u.outside(), storage.NewMemory(), 4)
		u.expectSeat(0, u.outside())
		u.expectHealth()
		u.start(u.seats[0], storage.NewMemory(), 5)
		u.start(u.seats[2], storage.NewMemory(), 5)
		u.run(2 * patience)
		u.amend(u.newest().Waiver(0, u.seats))
		u.run(promised)
		diskReadAll(u)
	})
}

// The long branch has 70 MiB of values at revisions that the short one has used too.
func TestBugLargeValuesOnAForkStopTheShardForGood(t *testing.T) {
	t.Parallel()
	u := diskFork(t, func(u *union) {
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

// No rogue. Seat 2 comes back from a cut, and needs a snapshot that takes under three minutes if no client calls. Seat 1 goes down.
func TestBugEachElectionThrowsARefillAway(t *testing.T) {
	knownbug.Open(t, "H9", "after five minutes the shard is still down, and the refill has been th")
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Limits.Absence = charter.Duration(time.Hour) })
	u.put(theKey, truth)
	u.writeMuch()
	u.cutOff(2)
	for i := 0; i < 20_000; i += 5000 {
		diskWrite(u, "missed", i, i+5000)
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
		op := session.Op{Kind: [...]replica.Op{replica.Get, replica.Put}[calls%2], Key: diskKey(calls)}
		u.session.Start(op, 10*time.Second, func(*session.Result, error) {})
	})
	if !u.happens(5*promised, func() bool { return u.view(2).Commit > 20_000 }) {
		t.Fatalf("after five minutes the shard is still down, and the refill has been thrown away %d times\n%s", thrownAway, u)
	}
}
