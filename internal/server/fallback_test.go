package server

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
)

// A replica that gives way after a fork keeps its log until it is refilled. Seat 0 is the rogue.

// givingWay ends a fork, and returns as soon as one honest replica has made way for the other's log, with no part of
// a snapshot yet. Both had committed the truth, and it was confirmed before the fork began.
func givingWay(t *testing.T) (u *union, winner replica.Seat) {
	u = leadTwice(t)
	u.lose(func(_, _ charter.ID, f frame.Frame) bool { return is[*frame.SnapshotPart](f) })
	u.expectProof()
	u.await(promised, "one has given way", func() bool { return u.view(1).Last == 0 || u.view(2).Last == 0 })
	if u.intercept, winner = nil, 1; u.view(1).Last == 0 {
		winner = 2
	}
	return u, winner
}

// The replica that gives way after a fork has no other records yet when the other one loses its disk.
func TestBugOneLostDiskAfterAForkEmptiesTheShard(t *testing.T) {
	t.Parallel()
	u, winner := givingWay(t)
	u.await(patience, "the other has joined", func() bool { return !u.view(3 - winner).Waiting })
	u.start(u.seats[winner], storage.NewMemory(), 9)
	u.run(promised)
	u.expectNoRead()
	u.waiveTheRogue()
	u.expectTruth()
}

// waiveTheRogue signs the waiver that status asks for, which gives the rogue's seat to the spare server.
func (u *union) waiveTheRogue() {
	u.t.Helper()
	needed := func(w frame.Wait) bool { return w.Lost }
	if !slices.ContainsFunc(slices.Concat(u.node(1).Status(0).Waits, u.node(2).Status(0).Waits), needed) {
		u.t.Fatalf("no status asks for a waiver\n%s", u)
	}
	u.seats[0] = u.outside()
	u.start(u.seats[0], storage.NewMemory(), firstBoot)
	u.amend(u.newest().Waiver(0, u.seats))
}

// As before, but the firms evict the other replica, and reseat the shard with the one that gave way.
func TestBugEvictionAfterAForkLosesEveryRecord(t *testing.T) {
	t.Parallel()
	u, winner := givingWay(t)
	evicted, seats := u.charter.Member(u.seats[winner]), u.seats
	seats[0] = u.outside()
	u.switchOff(winner)
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(evicted.Firm)), charter.Change{Kind: charter.EvictServer, Name: evicted.Name})
	u.charter, seats[winner] = u.newest(), u.newest().Named("fifth").ID
	u.keys = append(u.keys, make([]*keys.Private, int(seats[winner])+1-len(u.keys))...)
	u.keys[seats[winner]] = chartertest.Key("fifth")
	u.start(seats[0], storage.NewMemory(), firstBoot)
	u.start(seats[winner], storage.NewMemory(), firstBoot)
	u.amend(u.newest().Waiver(0, seats))
	u.seats = seats
	u.run(promised)
	if result := u.get(); string(result.Value) != truth {
		t.Fatalf("a record that was confirmed before the fork is lost: the client reads %q (found: %t)\n%s", result.Value, result.Found, u)
	}
}

// Both branches are past several roots, and use the same revisions for other values. The replica that gives way has some of the
// other's records when that loses its disk, and it restarts before the waiver or after it.
func TestFallbackHasEveryValueOfItsOwnBranch(t *testing.T) {
	t.Parallel()
	for name, restartsFirst := range map[string]bool{"after a restart": true, "before a restart": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := forkedTrades(t, func(*union) {})
			u.await(promised, "seat 1 has given way, and has staged some records", func() bool {
				value, err := storage.Version(u.node(1).Disk, 0, trades/2)
				u.must(err)
				return u.shard(1).replica.HasFallback() && (value != nil || u.shard(1).snapshot.fetch != nil)
			})
			u.step()
			u.start(u.seats[2], storage.NewMemory(), 9)
			if u.run(promised); restartsFirst {
				u.losePower(1, 10)
				u.run(promised)
			}
			u.waiveTheRogue()
			if u.run(patience); !restartsFirst {
				u.losePower(1, 10)
			}
			u.expectHealth()
			u.switchOff(1) // so that the others' copies of it are read
			u.expectTruth()
			for i := 1; i <= 300; i++ {
				if got := u.do(session.Op{Kind: replica.Get, Key: tradeKey(i)}).Value; !bytes.Equal(got, tradeValue("undone", i)) {
					t.Fatalf("trade %d reads %q", i, got)
				}
			}
		})
	}
}

func TestFallbackIsFreedOnceTheReplicaIsRefilled(t *testing.T) {
	t.Parallel()
	u := healedTrades(t)
	if holders := u.copiesOf(string(tradeValue("undone", 1))); u.stream(1).Number == 1 || u.shard(1).state.HasFallback() || len(holders) > 0 {
		t.Fatalf("seat 1 must have given way, and the values of its branch must be gone, but %v have them\n%s", holders, u)
	}
}

// The reference refuses both, so either would be a deviation in a signed log.
func TestOnlyTheTrueFallbackComesBackAndOnlyAfterAWaiver(t *testing.T) {
	t.Parallel()
	u, winner := givingWay(t)
	loser := u.node(3 - winner)
	state, err := loser.byShard[0].state.Fallback()
	u.must(err)
	early, invented := u.clone(loser, 5), u.clone(loser, 6)
	early.shard().open(&replica.Input{Continues: early.shard().replica.Stream(), Fallback: state})

	waived := chartertest.Amended(u.newest(), u.newest().Waiver(0, u.seats))
	invented.Checker.Learn(waived)
	s := invented.shard()
	s.step(&replica.Input{Kind: replica.KindEdition, Edition: new(replica.EditionOf(waived, 0))}, arrival{})
	if !s.replica.MayFallBack() {
		t.Fatal("the waiver does not let it fall back, so the test shows nothing")
	}
	other := u.shard(winner)
	other.logEvent(replica.Checkpoint, 0)
	s.open(&replica.Input{Continues: s.replica.Stream(), Fallback: u.segmentAt(other, other.log.Head.Position).Entries[0]})
	if !errors.Is(early.err, replica.ErrOutOfTurn) || !errors.Is(invented.err, replica.ErrOutOfTurn) {
		t.Fatalf("before a waiver: %v; with another state: %v", early.err, invented.err)
	}
}

// The rogue has seat 2's seat moved on one branch, where a write is then confirmed, and takes seat 2 to a later term on the other.
// Seat 1 is then gone for good, and the firms' waiver seats the successor beside the leaver, which has kept its copy.
func TestLeaversLostBranchWinsNoElectionAfterAWaiver(t *testing.T) {
	t.Parallel()
	near, far := forkAroundAMove(t)
	leaver, successor, spare := far.seats[2], near.outside(), near.charter.Outside(0)[1]
	for far.view(2).Term <= near.view(1).Term {
		far.reelect(far.shard(0))
		far.await(patience, "the leaver follows", func() bool { return far.view(2).CaughtUp })
	}
	near.switchOff(0)
	near.switchOff(1)
	near.takeIn(far, leaver)
	near.start(spare, storage.NewMemory(), firstBoot)
	near.run(patience)
	near.seats = [...]charter.ID{leaver, spare, successor}
	near.amend(near.newest().Waiver(0, near.seats))
	near.expectValue("newer")
}

// No rogue. Seat 2's copy was taken while it was still fetching versions, and the newest that it lacks are in no copy.
// Seat 1 has only older ones, which cannot be handed over before those. Nor are there attestations or prints. A rogue could say the same of a fork,
// so seat 1 keeps its copy, and the statuses say why, until it is emptied.
func TestOldCopyWaitsForNoVersionsThatNobodyHas(t *testing.T) {
	t.Parallel()
	restored := func(t *testing.T) (u *union, older *storage.Memory) {
		u, older = restoreBesideAGap(t)
		u.showOnlyVersions()
		if u.expectNoRead(); u.shard(1).stallCause() != frame.LogsDiffer || u.shard(0).stallCause() != frame.LogsDiffer {
			t.Fatalf("the statuses do not say that the logs differ\n%s", u)
		}
		u.start(u.seats[1], storage.NewMemory(), 11)
		u.await(promised, "seat 1 is refilled", func() bool { return u.view(1).CaughtUp })
		return u, older
	}
	t.Run("it is emptied", func(t *testing.T) {
		t.Parallel()
		u, _ := restored(t)
		u.expectHealth()
	})
	t.Run("with no waiver yet, its status asks for one", func(t *testing.T) {
		t.Parallel()
		u, older := restored(t)
		u.run(patience)
		u.start(u.seats[1], older, 10)
		u.await(promised, "it asks", func() bool {
			return slices.ContainsFunc(u.node(1).Status(0).Waits, func(w frame.Wait) bool { return w.Lost })
		})
		u.amend(u.newest().Waiver(0, u.seats))
		u.expectHealth()
	})
}

// restoreBesideAGap restores an older copy of seat 1's, and one of seat 2's that lacks the versions since then.
func restoreBesideAGap(t *testing.T) (u *union, older *storage.Memory) {
	u = newUnion(t, longRetention)
	u.switchOffOutsider()
	older = u.backup(1)
	u.writeMuch()
	u.writeMuch()
	u.run(promised)
	loseAll[*frame.Versions](u)
	u.start(u.seats[2], storage.NewMemory(), 3)
	u.await(promised, "seat 2 is refilled", func() bool { return u.view(2).CaughtUp })
	u.writeMuch()
	u.restoreSeats(storage.NewMemory(), older.Clone(), u.backup(2))
	u.intercept = nil
	return u, older
}

// twoGiveWay restores three copies. The newest has dropped the strides that the others need, so both give way to it at once.
func twoGiveWay(t *testing.T) *union {
	u := newUnion(t, longRetention)
	u.switchOffOutsider()
	first, second := u.backup(1), u.backup(2)
	u.writeMuch()
	u.writeMuch()
	u.await(promised, "seat 0 has dropped the first stride", func() bool { return u.shard(0).stride(replica.RootEvery) == nil })
	u.restoreSeats(u.backup(0), first, second)
	u.await(promised, "both have given way, and neither has joined", func() bool {
		return u.shard(1).replica.HasFallback() && u.shard(2).replica.HasFallback() && u.view(1).Waiting && u.view(2).Waiting
	})
	return u
}

func TestRestoreFromTwoOldCopiesAndANewOneServes(t *testing.T) {
	t.Parallel()
	twoGiveWay(t).expectHealth()
}

func TestTwoThatHaveGivenWayKeepTheirCopiesIfTheThirdHasNone(t *testing.T) {
	t.Parallel()
	for name, empty := range map[string]func(*union){
		"it loses its disk":      func(u *union) { u.start(u.seats[0], storage.NewMemory(), 10) },
		"a rogue admits no loss": func(u *union) { u.rogue(0).byShard[0].openBlank(false) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := twoGiveWay(t)
			empty(u)
			u.run(promised)
			u.expectNoRead()
			if !u.shard(1).damaged() || !u.shard(2).damaged() {
				t.Fatalf("a replica that has only a fallback does not say that it is damaged\n%s", u)
			}
			u.amend(u.newest().Waiver(0, u.seats))
			u.expectHealth()
		})
	}
}
