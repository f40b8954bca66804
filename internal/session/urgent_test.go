package session_test

import (
	"errors"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
)

func TestUrgentCallsAreServedWhileOthersAreRefused(t *testing.T) {
	const delay = 1500 * time.Millisecond
	w := newWorld(t, 1)
	w.do(get("k"))
	due := map[time.Duration][]frame.Call{}
	w.onCalls(func(_ charter.ID, calls []frame.Call) bool {
		due[w.now+delay] = append(due[w.now+delay], calls...)
		return true
	})
	var plain, urgent []*outcome
	for tick := 0; tick < 1000 || w.s.UnderWay() > 0; tick++ {
		if tick < 1000 {
			plain = append(plain, w.start(put("k", "v")), w.start(put("k", "v")))
		}
		if tick < 1000 && tick%50 == 0 {
			urgent = append(urgent, w.start(session.Urgent(put("lease", "v"))), w.start(session.Urgent(get("lease"))))
		}
		w.run(session.TickEvery)
		w.serveCalls(w.members(0)[0], due[w.now])
	}
	refused := 0
	for _, o := range plain {
		if errors.Is(o.err, session.ErrOverloaded) {
			refused++
		}
	}
	if refused < len(plain)/10 {
		t.Fatalf("only %d of %d other calls were refused, so that was no overload", refused, len(plain))
	}
	for i, o := range urgent {
		if o.err != nil || o.took >= 2*delay { // at first the shard seems silent, and is sent only probes
			t.Errorf("urgent call %d ended after %v with %v", i, o.took, o.err)
		}
	}
}
