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
)

// A feed goes out with every reply, and with every message to that witness, so it is always ahead
// of what it explains. A follower's goes to the other follower with each acknowledgement. The rest
// waits, and shares its framing.
//
// A feed points into the third replica's, and may lose a part with its connection. A witness that is
// stuck for either reason asks for it again, and has the third's messages inlined for a while. So a
// third replica that is cut off, dead or a rogue costs bytes and not a stall.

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
}

// feed adds an input that was just logged to a witness's feed.
func (s *shard) feed(f *fellow, in *replica.Input, from arrival, heard bool, outputs []replica.Output, now time.Duration) {
	if !chain.Accountable || in.Kind == replica.KindOpen || f.peer.exposed() {
		return
	}
	source := witness.Source{Current: heard, Sender: from.sender, Keys: s.keys}
	if from.seal != nil && in.Seat != f.seat {
		if source.Hash = from.seal.Hash(from.index); now < f.inlineUntil {
			source.Sender = evidence.SenderOf(from.seal.Authenticator(from.index))
		}
	}
	if f.pending.Empty() {
		f.flushAt = now + lazyFeed
	}
	f.pending.Add(f.seat, s.log.Last.Position, in, source, outputs)
}

func (s *shard) takeFeed(f *fellow) frame.Feed {
	f.due = false
	return frame.Feed{Shard: s.id, Number: s.log.Last.Number, Run: f.pending.Take()}
}

// urge has a feed leave with the next seal.
func (s *shard) urge(f *fellow) {
	if !f.due && !f.pending.Empty() {
		f.due, s.n.outbox.feeds = true, append(s.n.outbox.feeds, dueFeed{s, f})
	}
}

// mark sends a witness the feed, and an authenticator for the last entry.
func (s *shard) mark(f *fellow) {
	if chain.Accountable && !f.peer.exposed() {
		s.urge(f)
		s.n.outbox.add(f.peer.address(), &s.log.Last, frame.Item{})
		f.shown, f.markAt = s.log.Head.Position, 0
	}
}

// flushFeeds sends the feeds that have waited long enough, and a mark to each
// witness that has seen no authenticator for the stream's end.
func (s *shard) flushFeeds(now time.Duration) {
	for i := range s.fellows {
		f := &s.fellows[i]
		if now >= f.flushAt {
			s.urge(f)
		}
		switch {
		case f.shown == s.log.Head.Position || f.peer.upSince == 0:
		case f.markAt == 0:
			f.markAt = now + markAfter
		case now >= f.markAt:
			s.mark(f)
		}
	}
}

// refeed answers a witness that is stuck. The more often it asks, the longer inlining goes on.
func (n *Node) refeed(from charter.ID, ask *frame.FeedAsk) {
	s, now := n.byShard[ask.Stream.Shard], n.Host.Now()
	if s == nil || ask.Stream != s.stream() {
		return
	}
	for i := range s.fellows {
		f := &s.fellows[i]
		if f.peer.id != from || f.peer.exposed() || now < f.refeedAt && (f.refedTo == 0 || ask.From <= f.refedTo) {
			continue
		}
		if now > f.inlineUntil+maxInline {
			f.inlineFor = 0
		}
		if now >= f.inlineUntil {
			f.inlineFor = min(max(minInline, 2*f.inlineFor), maxInline)
			f.inlineUntil = now + f.inlineFor
		}
		f.refeedAt, f.refedTo = now+refeedEvery, 0
		s.feedFromDisk(f, ask.From)
	}
}

// feedFromDisk feeds a witness from a position to the end of that segment, and signs the end.
func (s *shard) feedFromDisk(f *fellow, from uint64) {
	n, stream := s.n, s.stream()
	first, _, _ := s.log.Span(stream.ID())
	start, end, retained := s.log.SegmentAt(from)
	if !retained || from <= first || from > end.Position {
		return
	}
	if end.Position < s.log.Head.Position {
		f.refedTo = end.Position
	}
	s.log.Flush()
	to, seat := f.peer.address(), f.seat
	n.afterCommit = append(n.afterCommit, func() {
		view := n.Disk.View()
		n.Host.Go(func() func() {
			defer view.Close()
			run, err := inlinedFeed(view, s.id, seat, start, from, end.Position)
			if err != nil {
				return nil // the witness will ask for a segment
			}
			return func() {
				n.outbox.addFeed(to, frame.Feed{Shard: s.id, Number: stream.Number, Run: run})
				n.outbox.add(to, &end, frame.Item{})
			}
		})
	})
}

func inlinedFeed(view storage.Reader, shard charter.Shard, to replica.Seat, start storage.Checkpoint, from, end uint64) ([]byte, error) {
	entries, beside, err := storage.ReadSegment(view, shard, start, end)
	if err != nil {
		return nil, err
	}
	senders, err := storage.ReadSenders(view, beside[from-start.Position:])
	if err != nil {
		return nil, err
	}
	var feed witness.Feed
	for i, entry := range entries[from-start.Position:] {
		if !replica.KindOf(entry).IsInput() {
			continue
		}
		in, err := replica.ParseInput(entry)
		if err != nil {
			return nil, err
		}
		var source witness.Source
		if in.Kind == replica.KindReceive && len(senders) > 0 {
			source.Sender, senders = &senders[0], senders[1:]
		}
		feed.Add(to, from+uint64(i), in, source, nil)
	}
	return feed.Take(), nil
}
