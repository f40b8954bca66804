package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/session"
)

// offerFromBoth starts transactions at a rate, through two clients in turn. It returns what becomes of them, and how many of any stream's were made meanwhile.
func (s *scarce) offerFromBoth(next func() session.Txn, rate int, length time.Duration, made *int) (m *txnStream, madeMeanwhile int) {
	m, before := &txnStream{stream{rate: rate}, next}, *made
	for i := range rate * int(length/second) {
		s.Do(s.Charter().Named([]string{"c1", "c2"}[i%2]).ID, func(c *session.Session) { s.startTxn(c, m, func() { *made++ }) })
		s.Wait(second / time.Duration(rate))
	}
	return m, *made - before
}

func TestThreeTimesTheCapacityInTransactionsIsShedAndEnds(t *testing.T) {
	labtest.Thorough(t)
	for name, draw := range map[string]func(*scarce) func() session.Txn{
		"payments": func(s *scarce) func() session.Txn {
			return func() session.Txn { return session.Txn{Then: s.paymentAmong("c1", 1000)} }
		},
		"batches": (*scarce).batches,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, made := newScarce(t), new(int)
			next := draw(s)
			capacity := s.capacityFor(txnStream{stream{client: "c1"}, next}, 48, 3*second)
			onset, _ := s.offerFromBoth(next, 3*capacity, 2*second, made)
			during, served := s.offerFromBoth(next, 3*capacity, 6*second, made)
			s.offerFromBoth(next, capacity/2, 2*second, made)
			after, _ := s.offerFromBoth(next, capacity/2, 2*second, made)
			s.Wait(10 * second)
			t.Logf("of a capacity of %d, %d are made\nonset: %v\nthen: %v\nafter: %v", capacity, served/6, &onset.stream, &during.stream, &after.stream)
			if 10*served < 9*6*capacity || len(during.failed) > 0 || percentile(during.refused, 99) > second/10 {
				t.Error("the union should serve nine tenths of its capacity, and refuse the rest at once")
			}
			if len(after.answered) < after.rate*2 || percentile(after.answered, 99) > second {
				t.Error("service is not normal 2 s after the overload")
			}
		})
	}
}

// The payments that a gate lets through at first are many times what these servers can end before their deadlines.
func TestASuddenOverloadOfSlowServersWastesLittle(t *testing.T) {
	t.Parallel()
	s, made := newScarce(t), new(int)
	s.slowDown(7)
	next := func() session.Txn { return session.Txn{Then: s.paymentAmong("c1", 1000)} }
	capacity := s.capacityFor(txnStream{stream{client: "c1"}, next}, 8, 4*second)
	s.Wait(4 * second)
	_, served := s.offerFromBoth(next, 10*capacity, 10*second, made)
	if t.Logf("of a capacity of %d, %d are made in 10 s", capacity, served); served < 9*capacity {
		t.Error("that is less than nine tenths")
	}
}
