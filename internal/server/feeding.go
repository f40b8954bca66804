package server

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
)

// A feed goes out with any reply, and with any message to that witness other than an
// acknowledgement, so a leader's feed is always ahead of what it says. A follower's goes
// to the other follower with each acknowledgement. The rest waits, and shares its framing.
const (
	lazyFeed = 250 * time.Millisecond
	// markAfter is how long a stream's end may go unsigned to a witness.
	markAfter = 700 * time.Millisecond
)

// feeding is the state of one stream's feed to one witness.
type feeding struct {
	pending witness.Feed
	due     bool          // it is in the outbox
	flushAt time.Duration // when it must be
	shown   uint64        // the last position whose authenticator the witness was sent
	markAt  time.Duration

	spellUntil, spellFor, spellEndedAt, feedAgainAt time.Duration // see spelling.go
	fedAgainTo                                      uint64        // the log's end when it was last fed again
}

func (f *fellow) feed(position uint64, in *replica.Input, from witness.Source, outputs []replica.Output, now time.Duration) {
	if !chain.Accountable || f.peer.shunned() {
		return
	}
	if f.pending.Empty() {
		f.flushAt = now + lazyFeed
	}
	f.pending.Add(f.seat, position, in, from, outputs)
}

func (f *feeding) take() []byte {
	f.due = false
	return f.pending.Take()
}

// urge has a feed leave with the next seal.
func (s *shard) urge(f *fellow) {
	if !f.due && !f.pending.Empty() {
		f.due, s.n.outbox.feeds = true, append(s.n.outbox.feeds, dueFeed{s.id, f})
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
		case f.shown == s.log.Head.Position || !f.peer.usable() || !chain.Accountable:
		case f.markAt == 0:
			f.markAt = now + markAfter
		case now >= f.markAt:
			s.urge(f)
			s.n.outbox.add(f.peer.address(), &s.log.Last, frame.Item{})
			f.shown, f.markAt = s.log.Head.Position, 0
		}
	}
}
