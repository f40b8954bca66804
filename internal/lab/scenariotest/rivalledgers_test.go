package scenariotest

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A560. The follower that stays has truncated its side, and has it in memory no more.
func TestAForkIsProvenThoughAWitnessIsAwayBeyondTheRetention(t *testing.T) {
	play(t, sim.Setting{Rogue: a, Retention: second}, func(s *scene) {
		s.Cut(ids{b}, ids{c})
		s.Order("fork")
		s.begin(alice, put("under way", "1"))
		s.Wait(3 * moment)
		s.Kill(c, a)
		s.Start(a)
		s.Wait(30 * second)
		s.put(alice, "k", "new")
		s.Kill(b)
		s.Start(b)
		s.Wait(5 * second)
		if s.Node(b).Docket().IsExposed(a) {
			s.Fatal("the fork is proven too soon to test anything")
		}
		s.Heal()
		s.Start(c)
		s.await("the fork is proven", 60*second, func() bool { return s.Node(x).Docket().IsExposed(a) })
		s.Wait(5 * second)
		s.expectTrusted(b, c, x)
	})
}

// A2764. One follower has given way to the other's side, and that one crashes before it has compared them.
func TestAForkIsProvenThoughAFollowerCrashesJustAfterIt(t *testing.T) {
	t.Run("by a sighting", func(t *testing.T) { provesAForkAfterACrash(t, c) })
	t.Run("by the branches", func(t *testing.T) { provesAForkAfterACrash(t, b, c) })
}

func provesAForkAfterACrash(t *testing.T, deaf ...charter.ID) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.put(alice, "k", "new")
		forked := s.Epoch().Number
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.Sightings); ok && slices.Contains(deaf, to) {
				return nil
			}
			return f
		})
		s.Order("fork")
		s.begin(alice, put("under way", "1"))
		s.await("the epoch is closed", 5*second, func() bool { return s.Epoch().Number > forked })
		s.Wait(6 * moment)
		s.Kill(a, c)
		s.Tamper(nil)
		s.Start(c)
		s.await("the fork is proven", 60*second, func() bool { return s.Node(x).Docket().IsExposed(a) })
	})
}

// A560.
func TestHonestBranchesAreSentOnlyUntilTheyAreJudged(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		sent := 0
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.Branch); ok {
				sent++
			}
			return f
		})
		s.begin(alice, put("k", "new"))
		s.Kill(c)
		s.Wait(5 * second)
		s.Start(c)
		s.awaitHome()
		if s.Wait(20 * second); sent == 0 {
			s.Fatal("no branch is sent")
		}
		sent = 0
		if s.Wait(20 * second); sent > 0 {
			s.Errorf("%d are still sent", sent)
		}
		s.expectTrusted(a, b, c, x)
	})
}

// A2078. The second side is lost in the partition, and reaches its follower only when that is over, and the epoch too.
func TestAForkThatBeginsInAPartitionIsProvenAfterIt(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Isolate(c)
		s.Order("fork")
		s.begin(alice, put("under way", "1"))
		if s.Wait(8 * second); s.Node(b).Docket().IsExposed(a) {
			s.Fatal("the fork is proven too soon to test anything")
		}
		s.Heal()
		s.await("the fork is proven", 60*second, func() bool { return s.Node(x).Docket().IsExposed(a) })
		s.expectTrusted(b, c, x)
	})
}

// K11.
func TestAFalseListingOnAnInventedLedgerOrRootIsProven(t *testing.T) {
	for _, lie := range []string{rogue.ClaimFarLedger, rogue.ClaimRivalLedger, rogue.ClaimFalseRoot} {
		for _, liar := range (ids{a, c}) {
			t.Run(fmt.Sprint(lie, "/", liar), func(t *testing.T) {
				play(t, sim.Setting{Rogue: liar}, func(s *scene) {
					s.Order(lie)
					for range 12 {
						s.expectListing(0, "k=old")
					}
					s.await("the lie is proven", 10*second, func() bool { return s.Node(b).Docket().IsExposed(liar) })
					s.expectTrusted(b, a+c-liar, x)
				})
			})
		}
	}
}

// C1703. Its fill has ended at a root whose header is malformed.
func TestAServerThatWasGivenAMalformedStateBecomesWholeByItself(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(c)
		d := s.backUp(c)
		opened := s.openStore(d)
		given := opened.Copy(0)
		given.Delete()
		root := trie.Node{Items: []trie.Item{{Value: []byte{0xff}}}}
		given.FillTo(store.Final{Checkpoint: reference.Checkpoint{Index: 1, Root: root.Hash()}})
		err := given.FillTake(wire.AppendBytes([]byte{1, 0}, root.Append(nil)))
		opened.EndBatch()
		if err = errors.Join(err, disk.CommitAndSync(d)); err != nil || !given.Diverged() {
			s.Fatalf("the copy has not diverged: %v", err)
		}
		s.StartOn(c, d)
		s.put(alice, "k", "new")
		s.Wait(15 * second)
		s.awaitHome()
		s.expectWhole()
	})
}

// C1703. The state is the true one but for Alice's session, so the server runs on from it until she writes.
func TestAServerThatRunsIntoAMalformedSessionBecomesWholeByItself(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Wait(12 * second)
		d := s.backUp(c)
		s.must(alice, swap("k", 1, "refused"))
		s.Wait(12 * second)
		source := s.openStore(s.Image(a)).Copy(0)
		final := source.Final()
		sound, err := source.Nodes(final.Checkpoint).Load(trie.Ref{Hash: final.Checkpoint.Root})
		if err != nil {
			s.Fatal(err)
		}
		root := trie.Node{Items: slices.Clone(sound.Items)}
		record := slices.IndexFunc(root.Items, func(item trie.Item) bool { return reference.IsRecordKey(item.Key) })
		root.Items[record+1].Value = []byte{0xff}
		s.Kill(c)
		opened := s.openStore(d)
		given := opened.Copy(0)
		given.FillTo(store.Final{Checkpoint: reference.Checkpoint{Index: final.Checkpoint.Index, Root: root.Hash()}})
		err = given.FillTake(wire.AppendBytes([]byte{1, 0}, root.Append(nil)))
		opened.EndBatch()
		if err = errors.Join(err, disk.CommitAndSync(d)); err != nil || given.Ran().Index != final.Checkpoint.Index {
			s.Fatalf("the copy has not taken the state: %v", err)
		}
		s.put(alice, "k", "new")
		s.Wait(25 * second)
		s.StartOn(c, d)
		s.Wait(15 * second)
		s.awaitHome()
		s.expectWhole()
		s.expect(bob, "k", "new")
		s.expectTrusted(a, b, c)
	})
}
