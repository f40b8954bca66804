package scenariotest

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A leader keeps its receipts from a follower for a whole window, and its firm's client then asks that follower about the window's beginning.
// The oracle tries to convict it of a retreat.
func TestNoAnswerAsOfAnEarlierEntryIsARetreat(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		var final uint64
		s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
			if finals, ok := f.(*frame.Finals); ok && to == b {
				if final != 0 {
					return nil
				}
				final = finals.Vouches[0][0].Point.Index
			}
			return f
		})
		s.await("the follower gets a receipt", 2*second, func() bool { return final != 0 })
		s.put(alice, "k", "new")
		for range epoch.Window {
			s.Do(alice, func(c *session.Session) {
				c.Start(session.Op{Kind: reference.Get, Key: []byte("k"), Ordered: true}, 5*second, func(*session.Result, error) {})
			})
			s.Wait(moment / 100)
		}
		s.Wait(5 * moment)
		read := frame.Call{Epoch: s.Epoch().Number, Direct: true, AsOf: final, Request: reference.Request{Op: reference.Get, Client: bob, Key: []byte("k")}}
		s.Send(bob, b, &frame.Requests{Calls: []frame.Call{read}})
		s.Wait(moment)
		s.Tamper(nil)
		s.expect(bob, "k", "new")
	})
}
