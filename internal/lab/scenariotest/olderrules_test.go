package scenariotest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/comparing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

const thirdRules = charter.FourthRules - 1

// W2026.
func TestABackdatedRecoverHidesNothingUnderEarlierRules(t *testing.T) {
	play(t, sim.Setting{Rules: thirdRules}, func(s *scene) {
		cut := s.backdateARestore()
		s.Wait(30 * second)
		s.Kill(servers...)
		s.Start(servers...)
		s.put(alice, "k", "new")
		if l, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: everything, Revision: cut}); !errors.Is(err, session.ErrCompacted) {
			s.Fatalf("after a restart, a listing at the revision of the lost write gives %+v, %v", l, err)
		}
		s.expectListing(0, "k=new")
	})
}

// L2320.
func TestACommitThatIsHoursLateCostsNoVersionsUnderEarlierRules(t *testing.T) {
	playPaymentsFromTheFirstRules(t, func(s *scene) {
		const day = 24 * time.Hour
		s.amend(setTerm("rules", "3"))
		key, member := s.commitLate(func() { s.leapTo(3 * time.Hour) }), twoShards.Home(0)[2]
		s.leapTo(30*day + 2*time.Hour)
		s.refill(member)
		s.expectVersions(key, 5, member)
	})
}

// L2320.
func TestWritesWaitForACommitThatIsLaterThanFillsAllowUnderEarlierRules(t *testing.T) {
	playPaymentsFromTheFirstRules(t, func(s *scene) {
		s.amend(setTerm("rules", "3"), setTerm("history", "90m"))
		key, member := referencetest.Key(twoShards, 0, "cash"), twoShards.Home(0)[2]
		s.holdCommitBack()
		s.leapTo(3 * time.Hour)
		if _, err := s.try(alice, put(key, "early"), 3*second); err == nil {
			s.Error("a put is answered")
		}
		s.letCommit()
		s.overwrite(key, 5)
		s.refill(member)
		s.expectVersions(key, 5, member)
	})
}

// leapTo sets every clock so far ahead.
func (s *scene) leapTo(ahead time.Duration) {
	for _, id := range slices.Concat(union.Servers(), union.Clients()) {
		s.SetClock(id, ahead)
	}
	s.Wait(10 * second)
}

// compare has Alice make a transaction as a client does, but for all its tries after so many. A repeated try found its key as it first was.
func (s *scene) compare(txn session.Txn, tries int, first *session.Effect) (result *session.TxnResult, err error) {
	s.Do(alice, func(c *session.Session) {
		transact := func(try session.Txn, _ time.Time, done func(*session.TxnResult, error)) {
			if tries--; tries < 0 {
				done(nil, session.ErrRefused)
			} else {
				c.StartTxn(try, 5*second, func(r *session.TxnResult, err error) {
					if err == nil && len(r.Unread()) > 0 {
						r.Complete([]*session.Effect{first})
					}
					done(r, err)
				})
			}
		}
		client := comparing.Client{Self: alice, Charter: s.Charter, Now: s.Wall, Transact: transact, ChainLife: time.Hour}
		client.Start(txn, s.Wall().Add(20*second), func(r *session.TxnResult, failure error) { result, err = r, failure })
	})
	s.await("the transaction has ended", 21*second, func() bool { return result != nil || err != nil })
	return result, err
}

// W2209. The first copy only reads, and the second pays. A third comes once the memo of that read has lapsed.
func TestAChainsOutcomeIsFoundForADayUnderEarlierRules(t *testing.T) {
	repeatAChainAfterADay(t, (*scene).elapseTo, session.ErrStaysUnknown)
}

// W2209 and L3000. The day passes in a leap, of which the servers keep their notes.
func TestAChainsRepeatHasNoOtherOutcomeAfterALeapUnderEarlierRules(t *testing.T) {
	repeatAChainAfterADay(t, (*scene).leapTo, session.ErrUnknown)
}

func repeatAChainAfterADay(t *testing.T, passTo func(*scene, time.Duration), want error) {
	t.Parallel()
	bill := []byte("bill")
	for name, otherwise := range map[string][]session.Action{
		"reads": nil, "writes": {{Kind: reference.Put, Key: []byte("note")}}, "writes a lower key": {{Kind: reference.Put, Key: []byte("alarm")}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Rules: thirdRules}, func(s *scene) {
				s.isBeyondPromise = true // the oracle judges by the true time
				due := &session.Effect{Found: true, Revision: s.put(alice, "bill", ""), Version: 1}
				payment := session.Txn{
					If: []session.Compare{{Key: bill, Target: session.FieldValue}}, IdempotencyKey: "once",
					Then: []session.Action{{Kind: reference.Put, Key: bill, Value: []byte("paid")}}, Else: otherwise,
				}
				payAfter := func(d time.Duration, tries int) (*session.TxnResult, error) {
					passTo(s, d)
					s.forget(alice)
					return s.compare(payment, tries, due)
				}
				throughTheRead := 1
				if len(otherwise) > 0 && string(otherwise[0].Key) < "bill" { // a claim goes first
					throughTheRead++
				}
				if _, err := payAfter(0, throughTheRead); err == nil {
					s.Fatal("the first copy has ended")
				}
				if r, err := payAfter(50*time.Minute, 9); err != nil || r.Branch != session.Then {
					s.Fatalf("the second copy gives %+v, %v", r, err)
				}
				for range 2 {
					if r, err := payAfter(24*time.Hour+20*time.Minute, 9); !errors.Is(err, want) {
						s.Errorf("the repeat gives %+v, %v", r, err)
					}
				}
			})
		})
	}
}

// W185.
func TestNoVersionIsComparedAfterARestoreUnderEarlierRules(t *testing.T) {
	play(t, sim.Setting{Rules: thirdRules}, func(s *scene) {
		key := []byte("k")
		holds := func(compares ...session.Compare) (bool, error) {
			r, err := s.compare(session.Txn{If: compares, Then: []session.Action{{Kind: reference.Get, Key: key}}}, 1, nil)
			return err == nil && r.Branch == session.Then, err
		}
		var seen *session.Result
		second := session.Compare{Key: key, Target: reference.FieldVersion, Number: 2}
		s.loseAllSince(func() {
			s.put(alice, "k", "lost")
			if seen = s.must(alice, get("k")); seen.Version != 2 {
				s.Fatal("the version is", seen.Version)
			} else if ok, err := holds(second); !ok {
				s.Fatal("before the restore, the comparison gives", err)
			}
		})
		s.put(alice, "k", "unseen")
		if _, err := holds(second); !errors.Is(err, session.ErrInvalid) {
			s.Error("a comparison with the lost version gives", err)
		}
		if ok, err := holds(second, session.Compare{Key: key, Target: reference.FieldRevision, Number: int64(seen.Revision)}); ok || err != nil {
			s.Error("with the lost revision too it gives", ok, err)
		}
		if ok, err := holds(session.Compare{Key: key, Target: reference.FieldVersion, Relation: reference.Greater}); !ok {
			s.Error("asking whether the key exists gives", err)
		}
		s.amend(setTerm("rules", "4"))
		if _, err := holds(second); !errors.Is(err, session.ErrInvalid) {
			s.Error("after the switch, a comparison with the lost version gives", err)
		}
	})
}

// L3427. Bob hears of the restore only once his guard is under way, or else the shard is restored again under rules 4.
func TestNoGuardOnALostVersionHoldsThoughItsClientIsBehind(t *testing.T) {
	t.Parallel()
	key := []byte("k")
	second := session.Compare{Key: key, Target: reference.FieldVersion, Number: 2}
	anyValue := session.Compare{Key: key, Target: session.FieldValue, Relation: reference.NotEqual}
	for name, c := range map[string]struct {
		compares []session.Compare
		isTwice  bool
	}{"alone": {[]session.Compare{second}, false}, "with a value": {[]session.Compare{second, anyValue}, false}, "restored twice": {[]session.Compare{second}, true}} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Rules: thirdRules}, func(s *scene) {
				s.Isolate(bob)
				s.loseAllSince(func() { s.put(alice, "k", "lost") })
				s.put(alice, "k", "unseen")
				if s.awaitHome(); c.isTwice {
					s.amend(setTerm("rules", "4"))
					s.Wait(2 * time.Second)
					s.loseAllSince(func() { s.put(alice, "other", "lost") })
				}
				s.Heal()
				var failure error
				hasEnded := false
				guarded := session.Txn{If: c.compares, Then: []session.Action{{Kind: reference.Put, Key: key, Value: []byte("blind")}}}
				s.Transact(bob, guarded, 10*time.Second, func(_ *session.TxnResult, err error) { failure, hasEnded = err, true })
				s.await("the guard has ended", 11*time.Second, func() bool { return hasEnded })
				if !errors.Is(failure, session.ErrInvalid) {
					s.Fatal("the guard gives", failure)
				}
				s.expect(bob, "k", "unseen")
			})
		})
	}
}

// L3427. The first guard is as a gateway sends it that was paused during the restore.
func TestNoMemberComparesAVersionForAnEarlierEra(t *testing.T) {
	play(t, sim.Setting{Rules: thirdRules}, func(plain *scene) {
		s, key := &wideScene{scene: plain}, []byte("account")
		s.openAccounts("100", "account")
		s.loseAllSince(func() { s.openAccounts("900", "account") })
		s.Wait(2 * second)
		s.openAccounts("5", "account")
		s.awaitHome()
		for _, era := range []int{0, s.Epoch().Era} {
			guarded := reference.Txn{If: []reference.Comparison{{Key: key, Field: reference.FieldVersion, Number: 2}}, Actions: []reference.Action{{Op: reference.Delete, Key: key}}}
			q, _ := s.signed(guarded).Prepare(s.Charter(), 0, nil)
			q.Era = era
			for _, member := range s.Charter().Home(0) {
				s.Send(alice, member, &frame.Requests{Calls: []frame.Call{{Request: q}}})
			}
			s.Wait(second)
			r, err := s.beginTxn(session.Txn{Then: []session.Action{{Kind: reference.Get, Key: key}}})()
			if err != nil || r.Effects[0].Found != (era == 0) {
				s.Fatalf("after a guard of era %d, a get gives %+v, %v", era, r, err)
			}
		}
	})
}

// A2221.
func TestBlindCreditsStayFarFromOverflowUnderEarlierRules(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Rules: thirdRules, Shards: 1}, func(s *wideScene) {
		s.openAccounts("8000000000000000000", "drop")
		payer, payee := union.FirmName(union.Member(alice).Firm), union.FirmName(union.Member(bob).Firm)
		s.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "drop", Read: []string{payee}, Credit: []string{payer}}}})
		s.Wait(second)
		isCredited := func(by int64) bool {
			r, err := s.beginTxn(session.Txn{Then: []session.Action{{Kind: reference.Add, Key: []byte("drop"), By: by, Floor: reference.NoFloor}}})()
			if err == nil && r.Branch != session.Then {
				s.Fatal("a credit is short, and so tells the balance")
			}
			return err == nil
		}
		credits, before := 0, s.Epoch().Number
		for isCredited(1 << 50) {
			credits++
		}
		if s.Epoch().Number != before { // H3365
			s.Error("the refusal has changed the epoch")
		}
		if credits < 100 || !isCredited(1000) {
			s.Errorf("after %d huge credits, a small one is not made", credits)
		}
	})
}

// L2004. The coordinator outlives a restore, and brings the lost vote to one shard just as the other aborts.
func TestALateCoordinatorTearsNoPayment(t *testing.T) { bringLostVoteLate(t, false) }

// L2004. So does a server of another shard, which is a rogue or was paused.
func TestALateServerTearsNoPayment(t *testing.T) { bringLostVoteLate(t, true) }

// L2004. The payee's shard has committed. A rogue of the restored shard brings the payer's its word, with no inquest.
func TestAHastyServerTearsNoPayment(t *testing.T) {
	playUnderRules(t, 16, func(s *wideScene) {
		p, rogue := s.loseAGuard(1), s.Charter().Home(0)[1]
		s.await("a new era has begun", 10*second, func() bool { return s.Epoch().Era > 0 })
		s.Wait(2 * second)
		word := s.carry(0, []*reference.Txn{p.txn}, nil)
		s.passes = func(from charter.ID, _ *reference.Step) bool { return from == rogue }
		s.Send(rogue, s.EpochOf(p.spared[0]).Leader(), &frame.Requests{Calls: []frame.Call{{Request: p.txn.Ask(rogue, p.spared[0], word[0], word[0]), Shard: p.spared[0]}}})
		s.Wait(second)
		s.expectPaid(p, 1)
	})
}

func bringLostVoteLate(t *testing.T, byServer bool) {
	playUnderRules(t, 16, func(s *wideScene) {
		p := s.loseAGuard(0)
		isAborting, carrier := false, alice
		if byServer {
			carrier = s.Charter().Home(0)[1]
		}
		s.passes = func(from charter.ID, step *reference.Step) bool {
			isAborting = isAborting || !s.HasLocks(p.spared[0])
			bringsWord := slices.ContainsFunc(step.Receipts, func(r reference.Receipt) bool {
				said, _ := reference.ParseResult(r.Result)
				return said.Vote != nil && said.Vote.IsDecided() && s.Charter().Rules() == thirdRules
			})
			return from == carrier || step.Shard != p.spared[1] || !isAborting && !bringsWord
		}
		s.await("the payer's shard has aborted", 20*second, func() bool { return !s.HasLocks(p.spared[0]) })
		late, _ := p.txn.Prepare(s.Charter(), p.spared[1], nil, p.guard...)
		if byServer { // with one receipt it would pass for a reply
			late = p.txn.Ask(carrier, p.spared[1], p.guard[0], p.guard[0])
		}
		s.Send(carrier, s.Charter().Home(p.spared[1])[0], &frame.Requests{Calls: []frame.Call{{Request: late, Shard: p.spared[1]}}})
		s.Wait(second)
		s.expectPaid(p, 0)
	})
}

// W3367.
func TestARepeatThatComparesAVersionIsNotCalledInvalidAfterARestore(t *testing.T) {
	play(t, sim.Setting{Rules: thirdRules}, func(s *scene) {
		key := []byte("bill")
		s.put(alice, "bill", "due")
		payment := session.Txn{
			If:   []session.Compare{{Key: key, Target: reference.FieldVersion, Number: 1}},
			Then: []session.Action{{Kind: reference.Put, Key: key, Value: []byte("paid")}}, IdempotencyKey: "once",
		}
		if r, err := s.compare(payment, 1, nil); err != nil || r.Branch != session.Then {
			s.Fatalf("the first copy gives %+v, %v", r, err)
		}
		s.loseAllSince(func() { s.put(alice, "other", "lost") })
		if _, err := s.compare(payment, 1, nil); !errors.Is(err, session.ErrStaysUnknown) || errors.Is(err, session.ErrInvalid) {
			s.Error("the repeat gives", err)
		}
		payment.IdempotencyKey = ""
		if _, err := s.compare(payment, 1, nil); !errors.Is(err, session.ErrInvalid) {
			s.Error("without an idempotency key it gives", err)
		}
		if r, err := s.compare(session.Txn{Then: []session.Action{{Kind: reference.Get, Key: key}}}, 1, nil); err != nil || r.Effects[0].Version != 2 {
			s.Errorf("the bill should be paid once: %+v, %v", r, err)
		}
	})
}

// H3473. The client calls a follower, as it does once the leader has not answered.
func TestWritesThatWaitForALateCommitUnseatNobody(t *testing.T) {
	playPaymentsFromTheFirstRules(t, func(s *scene) {
		s.amend(setTerm("rules", "3"), setTerm("history", "90m"))
		s.holdCommitBack()
		s.leapTo(3 * time.Hour)
		before, caller := s.EpochOf(0), referencetest.NewClient(s.Charter(), "c1", 0)
		for range 5 {
			s.submit(before.Seats[1].Server, caller.Put(referencetest.Key(twoShards, 0, "cash"), "early"))
			s.Wait(2 * second)
		}
		if s.EpochOf(0).Number != before.Number {
			s.Error("the refusal has changed the epoch")
		}
	})
}
