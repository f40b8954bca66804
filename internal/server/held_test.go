package server

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage"
)

// Seat 1 replays and commits every reply. But seat 2 has restarted, so seat 1 holds its confirmations back until it
// sees what that one has committed. Before it does, the leader loses its disk, and its next stream continues no other.
func TestReadsThatAWitnessHasCommittedOutlastTheirLeadersDisk(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.confirm()
	u.losePower(2, 2)
	u.part(1, 2)
	for i := range 40 {
		u.put(fmt.Sprint("key", i), truth)
		u.get()
		u.run(pingEvery)
	}
	u.intercept = nil
	u.loseDisk(0, storage.NewMemory(), 3)
	u.confirm()
}

// Seat 1 holds a confirmation back for longer than retention, until it meets seat 2 again. It must not drop that part of
// its verified log meanwhile, nor before the client has had time to ask again.
func TestHeldConfirmationOutlastsRetention(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, shortRetention, firstSeeds, noMoves, func(d *charter.Draft) { d.Limits.Grace = charter.Duration(time.Hour) })
	u.put(theKey, truth)
	u.confirm()
	u.losePower(2, 2)
	u.part(1, 2)
	u.run(time.Second)
	u.get()
	for range 8 {
		u.put("other", truth)
		u.run(u.charter.Limits().Retention / 2)
	}
	u.intercept = nil
	u.isolate(u.client)
	u.run(patience)
	u.intercept = nil
	u.confirm()
	u.awaitDropped(0)
}

// A client asks for a witness's status whenever that one is behind, and so always hears of its lag at the worst moment.
func TestClientLearnsThatAWitnessLagsNoMore(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	u.confirm()
	behind := u.node(2).Status(0)
	behind.AuditLag = time.Minute
	u.deliver(u.seats[2], u.client, behind)
	u.get()
	u.confirm()
	u.run(time.Second)
	if status, _, _ := u.session.StatusOf(u.seats[2]); status.AuditLag > patience {
		t.Errorf("the client still takes the lag for %v", status.AuditLag)
	}
}
