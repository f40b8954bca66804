package scenariotest

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// Bob's four callers share two keys, so they wait for locks once syncs are slow. To hold Alice back would gain them nothing.
func TestSlowSyncsHoldNoFirmBack(t *testing.T) {
	const rate, calm, slow = 250, 10 * second, 15 * second
	s := newIdle(t, sim.Setting{Firms: 4, Shards: 4})
	rivals := &txnStream{stream{client: "c2"}, func() session.Txn {
		return session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte("a0")}, {Kind: reference.Put, Key: []byte("b0")}}}
	}}
	made, slowest := 0, time.Duration(0)
	const all = rate * int((calm+slow)/second)
	for n := range all {
		if n == rate*int((calm-second)/second) {
			s.keepCalling(rivals, 4, slow+second)
		}
		if n >= rate*int(calm/second) {
			for _, id := range s.Charter().Servers() {
				s.SetSyncTime(id, time.Duration(50+s.draw.IntN(100))*time.Millisecond)
			}
		}
		began := s.Wall()
		s.Call(s.Charter().Named("c1").ID, session.Op{Kind: reference.Put, Key: fmt.Append(nil, "k", n)}, 10*second, func(_ *session.Result, err error) {
			if err == nil {
				made, slowest = made+1, max(slowest, s.Wall().Sub(began))
			}
		})
		s.Wait(second / rate)
	}
	s.Wait(11 * second)
	if made < all || slowest > 2*second {
		t.Errorf("%d of %d puts were made, and the slowest took %v", made, all, slowest)
	}
}
