package scenariotest

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

const manyShards = 20

var distant = sim.Setting{Shards: manyShards}

// onEveryAccount returns a transaction with the same action on one account of each shard.
func (s *scene) onEveryAccount(action session.Action) (t session.Txn) {
	for shard := range charter.Shard(manyShards) {
		action.Key = []byte(referencetest.Key(s.Charter(), shard, "account"))
		t.Then = append(t.Then, action)
	}
	return t
}

// keepPaying opens the accounts, puts the machines far apart, and has Bob keep some payments under way. None may fail or be slow.
func (s *scene) keepPaying(slowest time.Duration) {
	accounts, chance := s.onEveryAccount(session.Action{Kind: reference.Put, Value: []byte("0")}), rand.New(rand.NewPCG(s.seed, 0))
	s.mustCommit(accounts)
	s.SetLatency(30 * time.Millisecond)
	var pay func(*session.Session)
	pay = func(c *session.Session) {
		pair, began := chance.Perm(manyShards), s.Wall()
		c.StartTxn(session.Txn{Then: []session.Action{
			{Kind: reference.Add, Key: accounts.Then[pair[0]].Key, By: -1, Floor: reference.NoFloor},
			{Kind: reference.Add, Key: accounts.Then[pair[1]].Key, By: 1, Floor: reference.NoFloor},
		}}, 10*second, func(_ *session.TxnResult, err error) {
			if took := s.Wall().Sub(began); err != nil || took > slowest {
				s.Errorf("a payment has taken %v: %v", took, err)
				return
			}
			pay(c)
		})
	}
	for range 10 {
		s.Do(bob, pay)
		s.Wait(moment)
	}
	s.Wait(second)
}

// H1502. Payments deadlock with it unless they give way.
func TestAWideTransactionIsMadeAmongBusyAccountsOnDistantMachines(t *testing.T) {
	play(t, distant, func(s *scene) {
		s.keepPaying(3 * second)
		for range 4 {
			began, sum := s.Wall(), 0
			r, err := s.beginTxn(s.onEveryAccount(session.Action{Kind: reference.Get}))()
			if took := s.Wall().Sub(began); err != nil || took > 3*second/2 {
				s.Fatalf("the wide transaction has taken %v: %v", took, err)
			}
			for _, e := range r.Effects {
				amount, _ := strconv.Atoi(string(e.Value))
				sum += amount
			}
			if s.Wait(second); sum != 0 {
				s.Fatal("the accounts add up to", sum)
			}
		}
	})
}

// H1502.
func TestRivalWideTransactionsAreAllMade(t *testing.T) {
	play(t, distant, func(s *scene) {
		s.SetLatency(30 * time.Millisecond)
		const rivals = 6
		made := 0
		for i := range rivals {
			s.Do(ids{alice, bob}[i%2], func(c *session.Session) {
				c.StartTxn(s.onEveryAccount(session.Action{Kind: reference.Put}), 10*second, func(_ *session.TxnResult, err error) {
					if made++; err != nil {
						s.Error(err)
					}
				})
			})
		}
		s.await("all have ended", 6*second, func() bool { return made == rivals })
	})
}

// H1502. The wide transaction's client dies while it waits at every shard.
func TestAWaitEndsSoonAfterItsClient(t *testing.T) {
	play(t, distant, func(s *scene) {
		s.keepPaying(4 * second)
		wide := s.onEveryAccount(session.Action{Kind: reference.Put, Value: []byte("0")})
		s.beginTxn(wide)
		waits := false
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if replies, ok := f.(*frame.Replies); ok && to == alice {
				for _, r := range replies.Replies {
					waits = waits || slices.ContainsFunc(r.Answers, func(a frame.Answer) bool { return a.Result.Status == reference.Locked })
				}
			}
			return f
		})
		s.await("it waits for a lock", 5*second, func() bool { return waits })
		s.Kill(alice)
		s.Wait(8 * second)
	})
}

// H3220. Alice takes each shared lock before her last has ended. She sends each step twice, so that the leader must order it.
func TestOverlappingLocksKeepNobodyOut(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(plain *scene) {
		s := &wideScene{scene: plain}
		s.openAccounts("10", debtor, creditor)
		get := func(key string) reference.Action { return reference.Action{Op: reference.Get, Key: []byte(key)} }
		pay := func(c *session.Session, done func(error)) {
			c.StartTxn(paymentOfOne, 4*second, func(_ *session.TxnResult, err error) { done(err) })
		}
		reads := []reference.Action{get(debtor), get(creditor)}
		s.expectToPass(reference.Txn{Actions: reads}, 0, second, pay)
		s.expectToPass(reference.Txn{Actions: reads, Seniority: time.Hour}, 1, second, pay)
		s.expectToPass(reference.Txn{Actions: []reference.Action{credit(debtor, 1), credit(creditor, 1)}}, 0, second, func(c *session.Session, done func(error)) {
			c.Start(session.Op{Kind: reference.Delete, Key: []byte(debtor), If: true, Expect: 1}, 4*second, func(_ *session.Result, err error) { done(err) })
		})
	})
}

// H3480. Each of Alice's locks outlasts an attempt of Bob's.
func TestLongOverlappingLocksKeepNoPaymentOut(t *testing.T) {
	play(t, sim.Setting{Shards: 2}, func(plain *scene) {
		s := &wideScene{scene: plain}
		s.openAccounts("10", debtor, creditor)
		read := reference.Txn{Actions: []reference.Action{{Op: reference.Get, Key: []byte(debtor)}, {Op: reference.Get, Key: []byte(creditor)}}}
		s.expectToPass(read, 0, reference.MaxLife, func(c *session.Session, done func(error)) {
			c.StartTxn(paymentOfOne, 10*second, func(_ *session.TxnResult, err error) { done(err) })
		})
	})
}

// expectToPass has Bob make a call, while Alice keeps preparing copies of a transaction on one shard, and finishes none.
func (s *wideScene) expectToPass(t reference.Txn, shard charter.Shard, life time.Duration, call func(*session.Session, func(error))) {
	s.Helper()
	hasEnded := false
	for round := 0; !hasEnded; round++ {
		t.Deadline = reference.TimeOf(s.Wall().Add(life))
		q, _ := s.signed(t).Prepare(s.Charter(), shard, nil)
		for range 2 {
			s.Send(alice, s.Charter().Home(shard)[0], &frame.Requests{Calls: []frame.Call{{Request: q, Shard: shard}}})
			s.Wait(2 * moment)
		}
		if round == 100 {
			s.Do(bob, func(c *session.Session) {
				call(c, func(err error) {
					if hasEnded = true; err != nil {
						s.Error(err)
					}
				})
			})
		}
	}
}

// H3342.
func TestWideReadersDoNotStarvePayments(t *testing.T) {
	labtest.Thorough(t)
	play(t, sim.Setting{Shards: 12}, func(s *scene) { s.payAmongWideReaders(25 * time.Millisecond) })
}

// H3342. A payment that stops giving way too soon deadlocks with the readers.
func TestWideReadersHaveNoDistantPaymentRefused(t *testing.T) {
	labtest.Thorough(t)
	play(t, sim.Setting{Shards: 12}, func(s *scene) { s.payAmongWideReaders(50 * time.Millisecond) })
}

// H3342. Transactions that put two keys, as those of an STM do, beside one wide reader.
func TestAWideReaderHasNoBusyWriterRefused(t *testing.T) { writePairs(t, reference.Get) }

// H3545. The same beside one that writes all keys.
func TestNoBusyWriterIsRefused(t *testing.T) { writePairs(t, reference.Put) }

func writePairs(t *testing.T, wide reference.Op) {

	play(t, sim.Setting{Shards: 6}, func(s *scene) {
		var read session.Txn
		for i := range 12 {
			read.Then = append(read.Then, session.Action{Kind: wide, Key: []byte("a" + strconv.Itoa(i))})
		}
		s.SetLatency(20 * time.Millisecond)
		chance, end, running := rand.New(rand.NewPCG(s.seed, 0)), s.Wall().Add(10*second), 0
		var repeat func(c *session.Session, caller int)
		repeat = func(c *session.Session, caller int) {
			txn := read
			if pair := chance.Perm(len(read.Then)); caller > 0 {
				txn.Then = []session.Action{{Kind: reference.Put, Key: read.Then[pair[0]].Key}, {Kind: reference.Put, Key: read.Then[pair[1]].Key}}
			}
			running++
			c.StartTxn(txn, 10*second, func(_ *session.TxnResult, err error) {
				if running--; err != nil {
					s.Errorf("caller %d: %v", caller, err)
				} else if s.Wall().Before(end) {
					repeat(c, caller)
				}
			})
		}
		for caller := range 21 {
			s.Do(ids{alice, bob}[caller%2], func(c *session.Session) { repeat(c, caller) })
		}
		s.await("all have ended", 21*second, func() bool { return running == 0 })
	})
}

// H3342.
func TestWideReadersHaveNoVeryDistantPaymentRefused(t *testing.T) {
	labtest.Thorough(t)
	play(t, sim.Setting{Shards: 12}, func(s *scene) { s.payAmongWideReaders(140 * time.Millisecond) }, 2, 3)
}

// H3545.
func TestManyNarrowRivalsAreAllMade(t *testing.T) {
	t.Parallel()
	playOn(t, sim.Setting{Shards: 2}, func(s *wideScene) {
		const rivals = 48
		s.passes = func(charter.ID, *reference.Step) bool { return true }
		made := 0
		s.SetLatency(20 * time.Millisecond)
		for i := range rivals {
			txn := session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte(s.key(0, i%8))}, {Kind: reference.Put, Key: []byte(s.key(1, i%8))}}}
			s.Transact(alice, txn, 10*second, func(_ *session.TxnResult, err error) {
				if err == nil {
					made++
				}
			})
		}
		s.await("all are made", 10*second, func() bool { return made == rivals })
	})
}

// payAmongWideReaders has Bob keep four payments under way, each with a record, while Alice reads all accounts over and over. None may fail.
func (s *scene) payAmongWideReaders(latency time.Duration) {
	onAll := func(action session.Action) (t session.Txn) {
		for i := range 24 {
			action.Key = []byte("a" + strconv.Itoa(i))
			t.Then = append(t.Then, action)
		}
		return t
	}
	accounts, chance := onAll(session.Action{Kind: reference.Put, Value: []byte("1000")}), rand.New(rand.NewPCG(s.seed, 0))
	s.mustCommit(accounts)
	s.SetLatency(latency)
	end, running, made, refused := s.Wall().Add(15*second), 0, 0, 0
	var repeat func(*session.Session, func() session.Txn)
	repeat = func(c *session.Session, next func() session.Txn) {
		txn := next()
		running++
		c.StartTxn(txn, 10*second, func(_ *session.TxnResult, err error) {
			if txn.Writes() && err == nil {
				made++
			} else if txn.Writes() {
				refused++
			}
			if running--; s.Wall().Before(end) {
				repeat(c, next)
			}
		})
	}
	read := func() session.Txn { return onAll(session.Action{Kind: reference.Get}) }
	pay := func() session.Txn {
		pair, record := chance.Perm(len(accounts.Then)), strconv.AppendUint([]byte("paid/"), chance.Uint64(), 10)
		return session.Txn{If: []session.Compare{{Key: record, Target: reference.FieldRevision}}, Then: []session.Action{
			{Kind: reference.Add, Key: accounts.Then[pair[0]].Key, By: -1},
			{Kind: reference.Add, Key: accounts.Then[pair[1]].Key, By: 1, Floor: reference.NoFloor},
			{Kind: reference.Put, Key: record, Value: []byte("x")},
		}}
	}
	for range 12 {
		s.Do(alice, func(c *session.Session) { repeat(c, read) })
	}
	for range 4 {
		s.Do(bob, func(c *session.Session) { repeat(c, pay) })
	}
	s.await("all have ended", 30*second, func() bool { return running == 0 })
	if refused > 0 {
		s.Errorf("%d of %d payments are refused", refused, made+refused)
	}
}

// keepDoing has a client keep some transactions under way, for as long as each is judged to be right.
func (s *scene) keepDoing(client charter.ID, atOnce int, next func() session.Txn, isRight func(*session.TxnResult, error) bool) {
	var repeat func(*session.Session)
	repeat = func(c *session.Session) {
		c.StartTxn(next(), 10*second, func(r *session.TxnResult, err error) {
			if isRight(r, err) {
				repeat(c)
			}
		})
	}
	for range atOnce {
		s.Do(client, repeat)
		s.Wait(moment / 4)
	}
}

func transfer(from, to []byte, amount int64) []session.Action {
	return []session.Action{{Kind: reference.Add, Key: from, By: -amount}, {Kind: reference.Add, Key: to, By: amount, Floor: reference.NoFloor}}
}

// The times are simulated. A settlement that also reads each balance must wait for the payments that are under way.
func TestFortyEightBusyAccountsSettleInOneTransaction(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 50 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			play(t, sim.Setting{Shards: 24}, func(s *scene) {
				var open, settle, read session.Txn
				account := func(i int) []byte { return []byte("acct/" + strconv.Itoa(i)) }
				for i := range 48 {
					open.Then = append(open.Then, session.Action{Kind: reference.Put, Key: account(i), Value: []byte("1000000")})
					read.Then = append(read.Then, session.Action{Kind: reference.Get, Key: account(i)})
					if i%2 == 1 {
						settle.Then = append(settle.Then, transfer(account(i-1), account(i), 5)...)
					}
				}
				s.mustCommit(open)
				s.SetLatency(roundTrip / 2)
				chance, isOver := rand.New(rand.NewPCG(s.seed, 0)), false
				s.keepDoing(bob, 24, func() session.Txn {
					pair := chance.Perm(48)
					return session.Txn{Then: transfer(account(pair[0]), account(pair[1]), 1)}
				}, func(_ *session.TxnResult, err error) bool {
					if err != nil {
						s.Error("a payment fails:", err)
					}
					return !isOver
				})
				s.beginTxn(settle)() // which only lets the client learn the latency
				for i, txn := range []session.Txn{settle, {Then: slices.Concat(read.Then, settle.Then)}} {
					s.Wait(4 * roundTrip)
					began := s.Wall()
					r, err := s.beginTxn(txn)()
					took := s.Wall().Sub(began)
					if s.Log("it takes", took); err != nil || r.Branch != session.Then || took > second/2 {
						s.Errorf("settlement %d has taken %v: %v", i, took, err)
					}
				}
				isOver = true
			})
		})
	}
}

// Whether each debit can be made depends on the credits and debits that are under way.
func TestAnAccountAtItsFloorIsShortAndNeverRefused(t *testing.T) {
	play(t, sim.Setting{Shards: 4}, func(s *scene) {
		poor, rich := []byte(referencetest.Key(s.Charter(), 0, "poor")), []byte(referencetest.Key(s.Charter(), 1, "rich"))
		s.mustCommit(session.Txn{Then: []session.Action{{Kind: reference.Put, Key: poor, Value: []byte("0")}, {Kind: reference.Put, Key: rich, Value: []byte("1000000")}}})
		s.SetLatency(20 * time.Millisecond)
		end, records, branches := s.Wall().Add(6*second), 0, map[session.Branch]int{}
		pay := func(client charter.ID, atOnce int, from, to []byte) {
			s.keepDoing(client, atOnce, func() session.Txn {
				records++
				record := []byte("paid/" + strconv.Itoa(records))
				return session.Txn{If: []session.Compare{{Key: record}}, Then: append(transfer(from, to, 10), session.Action{Kind: reference.Put, Key: record})}
			}, func(r *session.TxnResult, err error) bool {
				if err != nil {
					s.Fatal(err)
				}
				branches[r.Branch]++
				return s.Wall().Before(end)
			})
		}
		pay(alice, 30, poor, rich)
		pay(bob, 10, rich, poor)
		s.await("all have ended", 16*second, func() bool { return branches[session.Then]+branches[session.Short] == records })
		if s.Log(branches); branches[session.Then] == 0 || branches[session.Short] == 0 {
			s.Error("the account was not at its floor")
		}
	})
}
