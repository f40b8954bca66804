package scenariotest

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/session/comparing"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// W2026.
func TestABackdatedRecoverHidesNothing(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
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
func TestACommitThatIsHoursLateCostsNoVersions(t *testing.T) {
	playPayments(t, func(s *scene) {
		const day = 24 * time.Hour
		key, member := s.commitLate(func() { s.leapTo(3 * time.Hour) }), twoShards.Home(0)[2]
		s.leapTo(30*day + 2*time.Hour)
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
func (s *scene) compare(txn session.Txn, tries int, first *session.Effect) (*session.TxnResult, error) {
	return s.compareKnowing(s.Charter(), txn, tries, first)
}

// compareKnowing is compare for a client that goes by some charter until it has an answer.
func (s *scene) compareKnowing(known *charter.Charter, txn session.Txn, tries int, first *session.Effect) (result *session.TxnResult, err error) {
	s.Do(alice, func(c *session.Session) {
		transact := func(try session.Txn, _ time.Time, done func(*session.TxnResult, error)) {
			if tries--; tries < 0 {
				done(nil, session.ErrRefused)
			} else {
				c.StartTxn(try, 5*second, func(r *session.TxnResult, err error) {
					if known = nil; err == nil && len(r.Unread()) > 0 {
						r.Complete([]*session.Effect{first})
					}
					done(r, err)
				})
			}
		}
		client := comparing.Client{Self: alice, Charter: func() *charter.Charter { return cmp.Or(known, s.Charter()) }, Now: s.Wall, Transact: transact}
		client.Start(txn, s.Wall().Add(20*second), func(r *session.TxnResult, failure error) { result, err = r, failure })
	})
	s.await("the transaction has ended", 21*second, func() bool { return result != nil || err != nil })
	return result, err
}

// L3427. The restore loses the whole key, which then has the same version again. Bob hears of the restore only once his guard is under way.
func TestNoGuardOnALostVersionHoldsThoughItsClientIsBehind(t *testing.T) {
	t.Parallel()
	key := []byte("new")
	first := session.Compare{Key: key, Target: reference.FieldVersion, Number: 1}
	anyValue := session.Compare{Key: key, Target: session.FieldValue, Relation: reference.NotEqual}
	for name, c := range map[string]struct {
		compares []session.Compare
		isTwice  bool
	}{"alone": {[]session.Compare{first}, false}, "with a value": {[]session.Compare{first, anyValue}, false}, "restored twice": {[]session.Compare{first}, true}} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.Isolate(bob)
				s.loseAllSince(func() { s.put(alice, "new", "lost") })
				s.put(alice, "new", "unseen")
				if s.awaitHome(); c.isTwice {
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
				s.expect(bob, "new", "unseen")
			})
		})
	}
}

// L3427. The first guard is as a gateway sends it that was paused during the restore.
func TestNoMemberComparesAVersionForAnEarlierEra(t *testing.T) {
	play(t, sim.Setting{}, func(plain *scene) {
		s, key := &wideScene{scene: plain}, []byte("account")
		s.openAccounts("100", "other")
		s.loseAllSince(func() { s.openAccounts("900", "account") })
		s.Wait(2 * second)
		s.openAccounts("5", "account")
		s.awaitHome()
		for _, era := range []int{0, s.Epoch().Era} {
			guarded := reference.Txn{If: []reference.Comparison{{Key: key, Field: reference.FieldVersion, Number: 1}}, Actions: []reference.Action{{Op: reference.Delete, Key: key}}}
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

// L2004. The coordinator outlives a restore, and brings the lost vote to one shard just as the other aborts.
func TestALateCoordinatorTearsNoPayment(t *testing.T) { bringLostVoteLate(t, false) }

// L2004. So does a server of another shard, which is a rogue or was paused.
func TestALateServerTearsNoPayment(t *testing.T) { bringLostVoteLate(t, true) }

// L2004. The payee's shard has committed. A rogue of the restored shard brings the payer's its word, with no inquest.
func TestAHastyServerTearsNoPayment(t *testing.T) {
	playLostGuard(t, 1, func(s *wideScene, p guardedPayment) {
		rogue := s.Charter().Home(0)[1]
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
	playLostGuard(t, 0, func(s *wideScene, p guardedPayment) {
		isAborting, carrier := false, alice
		if byServer {
			carrier = s.Charter().Home(0)[1]
		}
		s.passes = func(from charter.ID, step *reference.Step) bool {
			isAborting = isAborting || !s.HasLocks(p.spared[0])
			return from == carrier || step.Shard != p.spared[1] || !isAborting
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

// H3473. The client calls a follower, as it does once the leader has not answered.
func TestWritesBesideALateCommitUnseatNobody(t *testing.T) {
	playPayments(t, func(s *scene) {
		s.amend(setTerm("history", "90m"))
		s.holdCommitBack()
		s.leapTo(3 * time.Hour)
		before, caller := s.EpochOf(0), referencetest.NewClient(s.Charter(), "c1", 0)
		for range 5 {
			s.submit(before.Seats[1].Server, caller.Put(referencetest.Key(twoShards, 0, "cash"), "early"))
			s.Wait(2 * second)
		}
		if got := s.onAccount(get(referencetest.Key(twoShards, 0, "cash")), 1); got != "early" || !s.HasLocks(0) || s.EpochOf(0).Number != before.Number {
			s.Errorf("the writes have left %q, in epoch %d", got, s.EpochOf(0).Number)
		}
	})
}
