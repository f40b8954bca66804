package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// One follower can run 1,000 calls a second. Alice has no window, and sends three times as many.
func TestAFloodDelaysOnlyItsOwnFirmAndChangesNoSeat(t *testing.T) {
	const step, capacity = 10 * time.Millisecond, 10
	play(t, sim.Setting{}, func(s *scene) {
		var held []*frame.Statements
		hold := func(from, to charter.ID, f frame.Frame) frame.Frame {
			if said, ok := f.(*frame.Statements); ok && from == a && to == c {
				held = append(held, said)
				return nil
			}
			return f
		}
		epoch, credit, answered := s.Epoch().Number, 0, 0
		for i := range 800 {
			s.Tamper(nil)
			for credit = min(credit+capacity, capacity); credit > 0 && len(held) > 0; held = held[1:] {
				for _, e := range held[0].Entries {
					if e != nil {
						credit -= len(e.Requests)
					}
				}
				s.Send(a, c, held[0])
			}
			s.Tamper(hold)
			flood := make([]frame.Call, 3*capacity)
			for j := range flood {
				flood[j] = frame.Call{Epoch: epoch, Request: reference.Request{Op: reference.Get, Client: alice, Key: []byte("none")}}
			}
			s.Send(alice, a, &frame.Requests{Calls: flood})
			if i%100 == 0 && i < 700 {
				s.Call(bob, put("k", "new"), second, func(_ *session.Result, err error) {
					if err == nil {
						answered++
					}
				})
			}
			s.Wait(step)
		}
		if answered != 7 || s.Epoch().Number != epoch {
			s.Errorf("%d of Bob's 7 calls were answered within a second, and %d epochs passed", answered, s.Epoch().Number-epoch)
		}
	})
}
