package scenariotest

import (
	"fmt"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// H1403.
func TestTransactionsThatAreStuckAtOneShardSoonMakeRoomForOthers(t *testing.T) {
	t.Parallel()
	const sound, stalled = 1, 2
	s := &scene{T: t, Stage: sim.NewStage(0, sim.Setting{Shards: 3}, sim.Options{})}
	keys := 0
	txnWith := func(other charter.Shard) (txn session.Txn) {
		for _, shard := range []charter.Shard{0, other} {
			keys++
			txn.Then = append(txn.Then, session.Action{Kind: reference.Put, Key: []byte(referencetest.Key(s.Charter(), shard, fmt.Sprint(keys, "/")))})
		}
		return txn
	}
	s.Wait(2 * second)
	s.mustCommit(txnWith(stalled))
	s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
		if requests, ok := f.(*frame.Requests); ok {
			return &frame.Requests{Calls: slices.DeleteFunc(slices.Clone(requests.Calls), func(c frame.Call) bool { return c.Shard == stalled })}
		}
		return f
	})
	for range 100 {
		s.Do(alice, func(c *session.Session) { c.StartTxn(txnWith(stalled), 10*second, func(*session.TxnResult, error) {}) })
	}
	s.Wait(moment)
	began := s.Wall()
	s.mustCommit(txnWith(sound))
	if took := s.Wall().Sub(began); took > second/2 {
		t.Errorf("a transaction on other shards took %v", took)
	}
	if breach := s.End(); breach != nil {
		t.Error(breach)
	}
}
