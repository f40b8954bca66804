package scenariotest

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// H2102
func TestNodesGetTakesNoLockInABusyShard(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		hasLocked := false
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if asks, ok := f.(*frame.Requests); ok && from == bob {
				hasLocked = hasLocked || slices.ContainsFunc(asks.Calls, func(c frame.Call) bool { return c.Request.Step != nil })
			}
			return f
		})
		expectPresent := func(after uint64) {
			s.Wait(10 * moment)
			start := func(op session.Op, timeout time.Duration, done func(*session.Result, error)) func() {
				s.Session(bob).Start(op, timeout, done)
				return nil
			}
			if got, err := outcomeOf(s, start, session.AtPresent(get("k"))); err != nil {
				s.Fatal(err)
			} else if string(got.Value) != "old" || got.Index < after+uint64(10*moment) {
				s.Errorf("it got %q at revision %d, long after %d", got.Value, got.Index, after)
			}
		}
		isBusy := true
		var write func(*session.Result, error)
		write = func(*session.Result, error) {
			if isBusy {
				s.Call(alice, put("busy", "v"), 10*second, write)
			}
		}
		for range 20 {
			write(nil, nil)
			s.Wait(moment / 10)
		}
		expectPresent(s.put(alice, "other", "v"))
		if hasLocked {
			s.Error("the get ran as a transaction, which takes turns with adds")
		}
		isBusy = false
		s.Wait(second)
		expectPresent(s.put(alice, "other", "v"))
	})
}

// H2720
func TestTheFirstReadsOfManySTMsLeaveRoomForAListing(t *testing.T) {
	t.Parallel()
	s := newScene(t, 0, sim.Setting{})
	defer s.End()
	listAmongThem := func(r session.Range, timeout time.Duration, done func(*session.Listing, error)) func() {
		for range 1100 {
			read := session.Txn{Then: []session.Action{{Kind: reference.Get, Key: []byte("k")}}}
			s.Session(bob).StartTxn(read, timeout, func(*session.TxnResult, error) {})
		}
		return s.Session(bob).Range(r, timeout, done)
	}
	if _, err := outcomeOf(s, listAmongThem, session.Range{Span: everything, Revision: s.expect(bob, "k", "old")}); err != nil {
		t.Error(err)
	}
}
