package gateway_test

import (
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/reference"
)

func TestACallerThatMayOnlyAddCannotMakeAnAccountOverflow(t *testing.T) {
	t.Parallel()
	probeByOverflow(t, func(*charter.Draft) {})
}

func TestUnderRules5ACallerThatMayOnlyAddCannotMakeAnAccountOverflow(t *testing.T) {
	knownbug.Open(t, "a balance is found by overflow", "its adds have met the overflow")
	probeByOverflow(t, underFifthRules)
}

// The sum that an account takes before it overflows gives its balance.
func probeByOverflow(t *testing.T, rules func(*charter.Draft)) {
	const balance = math.MaxInt64 - 1<<60 - 1<<52 - 1234567 // so that a thousand adds do, and not eight thousand
	u, g := serving(t, 1, rules)
	door{t, g}.put("hid/cash", fmt.Sprint(balance))
	p := newProgram(t, u, `"add": [""]`)
	var added atomic.Int64
	var hasOverflowed atomic.Bool
	add := func(by int64) (mayGoOn bool) {
		got := p.ask(fmt.Sprintf(`POST /v1/txn {"then": [{"add": "hid/cash", "by": "%d"}]}`, by))
		if got.code == 200 {
			added.Add(by)
		} else if strings.Contains(got.body, "too large for 64 bits") {
			hasOverflowed.Store(true)
		}
		return got.code == 200 || got.code >= 500
	}
	var callers sync.WaitGroup
	for range 32 {
		callers.Go(func() {
			for add(reference.MaxBlindAdd) {
			}
		})
	}
	callers.Wait()
	for by := int64(reference.MaxBlindAdd); by > 0; by /= 2 {
		add(by)
	}
	if hasOverflowed.Load() {
		t.Errorf("its adds have met the overflow, and it takes the balance of %d for %d", balance, math.MaxInt64-added.Load())
	}
}
