package server

import (
	"testing"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// What a waiver does to receipts that wait, and to writes that are confirmed.

// Seats 0 and 1 answer a write and a read while seat 2 is cut off. Seat 0 then dies for good, and a waiver gives its seat away.
func TestReceiptsOfADeadSignerAreSettledAfterAWaiver(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		disk func(old, present *storage.Memory) *storage.Memory // on which seat 1 starts
		want string
	}{
		"the write survives":        {func(_, present *storage.Memory) *storage.Memory { return present }, newer},
		"the other disk is old":     {func(old, _ *storage.Memory) *storage.Memory { return old }, paid},
		"the other disk is no more": {func(_, _ *storage.Memory) *storage.Memory { return storage.NewMemory() }, paid},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := paidUnion(t, 4, noMoves)
			old := u.backup(1)
			u.cutOff(2)
			results := [...]*session.Result{u.do(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(newer)}), u.get()}
			u.switchOff(0)
			u.start(u.seats[1], c.disk(old, u.backup(1)), 7)
			u.intercept, u.seats[0] = nil, u.outside()
			u.amend(u.newest().Waiver(0, u.seats))
			u.awaitVerdicts()
			u.expectValue(c.want)
			for _, result := range results {
				if _, confirmed := u.session.Confirmation(result); confirmed != (c.want == newer) {
					t.Errorf("the shard has %q, and a result with %q is confirmed: %t", c.want, newer, confirmed)
				}
			}
		})
	}
}
