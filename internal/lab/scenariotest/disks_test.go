package scenariotest

import (
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// eachCast plays a script with the home servers in three different parts.
func eachCast(t *testing.T, script func(s *scene, one, other, third charter.ID)) {
	t.Parallel()
	for name, cast := range map[string]ids{"abc": {a, b, c}, "bca": {b, c, a}, "cab": {c, a, b}} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) { script(s, cast[0], cast[1], cast[2]) })
		})
	}
}

func TestAShardServesAfterACrashWhileAnotherMemberIsDown(t *testing.T) {
	eachCast(t, func(s *scene, one, other, _ charter.ID) {
		s.put(alice, "k", "new")
		s.Kill(one, other)
		s.Start(other)
		s.expect(bob, "k", "new")
		s.put(bob, "k", "newer")
	})
}

func TestTwoDisksFromBeforeAMoveBringNoOldEpochBack(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Isolate(c)
		imageA, imageB := s.Image(a), s.Image(b)
		s.put(alice, "k", "new")
		s.StartOn(a, imageA)
		s.StartOn(b, imageB)
		s.Heal()
		s.forget(bob)
		if r, err := s.try(bob, get("k"), 5*second); err != nil {
			s.recoverAsAdvised()
		} else if string(r.Value) != "new" {
			s.Fatalf("a new client reads %q", r.Value)
		}
		s.expect(bob, "k", "new")
	})
}

func TestThreeEmptyDisksAreNoNewUnion(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Kill(a, b, c)
		imageA, imageB := s.Image(a), s.Image(b)
		s.wipe(a, b, c)
		s.forget(bob)
		s.expectNoAnswer(bob, "k")
		s.StartOn(a, imageA) // the volumes are mounted at last
		s.StartOn(b, imageB)
		s.expect(bob, "k", "old")
	})
}

func TestDisksThatAreLostInTurnNeedNoAmendment(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		for _, id := range (ids{a, b, c}) {
			s.put(alice, union.Called(id), "kept")
			s.wipe(id)
			s.Wait(3 * second)
			s.awaitHome()
		}
		for _, id := range (ids{a, b, c}) {
			s.expect(bob, union.Called(id), "kept")
		}
		s.expectTrusted(servers...)
	})
}

// The records are then only at the member that was away, and the newest writes only at its stand-in.
func TestAnAbsentMemberAndItsStandInHaveEveryWriteBetweenThem(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.Tamper(drop[*frame.Finals](a, c)) // it goes down before it hears that its last write has a receipt
		s.put(alice, "k", "new")
		s.Wait(second)
		s.Kill(c)
		s.Tamper(nil)
		s.put(alice, "later", "kept")
		s.Wait(10 * second)
		s.wipe(a, b)
		s.Start(c)
		s.Wait(15 * second)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
		s.expect(bob, "later", "kept")
	})
}

// The records are then only at a stand-in that had filled and is away, and the newest writes only at the next stand-in.
func TestTwoStandInsHaveEveryWriteBetweenThem(t *testing.T) {
	play(t, sim.Setting{Retention: second, Absence: 10 * second}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "new")
		s.Wait(15 * second)
		s.Kill(x)
		s.put(alice, "later", "kept")
		s.Wait(5 * second)
		s.wipe(a, b)
		s.Start(x)
		s.Wait(20 * second)
		s.recoverAsAdvised(c)
		s.expect(bob, "k", "new")
		s.expect(bob, "later", "kept")
	})
}

func TestAMachineThatGoesBackWithItsMemoryHidesNoWrite(t *testing.T) {
	t.Parallel()
	for name, hidesPause := range map[string]bool{"its clock shows the pause": false, "nothing shows": true} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				snapshot := newScene(s.T, s.seed, s.setting)
				s.Isolate(c, bob)
				s.put(alice, "k", "new")
				s.Heal()
				s.Isolate(b, c, bob)
				s.Resume(b, snapshot.Stage, hidesPause)
				s.isBeyondPromise = hidesPause // it signs seals a second time, for which it can be convicted
				s.expectNoAnswer(bob, "k")
				s.Heal()
				s.expect(bob, "k", "new")
				if !hidesPause {
					s.awaitHome()
					s.Wait(10 * second)
					s.expectTrusted(servers...)
				}
			})
		})
	}
}

// A rogue keeps every seal that it is sent, and shows them all to each server that starts.
func TestKeptSealsMakeNoSoundDiskOld(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		kept := map[chain.Process]chain.Head{}
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			switch f := f.(type) {
			case *frame.Statements:
				kept[f.Parcel.Seal.Process] = f.Parcel.Head()
			case *frame.SealsAsk:
				for process, head := range kept {
					if process.Server == from && to == a {
						s.Send(a, from, &frame.Seals{Incarnation: f.Incarnation, Heads: []chain.Head{head}})
					}
				}
			}
			return f
		})
		s.Wait(10 * second) // so that these seals have higher numbers than the empty disks will reach
		for _, id := range (ids{b, c}) {
			s.wipe(id)
			s.Wait(2 * second)
			s.awaitHome()
		}
		s.put(alice, "k", "new")
		s.Kill(b, c)
		s.Start(b, c)
		s.Wait(4 * moment)
		s.Kill(a)
		s.Tamper(nil)
		s.expect(bob, "k", "new")
	})
}

// All three are drained at once. Each deletes its copy as soon as it may, and by then no ledger has the old versions.
func TestRecordsAndHistoryOutliveEveryServerThatHadThem(t *testing.T) {
	play(t, sim.Setting{Retention: second}, func(s *scene) {
		s.put(alice, "k", "new")
		s.Wait(5 * second)
		var drains []charter.Change
		for _, id := range (ids{a, b, c}) {
			drains = append(drains, charter.Change{Kind: charter.DrainServer, Name: union.Called(id)})
		}
		s.amend(drains...)
		s.await("the shard has moved", 30*second, func() bool { return !slices.ContainsFunc(ids{a, b, c}, s.isSeated) })
		s.await("an old copy is deleted", 30*second, func() bool {
			return slices.ContainsFunc(ids{a, b, c}, func(id charter.ID) bool { return len(s.Node(id).Status().Seats) == 0 })
		})
		s.Kill(a, b, c)
		s.expect(bob, "k", "new")
		ask := frame.HistoryAsk{Key: []byte("k"), Limit: 10}
		// The oracle would take this call for a plain get.
		s.Session(bob).Start(session.Op{Kind: reference.Get, Key: ask.Key, Heads: true}, second, func(r *session.Result, err error) {
			if err != nil {
				s.Fatal(err)
			}
			ask.From = r.Heads.OfKey
		})
		s.Wait(2 * second)
		for _, seat := range s.Epoch().Seats {
			versions := 0
			s.Session(bob).AskHistory(seat.Server, ask, func(h *frame.History) { versions = len(h.Versions) })
			s.await("each member has both versions", second, func() bool { return versions == 2 })
		}
	})
}

func TestADiskServesOnlyTheKeyThatHasWrittenIt(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.amend(chartertest.RotateKey(s.Charter(), union.Called(b)))
		key := chartertest.KeyOf(s.Charter(), s.Charter().Named(union.Called(b)).ID)
		_, err := server.NewNode(server.Setup{Checker: charter.NewChecker(s.Charter()), Key: key, Disk: s.Image(b)})
		if err == nil || !strings.Contains(err.Error(), "another server") {
			s.Fatalf("a start with the new key on the old disk gives %v", err)
		}
	})
}
