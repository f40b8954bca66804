package server

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"weak"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A decoded call points into its frame. A rogue could put megabytes of calls that are done with at once beside each of these.
// The leader hears no follower, so the first writes stay uncommitted, and the others wait for room.
func TestWritesThatWaitKeepNoFrameInMemory(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	rogue, leader := u.clientOf(2), u.node(0)
	signer := chain.Signer{Member: rogue, Union: u.charter.Union(), Key: u.keys[rogue]}
	var frames []weak.Pointer[byte]
	for i := uint64(1); leader.queuedWeight == nil || *leader.queuedWeight.Of(u.charter.Member(rogue).Firm) < 20; i++ {
		q := replica.Request{Op: replica.Put, Client: rogue, Key: fmt.Appendf(nil, "%01000d", i), Session: 1, Seq: i, Done: i, Value: wire.Sum([]byte("v")), Size: 1}
		replica.SignWrites(signer, []*replica.Request{&q})
		b, _ := frame.Encode(leader.Checker, &frame.Requests{Calls: []frame.Call{{Request: q, Value: []byte("v")}}})
		f, err := frame.Decode(leader.Checker, rogue, u.seats[0], b)
		u.must(err)
		frames = append(frames, weak.Make(&b[0]))
		leader.Handle(transport.Peer{Member: rogue, Conn: 1}, f)
		u.drive(leader)
	}
	runtime.GC()
	kept := 0
	for _, p := range frames {
		if p.Value() != nil {
			kept++
		}
	}
	if kept > 1 { // the leader keeps the first append that is unanswered, to challenge for it
		t.Errorf("%d of %d frames are still in memory", kept, len(frames))
	}
	runtime.KeepAlive(u)
}

// A server is away, and owes an answer to one challenge already. Each shard that the victim leads then sends it a large value.
func TestAppendsToAServerThatIsAwayKeepNoValuesInMemory(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves, func(d *charter.Draft) { d.Shards = 24 })
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		return to == u.seats[2] && (is[*frame.Parcel](f) || is[*frame.Evidence](f))
	})
	for i := range 48 {
		u.session.Start(session.Op{Kind: replica.Put, Key: fmt.Append(nil, i), Value: make([]byte, 64<<10)}, patience, func(*session.Result, error) {})
	}
	var kept []*watched
	u.await(patience, "several appends are unanswered", func() bool {
		kept = nil
		for _, s := range u.node(0).shards {
			if peer := s.peerOf(u.seats[2]); peer != nil && peer.sent.position != 0 && peer.sent.isLarge() {
				kept = append(kept, &peer.sent)
			}
		}
		return len(kept) > 2
	})
	u.await(promised, "a small message is watched in the place of each", func() bool {
		return !slices.ContainsFunc(kept, func(w *watched) bool { return w.position == 0 || w.isLarge() })
	})
}
