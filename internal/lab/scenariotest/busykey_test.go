package scenariotest

import (
	"errors"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// lockingPayment also puts a key, and so only one can be under way at a time.
var lockingPayment = session.Txn{Then: append([]session.Action{
	{Kind: reference.Put, Key: []byte(referencetest.Key(twoShards, 1, "last-payment"))},
}, paymentOfOne.Then...)}

// A tally counts what has become of some transactions.
type tally struct {
	made, refusedAtOnce, failedLate int
	slowest                         time.Duration
}

func (s *scene) startCounted(c *session.Session, txn session.Txn, n *tally, then func()) {
	began := s.Wall()
	c.StartTxn(txn, 10*second, func(_ *session.TxnResult, err error) {
		switch took := s.Wall().Sub(began); {
		case err == nil:
			n.made, n.slowest = n.made+1, max(n.slowest, took)
			then()
		case errors.Is(err, session.ErrOverloaded) && took == 0:
			n.refusedAtOnce++
		default:
			n.failedLate++
		}
	})
}

// offerLocking starts locking payments at a rate, and a plain one between the same accounts beside each fourth.
func (s *scene) offerLocking(rate float64, length time.Duration) (locking, plain *tally) {
	locking, plain = &tally{}, &tally{}
	for i := range int(rate * length.Seconds()) {
		s.Do(alice, func(c *session.Session) {
			if s.startCounted(c, lockingPayment, locking, func() {}); i%4 == 0 {
				s.startCounted(c, paymentOfOne, plain, func() {})
			}
		})
		s.Wait(time.Duration(float64(second) / rate))
	}
	return locking, plain
}

func (s *scene) callUntil(c *session.Session, end time.Time, callers int, n *tally) {
	var next func()
	next = func() {
		if s.Wall().Before(end) {
			s.startCounted(c, lockingPayment, n, next)
		}
	}
	for range callers {
		next()
	}
}

// keepLocking has callers that each wait for their answer. It returns how many they made in a second.
func (s *scene) keepLocking(callers int, length time.Duration) (rate float64, n *tally) {
	n = &tally{}
	end := s.Wall().Add(length)
	s.Do(alice, func(c *session.Session) { s.callUntil(c, end, callers, n) })
	s.Wait(length)
	rate = float64(n.made) / length.Seconds()
	s.Wait(10 * second)
	return rate, n
}

func playBusyKey(t *testing.T, script func(s *scene, capacity float64)) {
	playPaymentsKeptFor(t, time.Hour, func(s *scene) {
		s.SetLatency(10 * time.Millisecond)
		capacity, _ := s.keepLocking(4, 5*second)
		script(s, capacity)
	})
}

func TestTheExcessAtABusyKeyIsRefusedAtOnce(t *testing.T) {
	labtest.Thorough(t)
	playBusyKey(t, func(s *scene, capacity float64) {
		s.offerLocking(3*capacity, 10*second)
		during, plain := s.offerLocking(3*capacity, 10*second)
		s.offerLocking(0.7*capacity, 4*second)
		after, _ := s.offerLocking(0.7*capacity, 4*second)
		s.Wait(10 * second)
		s.Logf("capacity %.0f; at three times that %+v, beside %+v; afterwards %+v", capacity, *during, *plain, *after)
		if during.failedLate > 0 || float64(during.made) < 9*capacity {
			s.Error("the key should serve nine tenths of its capacity, and refuse the rest at once")
		}
		if plain.refusedAtOnce+plain.failedLate > 0 {
			s.Error("payments that do not need the key have failed")
		}
		if after.refusedAtOnce+after.failedLate > 0 || after.slowest > second {
			s.Error("service is not normal 4 s after the overload")
		}
	})
}

// Both clients pay four times a second, so their steps meet each other's locks.
func TestAStepThatHasMetALockGoesRoundACutLinkAgain(t *testing.T) {
	playPaymentsKeptFor(t, time.Hour, func(s *scene) {
		s.SetLatency(5 * time.Millisecond)
		leader := twoShards.Home(1)[0]
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if from == alice && to == leader || from == leader && to == alice {
				return nil
			}
			return f
		})
		n := &tally{}
		for range 48 {
			for _, client := range []charter.ID{bob, alice} {
				s.Do(client, func(c *session.Session) { s.startCounted(c, lockingPayment, n, func() {}) })
			}
			s.Wait(second / 4)
		}
		s.Wait(10 * second)
		if s.Tamper(nil); n.made < 96 || n.slowest > 2*second {
			s.Errorf("payments were refused or slow: %+v", *n)
		}
	})
}

func TestALongQueueAtAKeyIsNoOverload(t *testing.T) {
	for name, load := range map[string]func(s *scene, capacity float64) *tally{
		"callers that wait": func(s *scene, capacity float64) *tally {
			_, n := s.keepLocking(int(2*capacity), 15*second)
			return n
		},
		"a pool that grows": func(s *scene, capacity float64) *tally {
			first, end := &tally{}, s.Wall().Add(20*second)
			s.Do(alice, func(c *session.Session) { s.callUntil(c, end, int(1.5*capacity), first) })
			s.Wait(6 * second)
			_, n := s.keepLocking(int(1.5*capacity), 14*second)
			n.refusedAtOnce, n.failedLate = n.refusedAtOnce+first.refusedAtOnce, n.failedLate+first.failedLate
			return n
		},
		"a burst": func(s *scene, capacity float64) *tally {
			s.offerLocking(20*capacity, second/10)
			n, _ := s.offerLocking(capacity/2, 10*second)
			return n
		},
		"a stall": func(s *scene, capacity float64) *tally {
			s.offerLocking(capacity/2, second)
			for _, id := range twoShards.Home(1) {
				s.Pause(id, 3*second)
			}
			n, _ := s.offerLocking(capacity/2, 10*second)
			return n
		},
	} {
		t.Run(name, func(t *testing.T) {
			playBusyKey(t, func(s *scene, capacity float64) {
				n := load(s, capacity)
				if s.Wait(10 * second); n.refusedAtOnce+n.failedLate > 0 || n.slowest < second {
					s.Errorf("at a capacity of %.0f, some have failed, or none has waited: %+v", capacity, *n)
				}
			})
		})
	}
}

// Whether a debit can be made depends on the credits that are under way, so the account serves few at a time.
func TestTheExcessAtAnAccountAtItsFloorIsRefusedAtOnce(t *testing.T) {
	knownbug.Open(t, "floor-refuses-late", "have failed late")
	labtest.Thorough(t)
	t.Parallel()
	s := newScene(t, 0, sim.Setting{Shards: 2})
	poor, rich := []byte(referencetest.Key(s.Charter(), 0, "poor")), []byte(referencetest.Key(s.Charter(), 1, "rich"))
	s.mustCommit(session.Txn{Then: []session.Action{{Kind: reference.Put, Key: poor, Value: []byte("0")}, {Kind: reference.Put, Key: rich, Value: []byte("1000000")}}})
	s.SetLatency(50 * time.Millisecond)
	const rate = 400
	n := &tally{}
	for i := range 10 * rate {
		txn := session.Txn{Then: [][]session.Action{transfer(poor, rich, 10), transfer(rich, poor, 10)}[i%2]}
		s.Do(alice, func(c *session.Session) { s.startCounted(c, txn, n, func() {}) })
		s.Wait(second / rate)
	}
	if s.Wait(10 * second); n.failedLate > 0 {
		s.Errorf("some have failed late: %+v", *n)
	}
}

func TestTheExcessOfAPoolIsRefusedAtOnce(t *testing.T) {
	knownbug.Open(t, "pool-is-refused-late", "have failed late")
	labtest.Thorough(t)
	t.Parallel()
	s := newScene(t, 0, sim.Setting{Shards: 2})
	s.put(alice, debtor, "1000")
	s.put(alice, creditor, "1000")
	s.SetLatency(20 * time.Millisecond)
	if _, n := s.keepLocking(200, 5*second); n.failedLate > 0 {
		s.Errorf("some have failed late: %+v", *n)
	}
}
