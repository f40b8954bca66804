package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
)

// A write is in seat 1's log alone when a waiver comes. The rogue then forks. With seat 2 it signs that the waiver
// has ended the write unapplied, and with seat 1 it commits it. A copy that was signed anew would apply there too.
func TestForkAfterAWaiverCannotApplyAWriteTwice(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.switchOffOutsider()
	var newest *frame.Requests
	clientAway := func(from, to charter.ID, f frame.Frame) bool {
		if r, ok := f.(*frame.Requests); ok && r.Calls[0].Request.Op == replica.Put {
			newest = r
		}
		return from == u.client || to == u.client
	}
	u.intercept = clientAway
	ended := false
	u.session.Start(session.Op{Kind: replica.Put, Key: []byte("once"), Value: []byte("v")}, 30*time.Second, func(*session.Result, error) { ended = true })
	u.shard(0).logEvent(replica.Transfer, 1)
	u.await(patience, "seat 1 leads", func() bool { return u.view(1).Lead == 1 && u.view(1).CaughtUp })
	u.cutOff(1)
	u.deliver(u.client, u.seats[1], newest)
	u.run(5 * moment)

	u.charter = chartertest.Amended(u.charter, u.charter.Waiver(0, u.seats))
	disk := u.backup(0)
	for seat, id := range u.seats {
		u.start(id, u.backup(replica.Seat(seat)), 77)
	}
	w := &twin{Node: u.newNode(u.rogue(0).signer.Member, disk, 77), faces: map[charter.ID]bool{}, mirrors: true}
	u.twins = append(u.twins, w)
	u.intercept = clientAway
	u.await(patience, "all have joined", func() bool {
		return !slices.ContainsFunc([]replica.Seat{0, 1, 2}, func(s replica.Seat) bool { return u.view(s).Waiting })
	})

	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		clientAway(from, to, f)
		return from == u.client && to == u.seats[1] || from == u.seats[1] && to == u.client
	}
	u.part(1, 2)
	u.face(w, u.seats[2], u.client)
	u.shard(1).logEvent(replica.Campaign, 0)
	u.await(promised, "the call has ended", func() bool { return ended })
	if u.shard(1).replica.Committed() == u.shard(2).replica.Committed() {
		t.Fatalf("there is no fork\n%s", u)
	}
	for range 3 {
		u.face(nil, u.client)
		u.deliver(u.client, u.seats[u.view(1).Lead], newest)
		u.run(100 * time.Millisecond)
	}
	u.shard(0).logEvent(replica.Transfer, 1)
	u.run(100 * time.Millisecond)
	u.switchOff(0)
	u.intercept = nil
	u.expectProof()
	u.run(promised)
	r := u.do(session.Op{Kind: replica.Get, Key: []byte("once")})
	if u.awaitVerdicts(); r.Version > 1 {
		t.Fatalf("one call has written its key %d times\n%s", r.Version, u)
	}
}

func TestManyWritesOfAClientThatHasNotHeardOfARestoreApplyOnce(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.restoreUnknownToClient()
	const writes = 3000
	began, done := u.now, 0
	for i := range writes {
		u.session.Start(session.Op{Kind: replica.Put, Key: fmt.Append(nil, i), Value: []byte("v")}, promised, func(r *session.Result, err error) {
			if u.must(err); r.Found {
				t.Errorf("write %d found an earlier copy", i)
			}
			done++
		})
	}
	u.await(patience, "the writes are done", func() bool { return done == writes })
	if t.Log("they took", u.now-began); u.session.UnderWay() != 0 {
		t.Errorf("%d are still counted as under way", u.session.UnderWay())
	}
}
