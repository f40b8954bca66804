package scenariotest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// newIdle returns a union at home, whose work takes no time until it is slowed down.
func newIdle(t *testing.T, setting sim.Setting) *scarce {
	s := &scarce{t, sim.NewStage(1, setting, storyOf(t)), rand.New(rand.NewPCG(1, 1))}
	s.Wait(5 * second)
	for _, id := range s.Charter().Clients() {
		s.SetSlowness(id, 0)
	}
	return s
}

// offerCalls has one client call at a rate. The last calls may end later.
func (s *scarce) offerCalls(rate int, length time.Duration) *stream {
	m := &stream{client: "c1", rate: rate}
	s.offer(length, m)
	return m
}

// expectToCarry demands that a load is within the union's capacity, so that later failures are the fault's.
func (s *scarce) expectToCarry(rate int) {
	s.Helper()
	calm := s.offerCalls(rate, 5*second)
	if s.offerCalls(rate, scarceTimeout); len(calm.refused)+len(calm.failed) > 0 {
		s.Fatal("the load is too much with no fault:", calm)
	}
}

func TestCallsSucceedSoonAfterThreeFirmsReturnToFullCores(t *testing.T) {
	knownbug.Open(t, "three-firms-return", "calls still fail")
	const times, rate = 10, 30
	s := newIdle(t, sim.Setting{Firms: 8, Shards: 32})
	s.slowDown(times)
	s.expectToCarry(rate)
	dead := s.Charter().Servers()[:3]
	for _, id := range dead {
		s.Kill(id)
		s.offerCalls(rate, 5*second)
	}
	s.Start(dead...)
	s.slowDown(times)
	s.offerCalls(rate, 8*second)
	later := s.offerCalls(rate, 4*second)
	if s.Wait(scarceTimeout); len(later.refused)+len(later.failed) > 0 {
		t.Error("calls still fail 8 s after the return:", later)
	}
}

// K19. The servers are so slow that their seats alone nearly fill them.
func TestOneCrashAmongFullServersCostsNoOtherItsSeats(t *testing.T) {
	knownbug.Open(t, "K19", "have unseated a sound server")
	const times, rate = 10, 3
	s := newIdle(t, sim.Setting{Firms: 8, Shards: 100})
	s.slowDown(times)
	s.expectToCarry(rate)
	crashed := s.Charter().Servers()[0]
	s.Kill(crashed)
	s.offerCalls(rate, 5*second)
	s.Start(crashed)
	s.slowDown(times)
	unseating := map[charter.Shard]bool{}
	for range 35 {
		s.offerCalls(rate, second)
		for shard := range charter.Shard(s.Charter().Shards()) {
			home, seats := s.Charter().Home(shard), s.EpochOf(shard).Seats
			if slices.ContainsFunc(home[:], func(id charter.ID) bool { return id != crashed && !seats.Has(id) }) {
				unseating[shard] = true
			}
		}
	}
	if len(unseating) > 0 {
		t.Errorf("%d shards have unseated a sound server", len(unseating))
	}
}

// A server that has lost its disk refills twelve shards. With no records to fetch, no call fails.
func TestRefillsFailNoCallOnFullCores(t *testing.T) {
	knownbug.Open(t, "refills-fail-calls", "calls fail during the refills")
	const times, rate = 8, 30
	s := newIdle(t, sim.Setting{Firms: 4, Shards: 16})
	for i := range 1200 {
		s.Call(s.Charter().Named("c2").ID, put(fmt.Sprint("old", i), strings.Repeat("v", 30_000)), scarceTimeout, func(*session.Result, error) {})
		s.Wait(moment / 10)
	}
	s.Wait(3 * second)
	s.slowDown(times)
	s.expectToCarry(rate)
	s.StartOn(s.Charter().Servers()[3], disk.NewMemory())
	s.slowDown(times)
	s.offerCalls(rate, 3*second) // the failover
	during := s.offerCalls(rate, 15*second)
	if s.Wait(scarceTimeout); len(during.refused)+len(during.failed) > 0 {
		t.Error("calls fail during the refills:", during)
	}
}

// A narrowNetwork carries all frames of all members in one queue, and drops none.
type narrowNetwork struct {
	*scarce
	checker   *charter.Checker
	queue     []travelling
	credit    int
	isPassing bool
}

type travelling struct {
	from charter.ID
	uplinked
}

func (n *narrowNetwork) tamper(from, to charter.ID, f frame.Frame) frame.Frame {
	if n.isPassing {
		return f
	}
	b, _ := frame.Encode(f)
	held, err := frame.Decode(n.checker, from, b) // the sender may use its own again
	if err != nil {
		n.Fatal(err)
	}
	n.queue = append(n.queue, travelling{from, uplinked{to, held, len(b)}})
	return nil
}

// offerPayments starts them through two clients, while the network carries 400 kB a second. The last may end later.
func (n *narrowNetwork) offerPayments(rate int, length time.Duration) *txnStream {
	const stepsASecond, bytesAStep = 200, 2000
	m := &txnStream{stream{rate: rate}, func() session.Txn { return session.Txn{Then: n.paymentAmong("c1", 1000)} }}
	for i := range stepsASecond * int(length/second) {
		for range rate*(i+1)/stepsASecond - rate*i/stepsASecond {
			n.Do(n.Charter().Clients()[n.draw.IntN(2)], func(c *session.Session) { n.startTxn(c, m, func() {}) })
		}
		n.isPassing = true
		for n.credit += bytesAStep; len(n.queue) > 0 && n.queue[0].size <= n.credit; n.queue = n.queue[1:] {
			n.credit -= n.queue[0].size
			n.Send(n.queue[0].from, n.queue[0].to, n.queue[0].Frame)
		}
		if n.isPassing = false; len(n.queue) == 0 {
			n.credit = 0
		}
		n.Wait(second / stepsASecond)
	}
	return m
}

func TestServiceReturnsAfterPaymentsHaveFilledTheWholeNetwork(t *testing.T) {
	knownbug.Open(t, "full-network-stops-all-service", "no payment is made")
	s := newIdle(t, sim.Setting{Firms: 8, Shards: 64})
	s.Wait(15 * second) // so that the shards sleep
	n := &narrowNetwork{scarce: s, checker: charter.NewChecker(s.Charter())}
	s.Tamper(n.tamper)
	const light = 2
	calm := n.offerPayments(light, 5*second)
	if n.offerPayments(0, second); len(calm.answered) < 5*light {
		t.Fatal("the light load is too much:", &calm.stream)
	}
	n.offerPayments(50*light, 3*second)
	n.offerPayments(0, 10*second)
	if after := n.offerPayments(light, 5*second); len(after.answered) == 0 {
		t.Errorf("10 s after the overload no payment is made, and %d frames wait", len(n.queue))
	}
}

func (s *scene) bytesOnDisk(id charter.ID) (bytes int) {
	err := s.Image(id).Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		bytes += len(key) + len(value)
		return true
	})
	if err != nil {
		s.Fatal(err)
	}
	return bytes
}

func TestAddsThatWaitTakeAboutTheUsualDisk(t *testing.T) {
	knownbug.Open(t, "waiting-adds-take-room", "adds that wait take")
	playOn(t, sim.Setting{Shards: 2}, func(s *wideScene) {
		payer, payee, leader := s.key(0, 0), s.key(1, 0), s.Charter().Home(1)[0]
		s.openAccounts("10", payer, payee)
		bytesForAnAdd := func() int {
			const rounds, atOnce = 40, 50
			before, made := s.bytesOnDisk(leader), 0
			for range rounds {
				s.Do(bob, func(c *session.Session) {
					for range atOnce {
						c.StartTxn(session.Txn{Then: []session.Action{addOf(payee)}}, 5*second, func(_ *session.TxnResult, err error) { made += count(err == nil) })
					}
				})
				s.Wait(moment)
			}
			if s.Wait(3 * second); made < rounds*atOnce {
				s.Fatalf("only %d adds are made", made)
			}
			return (s.bytesOnDisk(leader) - before) / made
		}
		usual := bytesForAnAdd()
		s.stallAt(0, session.Txn{Then: transfer([]byte(payer), []byte(payee), 1)})
		if waiting := bytesForAnAdd(); waiting > 2*usual {
			s.Errorf("adds that wait take %d bytes each, and others %d", waiting, usual)
		}
	})
}

// C2622. On one shard these gets are too large. A gateway counts them only once they have come.
func TestATransactionGetsNoMoreFromManyShardsThanFromOne(t *testing.T) {
	knownbug.Open(t, "C2622", "the client is sent")
	playCarried(t, 3, func(s *wideScene) {
		txn := session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte("record")}}}
		for i := range 9 {
			key := s.key(charter.Shard(i%3), i)
			s.openAccounts(strings.Repeat("v", 900<<10), key)
			txn.Then = append(txn.Then, session.Action{Kind: reference.Get, Key: []byte(key)})
		}
		sent := 0
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if to == alice {
				sent += frame.Size(f)
			}
			return f
		})
		if _, err := s.beginTxn(txn)(); sent > 5<<20 {
			s.Errorf("the client is sent %d MiB, and the transaction ends with %v", sent>>20, err)
		}
	})
}
