package scenariotest

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/lab/sim"
)

// A2077.
func TestALieThatIsToldBehindACutIsProvenAfterIt(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]time.Duration{"from the others' ledger": 0, "from a ledger that they never get": 1200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Rogue: a}, func(s *scene) {
				s.Isolate(b, c)
				s.Wait(after)
				s.erase(a)
				s.expectNoAnswer(bob, "k")
				s.Tamper(nil)
				s.Wait(20 * second)
				if s.Heal(); after > 0 {
					s.Cut(ids{a}, ids{b, c})
					s.await("the others have closed the epoch", 10*second, func() bool { return !s.isSeated(a) })
					s.Heal()
				}
				s.await("the lie is proven", 60*second, func() bool { return s.Node(b).Docket().IsExposed(a) })
				s.expect(bob, "k", "old")
				s.Wait(3 * second)
				s.expectTrusted(b, c)
			})
		})
	}
}

func TestTrueAnswersAreHandedInOnlyUntilTheyAreJudged(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.Isolate(b, c)
		s.begin(alice, put("other", "not yet final"))
		s.Wait(5 * moment)
		s.begin(alice, get("other"))
		s.expectNoAnswer(bob, "k")
		s.Heal()
		s.Wait(40 * second)
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if seen, ok := f.(*frame.Sightings); ok && seen.AreKept {
				s.Errorf("client %d still hands in %+v", from, seen.Statements[0].Said)
			}
			return f
		})
		s.Wait(20 * second)
		s.expectTrusted(a, b, c)
	})
}

// A702.
func TestALieInAFloodOfItsTellersVouchesIsProven(t *testing.T) {
	play(t, sim.Setting{Rogue: b}, func(s *scene) {
		s.Order(rogue.LieInFlood)
		s.expectDirect(bob, "k", "old")
		s.Wait(moment)
		s.expect(bob, "k", "old")
		s.await("the lie is proven", 60*second, func() bool { return s.Node(c).Docket().IsExposed(b) })
		s.expectTrusted(a, c)
	})
}

// A1203. The true answers are not handed in, but for the samples.
func TestAFalseAnswerAmongManyThatWereOvertakenIsProven(t *testing.T) {
	play(t, sim.Setting{Rogue: b}, func(s *scene) {
		handedIn, reads := 0, 0
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.Sightings); ok && from == bob && to == c {
				handedIn++
			}
			return f
		})
		s.Order(rogue.LieInLag)
		for ; reads < 310; reads++ {
			s.put(alice, "k", fmt.Sprint(reads))
			s.expect(bob, "k", fmt.Sprint(reads))
		}
		s.await("the lie is proven", 10*second, func() bool { return s.Node(c).Docket().IsExposed(b) })
		if s.expectTrusted(a, c); handedIn > reads/2 {
			s.Errorf("%d answers to %d reads were handed in", handedIn, reads)
		}
	})
}

// A702. A server that floods a client is asked for no answer that could not be handed in, and is asked again once the flood has drained.
func TestAServerWithABacklogOfStraysIsAskedForNoDirectRead(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.flood(b, bob, 1500)
		s.Wait(second)
		if s.must(bob, get("k")).Direct {
			s.Error("it is read directly")
		}
		s.Wait(12 * second)
		s.expectDirect(bob, "k", "old")
	})
}

// flood sends a client a server's true vouch again and again, in replies that are no receipts.
func (s *scene) flood(server, client charter.ID, times int) {
	e := s.Epoch()
	bare := epoch.Vouch{Epoch: e.Number, Point: e.Base}
	full, by := bare, s.sealAs(server, &bare).Authenticator(0)
	full.Results[0]++
	for range times {
		s.Send(server, client, &frame.Replies{Replies: []frame.Reply{{Vouches: &epoch.Vouches{{Vouch: full, By: by}, {Vouch: full, By: by}, {Vouch: bare, By: by}}}}})
	}
}

// A2542. By the time that the lie reaches them, both honest members have filled from a later root.
func TestALieIsProvenThoughBothWitnessesHaveRefilledSince(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.Sightings); ok && from == bob {
				return nil
			}
			return f
		})
		s.Order("wrong-value")
		s.expect(bob, "k", "old")
		s.put(alice, "k", "new")
		s.Wait(12 * second)
		for _, id := range (ids{b, c}) {
			s.wipe(id)
			s.Wait(5 * second)
			s.awaitHome()
			s.expectWhole()
		}
		s.Tamper(nil)
		s.await("the lie is proven", 60*second, func() bool { return s.Node(b).Docket().IsExposed(a) })
		s.expectTrusted(b, c)
	})
}

// A1203.
func TestATrueRecordFromAFalseLedgerIsProven(t *testing.T) {
	play(t, sim.Setting{Rogue: b}, func(s *scene) {
		s.expectDirect(bob, "k", "old") // which uses up the sample
		s.Order(rogue.AnswerFarLedger)
		s.expectDirect(bob, "k", "old")
		s.await("it is exposed", 60*second, func() bool { return s.Node(c).Docket().IsExposed(b) })
		s.expectTrusted(a, c)
	})
}

// A1203. The transaction is aborted, so it leaves no version that would give the answer away.
func TestAnAnswerDespiteAPendingTransactionIsProven(t *testing.T) {
	playPayments(t, func(s *scene) {
		s.Wait(second)
		s.onAccount(get(debtor), 2)
		s.Order(rogue.AnswerDespiteLock)
		s.onAccount(get(debtor), 2)
		s.abandon(feeOfOne, preparesDebtor)
		if owes := s.onAccount(get(debtor), 10); owes != "10000" {
			s.Fatalf("the balance is %s", owes)
		}
		s.await("it is exposed", 60*second, func() bool { return s.Node(twoShards.Home(0)[1]).Docket().IsExposed(debtorsLeader) })
	})
}

// H2881.
func TestAKeyThatCausesDoubtsIsNotReadDirectlyWhileTheyGoUnanswered(t *testing.T) {
	play(t, sim.Setting{Rogue: b}, func(s *scene) {
		s.Order(rogue.LieInLag)
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.BorneOut); ok {
				return nil
			}
			return f
		})
		directOf := func(reads int) (direct int) {
			for i := range reads {
				if s.put(alice, "k", fmt.Sprint(i)); s.must(bob, get("k")).Direct {
					direct++
				}
			}
			return direct
		}
		before := directOf(100)
		s.Wait(2 * second)
		if after := directOf(40); before < 50 || after > 10 {
			s.Errorf("%d of the first 100 reads were direct, and %d of the next 40", before, after)
		}
	})
}

// H2881.
func TestNothingIsHandedInWhileAMemberWorksThroughItsDoubts(t *testing.T) {
	play(t, sim.Setting{Rogue: b}, func(s *scene) {
		s.Order(rogue.LieInLag)
		read := func(times int) {
			for i := range times {
				s.put(alice, "k", fmt.Sprint(i))
				s.expect(bob, "k", fmt.Sprint(i))
			}
		}
		read(150) // which uses up the samples
		held, isHolding, handedIn := map[charter.ID][]frame.Frame{}, true, 0
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.BorneOut); ok && isHolding {
				held[from] = append(held[from], f)
				return nil
			}
			if _, ok := f.(*frame.Sightings); ok && from == bob {
				handedIn++
			}
			return f
		})
		for range 4 {
			read(10)
			s.Wait(second / 4)
		}
		handedIn = 0
		for round := range 3 {
			s.Wait(2 * second)
			isHolding = false
			for _, judge := range (ids{a, c}) {
				if round < len(held[judge]) {
					s.Send(judge, bob, held[judge][round])
				}
			}
			isHolding = true
		}
		if s.Wait(2 * second); len(held[a]) <= 3 || handedIn > 0 {
			s.Errorf("the leader was asked %d questions, and %d answers were handed in", len(held[a]), handedIn)
		}
	})
}

// H2881. The members answer one question of two, in order.
func TestNoDoubtsAreMadeWhileAMembersQueueOfThemIsLong(t *testing.T) {
	play(t, sim.Setting{Rogue: b}, func(s *scene) {
		s.Order(rogue.LieInLag)
		writes := 0
		isDirect := func() bool {
			writes++
			s.put(alice, "k", fmt.Sprint(writes))
			return s.must(bob, get("k")).Direct
		}
		for range 150 { // which uses up the samples
			isDirect()
		}
		held, isHolding, longest := map[charter.ID][]frame.Frame{}, true, 0
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.BorneOut); ok && isHolding {
				held[from], longest = append(held[from], f), max(longest, len(held[from])+1)
				return nil
			}
			return f
		})
		for range 30 {
			for range 5 {
				isDirect()
				s.Wait(second / 10)
			}
			isHolding = false
			for _, judge := range (ids{a, c}) {
				if len(held[judge]) > 0 {
					s.Send(judge, bob, held[judge][0])
					held[judge] = held[judge][1:]
				}
			}
			isHolding = true
		}
		s.Tamper(nil)
		if longest < 2 || longest > 12 {
			s.Errorf("a member had %d questions waiting", longest)
		}
		s.Wait(10 * second)
		direct := 0
		for range 20 {
			if s.Wait(second / 4); isDirect() {
				direct++
			}
		}
		if s.Logf("%d of 20 later reads were direct", direct); direct < 15 {
			s.Fail()
		}
	})
}

func TestAFalseListingThatIsSeenBehindACutIsProvenAfterIt(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		disputes := 0
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.Dispute); ok {
				disputes++
				return nil
			}
			return f
		})
		s.Order("omit-key")
		for range 12 {
			s.expectListing(0, "k=old")
		}
		s.Order("honest")
		if s.Wait(5 * second); disputes == 0 || s.Node(b).Docket().IsExposed(a) {
			s.Fatalf("%d disputes were lost, or the lie is proven already", disputes)
		}
		s.Tamper(nil)
		s.await("the lie is proven", 60*second, func() bool { return s.Node(b).Docket().IsExposed(a) })
		s.expectTrusted(b, c)
		s.Wait(20 * second)
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if _, ok := f.(*frame.Dispute); ok {
				s.Error("a claim is still disputed")
			}
			return f
		})
		s.Wait(20 * second)
	})
}
