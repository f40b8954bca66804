package scenariotest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// Each caller puts the same six keys, in an order of its own, and two records. Rivals that begin at different shards
// abort each other at every attempt, until the time of many has run out. The times are simulated.
func TestRivalsForTheSameKeysAreAllServed(t *testing.T) {
	play(t, sim.Setting{Shards: 16}, func(s *scene) {
		s.SetLatency(15 * time.Millisecond)
		chance, end, running, made := rand.New(rand.NewPCG(s.seed, 0)), s.Wall().Add(8*second), 0, 0
		var repeat func(c *session.Session)
		repeat = func(c *session.Session) {
			keys := append(numbered("shared", 6), numbered(fmt.Sprint("record", chance.Int(), "/"), 2)...)
			var txn session.Txn
			for _, i := range chance.Perm(len(keys)) {
				txn.Then = append(txn.Then, session.Action{Kind: reference.Put, Key: keys[i]})
			}
			running++
			c.StartTxn(txn, 10*second, func(_ *session.TxnResult, err error) {
				if running--; err != nil {
					s.Error("a transaction fails:", err)
				} else if s.Wall().Before(end) {
					made++
					repeat(c)
				}
			})
		}
		for i := range 24 {
			s.Do(ids{alice, bob}[i%2], repeat)
		}
		s.await("all have ended", 21*second, func() bool { return running == 0 })
		s.Log("made", made)
	})
}

// trade has each of two clients' callers put its own firm's position and another, and perhaps take a branch more. It returns how many trades were made.
func (s *scene) trade(callers int, hasElse bool) (made int) {
	chance, end, running := rand.New(rand.NewPCG(s.seed, 0)), s.Wall().Add(6*second), 0
	position := func(i int) []byte { return []byte(referencetest.Key(s.Charter(), charter.Shard(i), "position")) }
	for i, client := range (ids{alice, bob}) {
		s.keepDoing(client, callers, func() (txn session.Txn) {
			record := fmt.Append(nil, "trade", chance.Int())
			for _, key := range [][]byte{position(i), position([]int{1 - i, 2, 3}[chance.IntN(3)]), record} {
				txn.Then = append(txn.Then, session.Action{Kind: reference.Put, Key: key})
			}
			if running++; hasElse {
				txn.Else = []session.Action{{Kind: reference.Get, Key: record}}
			}
			return txn
		}, func(_ *session.TxnResult, err error) bool {
			if running--; err != nil {
				s.Error("a trade fails:", err)
			}
			made += count(s.Wall().Before(end))
			return s.Wall().Before(end)
		})
	}
	s.await("all have ended", 17*second, func() bool { return running == 0 && !s.Wall().Before(end) })
	return made
}

// Each client's busiest key is its own firm's. If each took that first, they would lock in opposite orders.
func TestFirmsThatTradeWithEachOtherLockInOneOrder(t *testing.T) {
	labtest.Thorough(t)
	play(t, sim.Setting{Shards: 8}, func(s *scene) {
		s.SetLatency(5 * time.Millisecond)
		for _, callers := range []int{4, 16} {
			plain, larger := s.trade(callers, false), s.trade(callers, true)
			if s.Log(callers, "callers make", plain, "and with a fourth action", larger); 10*larger < 9*plain {
				s.Error("the fourth action costs too much")
			}
		}
	})
}
