package session_test

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/reference"
)

// H2014.
func TestAPutThatWaitsForALockHoldsUpNoOtherKey(t *testing.T) {
	b := newBank(t, 2)
	free := b.pay(-1, 0)
	var waiting []*outcome
	for range 2 {
		waiting = append(waiting, b.start(put(b.key(0, "account"), "7")))
		for n := range reference.Window + 1 {
			if took := b.do(put(b.key(0, "other"), fmt.Sprint(n))).took; took > 0 {
				t.Fatalf("put %d of another key waited for %v", n, took)
			}
		}
	}
	free()
	for _, o := range waiting {
		b.wait(o, nil)
	}
	if account, other := b.do(get(b.key(0, "account"))), b.do(get(b.key(0, "other"))); account.Version != 4 || other.Version != 2*(reference.Window+1) {
		t.Errorf("the account has %d versions, and the other key %d", account.Version, other.Version)
	}
}
