package scenariotest

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// drop loses the frames of one type that a member sends to some others.
func drop[F frame.Frame](sender charter.ID, receivers ...charter.ID) sim.Tamper {
	return func(from, to charter.ID, f frame.Frame) frame.Frame {
		if _, ok := f.(F); ok && from == sender && slices.Contains(receivers, to) {
			return nil
		}
		return f
	}
}

// keep collects the frames of one type that anyone sends from now on.
func keep[F frame.Frame](s *scene) *[]frame.Frame {
	kept := new([]frame.Frame)
	s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
		if _, ok := f.(F); ok {
			*kept = append(*kept, f)
		}
		return f
	})
	return kept
}

func (s *scene) replay(kept *[]frame.Frame, rogue charter.ID, receivers ...charter.ID) {
	s.Tamper(nil)
	for _, f := range *kept {
		for _, to := range receivers {
			s.Send(rogue, to, f)
		}
	}
	s.Wait(second)
}

func TestKeptWritesApplyOnceThroughLostDisksAndNewEpochs(t *testing.T) {
	play(t, sim.Setting{Rogue: c, Retention: second}, func(s *scene) {
		kept := keep[*frame.Requests](s)
		s.put(bob, "k", "first")
		s.must(bob, session.Op{Kind: reference.Delete, Key: []byte("absent")})
		s.must(bob, swap("k", 0, "refused"))
		s.Tamper(nil)
		s.forget(bob)
		for _, id := range (ids{a, b}) {
			s.wipe(id)
			s.Wait(3 * second)
			s.awaitHome()
		}
		s.must(alice, session.Op{Kind: reference.Delete, Key: []byte("k")})
		s.put(alice, "absent", "no more")
		s.replay(kept, c, a)
		s.expect(bob, "k", "")
		s.expect(bob, "absent", "no more")
	})
}

func TestAFollowerThatAnswersAllButVouchesForNothingIsReplaced(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, func(s *scene) {
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if said, ok := f.(*frame.Statements); ok && from == c && slices.ContainsFunc(said.Parcel.Statements, isVouch) {
				return nil
			}
			return f
		})
		for i := range 20 {
			if _, err := s.try(alice, put("k", fmt.Sprint(i)), 3*second); err != nil {
				s.Fatal(err)
			}
			s.Wait(second)
		}
		s.expectTrusted(a, b, x, y)
	})
}

func isVouch(statement []byte) bool {
	said, _ := closing.ParseStatement(statement)
	_, ok := said.(*epoch.Vouch)
	return ok
}

// forkAndLose has the leader fork over two rival swaps. One follower goes down with its side before the two can compare, and returns much later.
func (s *scene) forkAndLose(away charter.ID) {
	read, won := s.expect(alice, "k", "old"), []string(nil)
	s.Cut(ids{b}, ids{c})
	s.Order("fork")
	for _, client := range (ids{alice, bob}) {
		s.Call(client, swap("k", read, fmt.Sprint(client)), 30*second, func(r *session.Result, err error) {
			if err == nil && !r.Conflict {
				won = append(won, fmt.Sprint(client))
			}
		})
	}
	s.Wait(2 * moment)
	s.Kill(away, a)
	s.Start(a) // as a new incarnation it can close the epoch, and not be held to what it has vouched for
	s.Wait(15 * second)
	s.Heal()
	s.Start(away)
	s.Wait(10 * second)
	if len(won) != 1 {
		s.Fatalf("of two swaps on one revision, those of %v have won", won)
	}
	s.expect(bob, "k", won[0])
	s.expectTrusted(b, c, x, y)
}

func TestAForkIsProvenWhenAWitnessReturns(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.forkAndLose(c)
		s.await("an outsider holds the proof", 10*second, func() bool {
			return s.Node(x).Docket().IsExposed(a)
		})
	})
}

// A1200. The follower has entered a later epoch, and set its side of the fork aside, before it crashes.
func TestAForkIsProvenFromEntriesThatWereSetAside(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			switch f.(type) {
			case *frame.Sightings, *frame.Demand:
				return nil
			}
			return f
		})
		s.Cut(ids{b}, ids{c})
		s.Order("fork")
		s.begin(alice, put("under way", "1"))
		s.Order(rogue.Honest)
		s.Kill(a)
		s.Start(a)
		s.Wait(10 * second)
		if s.Node(x).Docket().IsExposed(a) {
			s.Fatal("the fork is proven too soon to test anything")
		}
		s.Kill(b, c)
		s.Heal()
		s.Tamper(nil)
		s.Start(b, c)
		s.await("an outsider holds the proof", 60*second, func() bool { return s.Node(x).Docket().IsExposed(a) })
	})
}

func TestAForkUndoesNoAnswerThoughAWitnessIsAwayBeyondTheRetention(t *testing.T) {
	play(t, sim.Setting{Rogue: a, Retention: second}, func(s *scene) { s.forkAndLose(c) })
}

// Neither the leader nor the thief who has Bob's key takes any notice of the amendment.
func TestALeaderCannotKeepARevokedClientWriting(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.revokeUnheardBy(a, bob)
		s.Wait(8 * second)
		if _, err := s.try(bob, put("k", "stolen"), 5*second); err == nil {
			s.Fatal("a revoked client has written")
		}
		s.expect(alice, "k", "old")
	})
}

func (s *scene) revokeUnheardBy(deaf ...charter.ID) {
	s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
		if d, ok := f.(*frame.Decisions); ok && slices.Contains(deaf, to) {
			without := *d
			without.Amendments = nil
			return &without
		}
		return f
	})
	s.amend(charter.Change{Kind: charter.RevokeClient, Name: union.Member(bob).Name})
}

func TestARevokedClientLearnsNothing(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.revokeUnheardBy(bob)
		s.Wait(2 * second)
		if _, err := s.try(bob, get("k"), 5*second); !errors.Is(err, session.ErrDenied) {
			s.Fatalf("its read ends with %v", err)
		}
		s.Order("wrong-value")
		s.expect(alice, "k", "old")
		s.await("the lie is proven", 10*second, func() bool { return s.Node(b).Docket().IsExposed(a) })
		given := map[charter.ID]bool{}
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			switch f := f.(type) {
			case *frame.Docket:
				if !f.Wants && from == b { // both clients ask for whatever it lists to anyone
					s.Send(alice, b, &frame.Docket{Wants: true, Topics: f.Topics})
					s.Send(bob, b, &frame.Docket{Wants: true, Topics: f.Topics})
				}
			case *frame.Evidence:
				given[to] = true
			}
			return f
		})
		s.await("Alice has the proof", 10*second, func() bool { return given[alice] })
		if s.Wait(second); given[bob] {
			s.Fatal("it was given the proof, which names keys")
		}
	})
}

func TestAStandInThatSitsAgainAdmitsNoLossOfWhatItRightlyDeleted(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Kill(c)
		s.put(alice, "k", "new")
		receipts := keep[*frame.Replies](s)
		s.put(alice, "k", "newer")
		vouch := (*receipts)[0].(*frame.Replies).Replies[0].Vouches[2]
		s.Start(c)
		s.awaitHome()
		s.await("the stand-in has deleted its ledger", 30*second, func() bool { return len(s.Node(x).Status().Seats) == 0 })
		s.Kill(c)
		s.put(alice, "k", "newest")
		s.Kill(x)
		s.Start(x)
		s.Kill(servers[4:]...)
		s.put(alice, "k", "last")

		defences := keep[*frame.Defence](s)
		challenge := proving.NewChallenge(charter.NewSigner(s.Charter(), chartertest.KeyOf(s.Charter(), a)), &vouch)
		s.Send(a, x, &frame.Demand{File: evidence.File(s.Charter(), challenge)})
		s.await("it has acknowledged the challenge, and then answered", 5*second, func() bool {
			*defences = slices.DeleteFunc(*defences, func(f frame.Frame) bool { return f.(*frame.Defence).ID != challenge.ID() })
			return len(*defences) == 2
		})
		answer, err := evidence.Decode(s.Charter().Union(), (*defences)[1].(*frame.Defence).File)
		if err == nil {
			_, err = challenge.SettledBy(charter.NewChecker(s.Charter()), answer)
		}
		if admission, ok := answer.(*evidence.Answer); err != nil || ok && admission.Loss != nil {
			s.Fatalf("it answers with %+v: %v", answer, err)
		}
	})
}

// The rogue lies to the stand-in from its first want, and then to the server that fills. It is honest only while it is one of two closers.
func TestALyingSupplierHoldsUpNoStandInAndNoFill(t *testing.T) {
	play(t, sim.Setting{Rogue: a, Retention: second}, func(s *scene) {
		s.Kill(b)
		s.await("a stand-in has the seat", 5*second, func() bool { return s.isSeated(x) })
		s.Order("lying-supplier")
		s.put(alice, "k", "new")
		s.wipe(b)
		s.awaitHome()
		s.Kill(a)
		s.expect(bob, "k", "new")
	})
}

// Only the rogue has the last entry, so the one honest closer cannot sign its base.
func TestALyingSupplierBesideALostDiskCostsARecoverAndNoWrite(t *testing.T) {
	play(t, sim.Setting{Rogue: a, Retention: second}, func(s *scene) {
		s.put(alice, "k", "new")
		s.Order("lying-supplier")
		s.Tamper(holdEntries(c, new([]frame.Frame)))
		s.begin(alice, put("under way", "1"))
		s.wipe(b)
		s.expectNoAnswer(bob, "k")
		s.Tamper(nil)
		s.amend(s.recovery(union.Called(c)))
		s.awaitEra()
		s.expect(bob, "k", "new")
	})
}

// K33. The rogue is at work before the disk is lost, and is never honest again. It has no entry that the honest closer lacks, so the shard needs no `recover`.
func TestARogueThatStillClosesStopsNoShardBesideALostDisk(t *testing.T) {
	for _, lie := range []string{"lying-supplier", "false-full"} {
		for seat, rogue := range map[string]charter.ID{"leader": a, "follower": c} {
			t.Run(lie+" as a "+seat, func(t *testing.T) {
				play(t, sim.Setting{Rogue: rogue, Retention: second}, func(s *scene) {
					s.put(alice, "k", "new")
					s.Order(lie)
					s.wipe(b)
					s.expect(bob, "k", "new")
					s.put(bob, "k", "newer")
				})
			})
		}
	}
}
