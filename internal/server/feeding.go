package server

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A feed goes out with every reply, and with every message to that witness, so it is always ahead
// of what it explains. A follower's goes to the other follower with each acknowledgement. The rest
// waits, and shares its framing.
//
// A feed points into the third replica's, and may lose a part with its connection. A witness that is
// stuck asks for it again, and if need be has the third's messages inlined for a while. So a
// third replica that is cut off, dead or a rogue costs bytes and not a stall. The messages of one that has
// just come back, or says that it is behind, are inlined unasked: it must not hold up the two that are well.

// feeding is the state of one stream's feed to one witness.
type feeding struct {
	pending witness.Feed
	due     bool          // it is in the outbox
	flushAt time.Duration // when it must be
	shown   uint64        // the last position whose authenticator the witness was sent
	markAt  time.Duration

	inlineUntil, inlineFor time.Duration
	refeedAt               time.Duration // the earliest time at which the disk is read for it again
	refedTo                uint64        // the checkpoint at which that last stopped, or 0
	reading                bool          // the disk is being read for it
}

// feed adds an input that was just logged to a witness's feed.
func (s *shard) feed(peer *peerReplica, in *replica.Input, from arrival, heard bool, outputs []replica.Output, now time.Duration) {
	if !chain.Accountable || in.Kind == replica.KindOpen || peer.server.exposed() {
		return
	}
	source := witness.Source{Current: heard, Sender: from.sender, Keys: s.keys}
	if from.seal != nil && in.Seat != peer.seat {
		if source.Hash = from.seal.Hash(from.index); now < peer.inlineUntil || s.third(peer).server.unsteady(now) {
			source.Sender = evidence.SenderOf(from.seal.Authenticator(from.index))
		}
	}
	if peer.pending.Empty() {
		peer.flushAt = now + lazyFeed
	}
	peer.pending.Add(peer.seat, s.log.Last.Position, in, source, outputs)
}

// urge has a feed leave with the next seal.
func (s *shard) urge(peer *peerReplica) {
	if !peer.due && !peer.pending.Empty() {
		peer.due, s.n.outbox.feeds = true, append(s.n.outbox.feeds, dueFeed{s, peer})
	}
}

// mark sends a witness the feed, and an authenticator for the last entry.
func (s *shard) mark(peer *peerReplica) {
	if chain.Accountable && !peer.server.exposed() {
		s.urge(peer)
		s.n.outbox.add(peer.server.address(), &s.log.Last, frame.Item{})
		peer.shown, peer.markAt = s.log.Head.Position, 0
	}
}

// flushFeeds sends the feeds that have waited long enough, and a mark to each
// witness that has seen no authenticator for the stream's end.
func (s *shard) flushFeeds(now time.Duration) {
	for i := range s.peers {
		peer := &s.peers[i]
		if now >= peer.flushAt {
			s.urge(peer)
		}
		switch {
		case peer.shown == s.log.Head.Position || peer.server.upSince == 0:
		case peer.markAt == 0:
			peer.markAt = now + markAfter
		case now >= peer.markAt:
			s.mark(peer)
		}
	}
}

// refeed answers a witness that is stuck. The more often it asks, the longer inlining goes on.
func (n *Node) refeed(from charter.ID, ask *frame.FeedAsk) {
	s, now := n.byShard[ask.Stream.Shard], n.Host.Now()
	if s == nil || ask.Stream != s.stream() {
		return
	}
	peer := s.peerOf(from)
	if peer == nil || peer.server.exposed() || peer.reading {
		return
	}
	if goesOn := peer.refedTo != 0 && ask.From > peer.refedTo; now < peer.refeedAt && !goesOn {
		return
	}
	if ask.Inline && now >= peer.inlineUntil {
		if now > peer.inlineUntil+maxInline {
			peer.inlineFor = 0
		}
		peer.inlineFor = min(max(minInline, 2*peer.inlineFor), maxInline)
		peer.inlineUntil = now + peer.inlineFor
	}
	peer.refeedAt, peer.refedTo = now+refeedEvery, 0
	s.feedFromDisk(peer, ask)
}

// feedFromDisk feeds a witness from a position to the end of that segment, and signs the end.
func (s *shard) feedFromDisk(peer *peerReplica, ask *frame.FeedAsk) {
	n, stream, from, began := s.n, s.stream(), ask.From, s.n.Host.Now()
	first, _, _ := s.log.Span(stream.ID())
	start, end, retained := s.log.SegmentAt(from)
	if !retained || from <= first || from > end.Position {
		return
	}
	if end.Position < s.log.Head.Position {
		peer.refedTo = end.Position
	}
	peer.reading = true
	s.log.Flush()
	to, again := peer.server.address(), refeeding{ask: ask, witness: peer.seat, feed: witness.Feed{Salt: peer.pending.Salt}}
	n.afterCommit = append(n.afterCommit, func() {
		n.inBackground(n.payerOf(to.Member), func(view storage.Reader) func() {
			run, err := again.read(view, start, end.Position)
			return func() {
				// Requests that were made while this one waited must not be answered as well.
				now := n.Host.Now()
				peer.refeedAt = max(peer.refeedAt, now+now-began)
				if peer.reading = false; err != nil {
					return // the witness will ask for a segment
				}
				n.outbox.addFeed(to, frame.Feed{Shard: s.id, Number: stream.Number, Run: run}, true)
				n.outbox.add(to, &end, frame.Item{})
			}
		})
	})
}

// refeeding makes a feed from the entries on disk.
type refeeding struct {
	ask     *frame.FeedAsk
	witness replica.Seat
	feed    witness.Feed
	keys    witness.RecentKeys
	last    [charter.Seats]chain.StreamID
}

func (r *refeeding) read(view storage.Reader, start storage.Checkpoint, end uint64) ([]byte, error) {
	entries, beside, err := storage.ReadSegment(view, start.Shard, start, end)
	if err != nil {
		return nil, err
	}
	return r.feedOf(view, start.Position, entries, beside)
}

// feedOf returns the feed of a segment whose first entry is at a position.
func (r *refeeding) feedOf(view storage.Reader, first uint64, entries, beside [][]byte) (run []byte, err error) {
	// Those before are not worth parsing, though the feed then points to none of their keys.
	entries, beside, first = entries[r.ask.From-first:], beside[r.ask.From-first:], r.ask.From
	inputs := make([]*replica.Input, len(entries))
	for i, entry := range entries {
		if replica.KindOf(entry).IsInput() {
			if inputs[i], err = replica.ParseInput(entry); err != nil {
				return nil, err
			}
		}
		if !r.inlines(inputs[i]) {
			beside[i] = nil
		}
	}
	senders, err := storage.ReadSenders(view, beside)
	if err != nil {
		return nil, err
	}
	for i, in := range inputs {
		if in == nil {
			continue
		}
		source := witness.Source{Keys: r.keys}
		if len(beside[i]) > 0 {
			source.Sender, senders = &senders[0], senders[1:]
		} else if in.Kind == replica.KindReceive {
			source.Hash = chain.Link(in.Prev, in.Position, wire.Sum(in.Message.Append(nil)))
			source.Current = r.hear(in, entries[i+1:])
		}
		r.feed.Add(r.witness, first+uint64(i), in, source, nil)
		r.keys.Note(in)
	}
	return r.feed.Take(), nil
}

// inlines reports whether an input is a message that the witness is unlikely to find. It will have
// forgotten its own, and finds the third replica's as it catches up with that one too.
func (r *refeeding) inlines(in *replica.Input) bool {
	return in != nil && in.Kind == replica.KindReceive && (r.ask.Inline || !in.Verified || in.Seat == r.witness || in.Message.Type.Joins())
}

// hear takes in a message, and reports whether it is sure to be from the stream that the replica was hearing:
// the last one from that seat was from the same stream, and neither was refused.
func (r *refeeding) hear(in *replica.Input, after [][]byte) bool {
	before := r.last[in.Seat]
	if r.last[in.Seat] = in.Stream; len(after) > 0 && replica.KindOf(after[0]) == replica.KindRefusal {
		r.last[in.Seat] = chain.StreamID{}
	}
	return before == in.Stream && r.last[in.Seat] == in.Stream
}
