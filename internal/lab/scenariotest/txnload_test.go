package scenariotest

import (
	"errors"
	"fmt"
	"slices"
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

// A txnStream is one client's transactions of some kind. Its stream has what has come of them.
type txnStream struct {
	stream
	next func() session.Txn
}

func (s *scarce) startTxn(c *session.Session, m *txnStream, then func()) {
	began := s.Wall()
	c.StartTxn(m.next(), 10*second, func(_ *session.TxnResult, err error) {
		switch took := s.Wall().Sub(began); {
		case errors.Is(err, session.ErrOverloaded):
			m.refused = append(m.refused, took)
		case err != nil:
			m.failed = append(m.failed, err)
		default:
			m.answered = append(m.answered, took)
			then()
		}
	})
}

// keepCalling starts callers that each wait for their answer, and go on for a while unless they fail. It lets no time pass.
func (s *scarce) keepCalling(m *txnStream, callers int, length time.Duration) {
	end := s.Wall().Add(length)
	s.Do(s.Charter().Named(m.client).ID, func(c *session.Session) {
		var again func()
		again = func() {
			if s.Wall().Before(end) {
				s.startTxn(c, m, again)
			}
		}
		for range callers {
			again()
		}
	})
}

// capacityFor returns how many transactions some callers make in a second.
func (s *scarce) capacityFor(m txnStream, callers int, length time.Duration) int {
	s.keepCalling(&m, callers, length)
	s.Wait(length)
	made := len(m.answered)
	s.Wait(2 * second)
	return made / int(length/second)
}

// offerTxns starts transactions at a rate. The last may end later.
func (s *scarce) offerTxns(m txnStream, rate int, length time.Duration) *txnStream {
	m.rate = rate
	for range rate * int(length/second) {
		s.Do(s.Charter().Named(m.client).ID, func(c *session.Session) { s.startTxn(c, &m, func() {}) })
		s.Wait(second / time.Duration(rate))
	}
	return &m
}

// paymentAmong draws one between two of a client's accounts, which have no floor.
func (s *scarce) paymentAmong(client string, accounts int) []session.Action {
	from := s.draw.IntN(accounts)
	to := (from + 1 + s.draw.IntN(accounts-1)) % accounts
	return []session.Action{
		{Kind: reference.Add, Key: fmt.Append(nil, client, "/", from), By: -1, Floor: reference.NoFloor},
		{Kind: reference.Add, Key: fmt.Append(nil, client, "/", to), By: 1},
	}
}

// Bob's payments all put one key, at 0.4 times what it takes in calm. Alice names none of his keys.
// A microsecond more on the network changes which server hears of his waits, and when. So one latency could pass by luck.
func TestAFloodFailsNoOtherFirmsPaymentsThatNeedALock(t *testing.T) {
	for more := range labtest.Seeds(12) {
		latency := 2*time.Millisecond + time.Duration(more)*time.Microsecond
		t.Run(latency.String(), func(t *testing.T) {
			t.Parallel()
			s := newScarce(t)
			s.SetLatency(latency)
			s.floodBesideALock()
		})
	}
}

func (s *scarce) floodBesideALock() {
	locking := txnStream{stream{client: "c2"}, func() session.Txn {
		return session.Txn{Then: append(s.paymentAmong("c2", 100), session.Action{Kind: reference.Put, Key: []byte("last-payment")})}
	}}
	rate := s.capacityFor(locking, 4, 2*second) * 2 / 5
	calm := s.offerTxns(locking, rate, 5*second)
	s.Wait(second)
	if len(calm.answered) != 5*rate {
		s.Fatalf("payments fail with no flood: %v", &calm.stream)
	}
	flood := &txnStream{stream{client: "c1"}, func() session.Txn { return session.Txn{Then: s.paymentAmong("c1", 1000)} }}
	s.keepCalling(flood, 300, 12*second)
	beside := s.offerTxns(locking, rate, 12*second)
	s.Wait(11 * second)
	if len(beside.answered) < 12*rate {
		s.Errorf("the other firm has paid for the flood: %v", &beside.stream)
	}
}

// Servers hold other firms back for transactions that have waited for half a second. A few do, as all callers begin at once.
func TestAWaitInTheClientsOwnQueueIsNotReportedAsStarvation(t *testing.T) {
	playBusyKey(t, func(s *scene, capacity float64) {
		seniors := map[reference.Time]bool{}
		s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
			if requests, ok := f.(*frame.Requests); ok {
				for _, c := range requests.Calls {
					if step := c.Request.Step; step != nil && step.Txn != nil && step.Txn.Seniority >= second/2 {
						seniors[step.Txn.Birth-reference.Time(step.Txn.Seniority)] = true
					}
				}
			}
			return f
		})
		if _, n := s.keepLocking(int(2*capacity), 3*second); n.slowest < second || len(seniors) > n.made/10 {
			s.Errorf("the slowest payment took %v, and %d showed a long wait", n.slowest, len(seniors))
		}
	})
}

// batches draws those that add to eight accounts on as many shards, and put a record on a ninth.
func (s *scarce) batches() func() session.Txn {
	var accounts [][]byte
	for shard := range charter.Shard(8) {
		accounts = append(accounts, []byte(referencetest.Key(s.Charter(), shard, "account")))
	}
	return func() (txn session.Txn) {
		for _, key := range accounts {
			txn.Then = append(txn.Then, session.Action{Kind: reference.Add, Key: key, By: 1})
		}
		record := referencetest.Key(s.Charter(), charter.Shard(8+s.draw.IntN(8)), fmt.Sprint(s.draw.Uint64()))
		txn.Then = append(txn.Then, session.Action{Kind: reference.Put, Key: []byte(record)})
		return txn
	}
}

func TestAnExcessOfBatchesIsRefusedPromptly(t *testing.T) {
	s := newScarce(t)
	batches := txnStream{stream{client: "c1"}, s.batches()}
	const rate = 96 // the union can make about two thirds of those
	s.offerTxns(batches, rate, 8*second)
	later := s.offerTxns(batches, rate, 6*second)
	s.Wait(11 * second)
	if percentile(later.answered, 99) > 5*second/2 || percentile(later.refused, 99) > second {
		t.Errorf("batches wait for seconds long after the onset: %v", &later.stream)
	}
}

// A narrowUplink carries all that one client sends to some servers, in order.
type narrowUplink struct {
	*sim.Stage
	from      charter.ID
	behind    []charter.ID
	queue     []uplinked
	credit    int
	isPassing bool
}

type uplinked struct {
	to charter.ID
	frame.Frame
	size int
}

func (l *narrowUplink) tamper(from, to charter.ID, f frame.Frame) frame.Frame {
	if from != l.from || l.isPassing || !slices.Contains(l.behind, to) {
		return f
	}
	b, _ := frame.Encode(f)
	held, _ := frame.Decode(charter.NewChecker(l.Charter()), from, b) // the sender may use its own again
	l.queue = append(l.queue, uplinked{to, held, len(b)})
	return nil
}

// pass carries so many bytes, and lets some time pass.
func (l *narrowUplink) pass(d time.Duration, bytes int) {
	l.isPassing = true
	for l.credit += bytes; len(l.queue) > 0 && l.queue[0].size <= l.credit; l.queue = l.queue[1:] {
		l.credit -= l.queue[0].size
		l.Send(l.from, l.queue[0].to, l.queue[0].Frame)
	}
	if l.isPassing = false; len(l.queue) == 0 {
		l.credit = 0
	}
	l.Wait(d)
}

// The link to the three servers of shard 0 could carry that shard's puts twice over. Other shards have a member or two behind it.
func TestAShardWhollyBehindANarrowLinkIsServed(t *testing.T) {
	const step, valueBytes, shards, othersEach = 40 * time.Millisecond, 4 << 10, 32, 16
	s := sim.NewStage(1, sim.Setting{Firms: 8, Servers: 16, Shards: shards}, storyOf(t))
	s.Wait(3 * second)
	home := s.Charter().Home(0)
	link := &narrowUplink{Stage: s, from: s.Charter().Named("c1").ID, behind: home[:]}
	s.Tamper(link.tamper)
	start := func(shard charter.Shard, name int, served *int) {
		op := put(referencetest.Key(s.Charter(), shard, fmt.Sprint(name)), string(make([]byte, valueBytes)))
		s.Do(link.from, func(c *session.Session) {
			c.Start(op, 5*second, func(_ *session.Result, err error) { *served += count(err == nil) })
		})
	}
	offer := func(steps int) (own, others *int) {
		own, others = new(int), new(int)
		for i := range steps {
			start(0, i%50, own)
			for j := range othersEach {
				start(charter.Shard(1+(othersEach*i+j)%(shards-1)), i%50, others)
			}
			link.pass(step, 2*valueBytes)
		}
		return own, others
	}
	const steps = int(5 * second / step)
	offer(2 * steps)
	own, others := offer(steps)
	for range steps {
		link.pass(step, 2*valueBytes)
	}
	if *others < othersEach*steps/2 {
		t.Fatalf("the other shards have served only %d of %d", *others, othersEach*steps)
	}
	if *own < steps/4 {
		t.Errorf("the shard behind the link has stopped: it served %d of %d, and the others %d of %d", *own, steps, *others, othersEach*steps)
	}
}
