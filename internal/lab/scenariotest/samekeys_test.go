package scenariotest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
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
