package witness

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/wire"
)

// Each claim or run that arrives in descending order moves all the others. One frame of them would
// keep a server busy for a second.
func TestWhatArrivesOutOfOrderIsPaidFor(t *testing.T) {
	const now, most = time.Minute, 2 * allowanceSaved * movesPerHash
	b, moved := inbox{quota: newQuota()}, 0
	for i := range uint64(maxPending) {
		before := len(b.pending)
		b.add(pendingAuth{signature: signature{Head: chain.Head{Position: 2*maxPending - i}}, at: now, payer: &b.quota.allowance})
		moved += before * (len(b.pending) - before)
	}
	if moved > most {
		t.Errorf("%d claims were moved", moved)
	}
	q, moved := feedQueue{quota: newQuota()}, 0
	for i := range uint64(4 * maxQueuedRuns) {
		if q.add(append(wire.AppendUint(nil, 1<<20-i), formPointer<<6|1, 1), 0, 0, now) != nil {
			moved += len(q.runs) - 1
		}
	}
	if moved > most {
		t.Errorf("%d runs were moved", moved)
	}
}
