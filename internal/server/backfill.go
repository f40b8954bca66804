package server

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// askedForBackfill queues a resident witness's request for a part of the feed that it has skipped.
// Answering replays nothing and checks no signature: it only reads the disk.
func (n *Node) askedForBackfill(from transport.Peer, ask *frame.BackfillAsk) {
	s := n.shardOf(ask.Stream)
	seat, seated := n.charter().SeatOf(ask.Stream.Shard, from.Member)
	if s == nil || !seated || n.disputes.Ended(from.Member) {
		return
	}
	n.queueDemand(demand{from, wire.Sum(wire.AppendUint(ask.Stream.Append(nil), ask.From)), s, func(done func()) {
		s.log.Flush()
		n.afterCommit = append(n.afterCommit, func() { s.supplyBackfill(from, replica.Seat(seat), ask, done) })
	}})
}

// supplyBackfill is called when all of the log is committed.
func (s *shard) supplyBackfill(to transport.Peer, seat replica.Seat, ask *frame.BackfillAsk, done func()) {
	n := s.n
	first, last, known := s.log.Span(ask.Stream.ID())
	start, end, retained := s.segmentAt(ask.From, last)
	if inStream := known && first < ask.From && ask.From <= end.Position; !inStream || !retained {
		done()
		return
	}
	f := &frame.Backfill{From: ask.From, Salt: n.outbox.salt(to.Member), End: s.authenticate(end)}
	again := refeeding{ask: &ask.FeedAsk, witness: seat, feed: witness.Feed{Salt: f.Salt}}
	n.inBackground(loop.Defence, func(view storage.Reader) func() {
		entries, beside, err := storage.ReadSegment(view, s.id, start, end.Position)
		if err == nil {
			f.Run, err = again.feedOf(view, start.Position, entries, beside)
		}
		if err == nil && ask.Start {
			f.Before, f.Start = chain.Head{Position: start.Position - 1, Hash: start.Prev}, startOf(entries, ask.From-start.Position)
		}
		return func() {
			if err == nil { // or else the witness will challenge for it
				n.send(to, f)
			}
			done()
		}
	})
}

// startOf returns a segment's checkpoint, and the inputs among its first n entries.
func startOf(entries [][]byte, n uint64) [][]byte {
	start := [][]byte{entries[0]}
	for _, entry := range entries[1:max(n, 1)] {
		if replica.KindOf(entry).IsInput() {
			start = append(start, entry)
		}
	}
	return start
}
