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

// putInOwnFrame hands seat 0 a client's write of one byte, and returns the frame that it was decoded from.
func (u *union) putInOwnFrame(client charter.ID, i uint64) weak.Pointer[byte] {
	leader, signer := u.node(0), chain.Signer{Member: client, Union: u.charter.Union(), Key: u.keys[client]}
	q := replica.Request{Op: replica.Put, Client: client, Key: fmt.Appendf(nil, "%01000d", i), Session: 1, Seq: i, Done: i, Value: wire.Sum([]byte("v")), Size: 1}
	replica.SignWrites(signer, []*replica.Request{&q})
	b, _ := frame.Encode(leader.Checker, &frame.Requests{Calls: []frame.Call{{Request: q, Value: []byte("v")}}})
	f, err := frame.Decode(leader.Checker, client, u.seats[0], b)
	u.must(err)
	leader.Handle(transport.Peer{Member: client, Conn: 1}, f)
	u.drive(leader)
	return weak.Make(&b[0])
}

// A decoded call points into its frame. A rogue could put megabytes of calls that are done with at once beside each of these.
// The leader hears no follower, so the first writes stay uncommitted, and the others wait for room.
func TestWritesThatWaitKeepNoFrameInMemory(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	rogue, leader := u.clientOf(2), u.node(0)
	var frames []weak.Pointer[byte]
	for i := uint64(1); leader.queuedWeight == nil || *leader.queuedWeight.Of(u.charter.Member(rogue).Firm) < 20; i++ {
		frames = append(frames, u.putInOwnFrame(rogue, i))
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

func TestSmallValueOfAnUnansweredAppendKeepsNoFrameInMemory(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.run(patience)
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && is[*frame.Parcel](f) })
	sent := u.putInOwnFrame(u.clientOf(2), 1)
	u.run(10 * TickEvery)
	if runtime.GC(); sent.Value() != nil {
		t.Error("the frame is still in memory")
	}
	if kept := u.shard(0).peerOf(u.seats[2]).sent.item.Values; len(kept) != 1 || string(kept[0]) != "v" {
		t.Errorf("the append that is kept for a challenge has the values %q", kept)
	}
}
