package server

import (
	"os"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
)

// reconnectSlowly ends a cut, but has every frame to or from a server wait, as on a machine that is short of processors.
func (u *union) reconnectSlowly(seat replica.Seat, late time.Duration) {
	u.intercept = nil
	u.delay(late, func(from, to charter.ID, _ frame.Frame) bool { return from == u.seats[seat] || to == u.seats[seat] })
}

// The server is far behind in 18 shards. Its peers' machines are full, so those catch up one at a time.
func TestLongSlowServerCatchesUpBesideFullPeers(t *testing.T) {
	knownbug.Open(t, "H118", "in vain until it has caught up")
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1 to run this")
	}
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Shards = 24 })
	u.put(theKey, truth)
	for _, n := range u.nodes {
		n.witness.Load = func() float64 { return 1 }
	}
	growPeersLogs := func(entries int) {
		for _, s := range u.node(2).shards {
			for i := range entries * len(s.peers) {
				u.nodes[s.peers[i%2].server.id].byShard[s.id].logEvent(replica.Install, 0)
			}
		}
	}
	u.cutOff(2)
	for range 8 {
		growPeersLogs(frame.FarAway / 4)
		u.run(time.Second)
	}
	u.reconnectSlowly(2, time.Second)
	u.every(time.Second/2, func() { growPeersLogs(50) })
	u.losePower(2, 9)
	u.await(promised, "it has caught up", func() bool { return u.node(2).Status(0).Recovering == 0 })
	u.expectTruth()
}

// The shard goes on being written, so the witness lacks the records, and needs a segment for each message until its replica has been refilled.
func TestLongServerCatchesUpAlthoughEachSegmentTakesSixSeconds(t *testing.T) {
	replicatest.Long(t)
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves)
	u.put(theKey, truth)
	disk := u.backup(2)
	u.switchOff(2)
	u.every(50*time.Millisecond, func() {
		u.session.Start(session.Op{Kind: replica.Put, Key: []byte("other"), Value: []byte("v")}, promised, func(*session.Result, error) {})
	})
	u.run(30 * time.Second)
	u.delay(6*time.Second, func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && is[*frame.Segment](f) })
	u.start(u.seats[2], disk, 5)
	u.await(promised, "it has caught up", func() bool { return u.view(2).CaughtUp && !u.node(2).witness.CatchingUp() })
	u.expectTruth()
}

// The two others vote for it each time. They are quick, but must not elect one of themselves before they hear that it has won.
func TestSlowServerIsHandedBackItsLead(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.cutOff(0)
	u.expectTruth()
	u.reconnectSlowly(0, 300*time.Millisecond)
	u.await(promised, "seat 0 leads again", func() bool { return u.view(1).Lead == 0 && u.view(2).Lead == 0 })
	u.expectTruth()
}
