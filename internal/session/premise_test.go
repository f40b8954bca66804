package session

import (
	"errors"
	"testing"
	"time"

	"quayside.example/ledgerwatch/replica"
)

func heldSwap() Op {
	swap := swapK
	swap.AwaitsPremises = true
	return swap
}

// startHeld starts a write that must not leave while no witness answers, and returns where its outcome will be.
func (f *forgetful) startHeld(t *testing.T, timeout time.Duration) *error {
	outcome := new(errors.New("it has not ended"))
	f.Start(heldSwap(), timeout, func(_ *Result, err error) { *outcome = err })
	if f.pass(2 * time.Second); len(f.calls) > 0 {
		t.Fatal("the write has left before its premise is confirmed")
	}
	return outcome
}

func TestHeldWriteLeavesOnceItsPremiseIsConfirmed(t *testing.T) {
	f := newForgetful(t)
	read := f.want(t, getK, nil)
	if f.want(t, heldSwap(), nil).Conflict || !read.held.confirmsPoint() {
		t.Fatal("the write conflicts, or has not waited")
	}
}

func TestHeldWriteHoldsUpNoOther(t *testing.T) {
	f := newForgetful(t)
	f.startHeld(t, time.Minute)
	unrelated := heldSwap()
	unrelated.Expect = 7
	f.Start(Op{Kind: replica.Put, Key: []byte("k")}, time.Minute, func(*Result, error) {})
	if len(f.calls) != 1 {
		t.Fatal("a plain write waits")
	}
	f.Start(unrelated, time.Minute, func(*Result, error) {})
	if f.pass(2 * lookAtPremisesEvery); len(f.calls) != 2 {
		t.Fatal("a write with no premise waits")
	}
}

func TestHeldWriteIsRefusedIfItsPremiseIsNotConfirmed(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*forgetful)
		want error
	}{
		"its time ends":     {func(f *forgetful) { f.pass(time.Minute) }, ErrRefused},
		"the client closes": {func(f *forgetful) { f.Abandon() }, ErrRefused},
		"a waiver":          {func(f *forgetful) { f.waive(t) }, ErrReadAgain},
		"it is given up": {func(f *forgetful) {
			f.miss(&f.shards[0].sighted.queues[0], func(*heldReceipt) bool { return true })
		}, ErrReadAgain},
	} {
		f := newForgetful(t)
		outcome := f.startHeld(t, time.Minute)
		c.then(f)
		if f.pass(time.Second); !errors.Is(*outcome, c.want) || f.UnderWay() != 0 || len(f.premised) != 0 {
			t.Errorf("%s: the write ends with: %v", name, *outcome)
		}
	}
}

func TestHeldWriteWaitsForTheShelf(t *testing.T) {
	f := newForgetful(t)
	f.want(t, heldSwap(), nil)
	f.RecoverBundle(Label{Witness: f.terms.Seats(0)[2], Receipts: 1})
	f.startHeld(t, time.Minute)
}
