package server

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
)

// expectServiceAfter has two seats lose power for a time, while a hundred calls a second keep coming.
func (u *union) expectServiceAfter(outage, timeout time.Duration) {
	u.t.Helper()
	disks := [...]*storage.Memory{u.backup(0), u.backup(1)}
	delete(u.nodes, u.seats[0])
	delete(u.nodes, u.seats[1])
	var failedAt time.Duration
	u.every(moment, func() {
		u.session.Start(readOfTheKey, timeout, func(_ *session.Result, err error) {
			if err != nil {
				failedAt = u.now
			}
		})
	})
	u.run(outage)
	for seat, disk := range disks {
		u.start(u.seats[seat], disk, 7)
	}
	backAt := u.now
	if u.run(4 * patience); failedAt > backAt+2*time.Second {
		u.t.Fatalf("calls still fail %v after the servers are back", failedAt-backAt)
	}
}

// The calls that an outage has piled up all wait for the client to look back, so that must not wait for them.
func TestCallsThatPiledUpDoNotHoldUpTheLookback(t *testing.T) {
	waryUnion(t).expectServiceAfter(2*patience, 2*patience)
}

// The oldest call that waits is always about to run out of time. If only such calls were sent, each
// would end before its reply came, and the client would never learn which server leads.
func TestDistantClientFindsTheLeaderAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{6400 * time.Millisecond, 10 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			u := waryUnion(t)
			u.delay(12*moment, func(_, to charter.ID, _ frame.Frame) bool { return to == u.client })
			u.expectServiceAfter(outage, patience)
		})
	}
}
