package scenariotest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// drawFromCrowd returns a payment, half of whose accounts are among four. A third also need some keys alone.
func drawFromCrowd(chance *rand.Rand) (t session.Txn) {
	key := func(kind string, among int) []byte { return fmt.Append(nil, kind, chance.IntN(among)) }
	account := func() []byte { return key("acct", []int{4, 48}[chance.IntN(2)]) }
	from, to, record := account(), account(), key("paid", 1<<40)
	way := chance.IntN(24)
	for string(from) == string(to) || way < 6 && (len(from) < 6 || len(to) < 6) {
		from, to = account(), account()
	}
	t.If = []session.Compare{{Key: record}}
	t.Then = []session.Action{{Kind: reference.Add, Key: from, By: -1}, {Kind: reference.Add, Key: to, By: 1, Floor: reference.NoFloor}, {Kind: reference.Put, Key: record}}
	switch way {
	case 0, 1, 2:
		for i := range []int{1, 3, 12}[way] {
			t.Then = append(t.Then, session.Action{Kind: reference.Put, Key: fmt.Append(nil, "slip", i)})
		}
	case 3, 4, 6:
		t.Then[0], t.Then[1] = session.Action{Kind: reference.Put, Key: from, Value: []byte("1000")}, session.Action{Kind: reference.Put, Key: to, Value: []byte("1000")}
	case 5:
		t.If = append(t.If, session.Compare{Key: []byte("acct0"), Relation: reference.Greater})
	case 7, 8:
		t.Then = append(t.Then, session.Action{Kind: reference.Put, Key: key("memo", 3)})
	}
	return t
}

// Queues grow to seconds, and firms spend their allowances. Shards that then rank one transaction differently deadlock again at each attempt.
func TestACrowdOfRivalsIsAllServed(t *testing.T) {
	labtest.Thorough(t)
	play(t, sim.Setting{Shards: 16}, func(s *scene) {
		var open session.Txn
		for i := range 48 {
			open.Then = append(open.Then, session.Action{Kind: reference.Put, Key: fmt.Append(nil, "acct", i), Value: []byte("1000")})
		}
		s.mustCommit(open)
		s.SetLatency(10 * time.Millisecond)
		chance, end, running, refused := rand.New(rand.NewPCG(s.seed, 0)), s.Wall().Add(8*second), 0, 0
		var took []time.Duration
		var repeat func(c *session.Session)
		repeat = func(c *session.Session) {
			began := s.Wall()
			running++
			c.StartTxn(drawFromCrowd(chance), 10*second, func(_ *session.TxnResult, err error) {
				if running--; err != nil {
					refused++
				} else if s.Wall().Before(end) {
					took = append(took, s.Wall().Sub(began))
					repeat(c)
				}
			})
		}
		for i := range 100 {
			s.Do(ids{alice, bob}[i%2], repeat)
		}
		s.await("all have ended", 21*second, func() bool { return running == 0 })
		slices.Sort(took)
		if s.Log("made", len(took), "median", took[len(took)/2], "p99", took[len(took)*99/100]); refused > 0 {
			s.Error(refused, "are refused")
		}
	})
}

// In turn it would wait for the longest queue of all.
func TestAWideTransactionPassesACrowd(t *testing.T) {
	play(t, sim.Setting{Shards: 4}, func(s *scene) {
		var wide session.Txn
		for i := range 48 {
			wide.Then = append(wide.Then, session.Action{Kind: reference.Put, Key: fmt.Append(nil, "acct", i), Value: []byte("1000")})
		}
		s.mustCommit(wide)
		s.SetLatency(25 * time.Millisecond)
		chance, waiting := rand.New(rand.NewPCG(s.seed, 0)), 160
		for i := range waiting {
			s.Do(ids{alice, bob}[i%2], func(c *session.Session) {
				c.StartTxn(drawFromCrowd(chance), 10*second, func(*session.TxnResult, error) { waiting-- })
			})
		}
		s.Wait(second / 2)
		began := s.Wall()
		s.mustCommit(wide)
		if took := s.Wall().Sub(began); took > 2500*time.Millisecond || waiting == 0 {
			s.Errorf("it took %v, and passed %d rivals", took, waiting)
		}
		s.await("all have ended", 11*second, func() bool { return waiting == 0 })
	})
}
