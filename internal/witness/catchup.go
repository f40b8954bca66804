package witness

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// A replay gets stuck when part of the feed is lost, when the feed points to a message that this
// witness never saw, or when either server restarts. A witness that still has its replay, and is
// not far behind, asks for the feed again with every input inlined. Any other asks for a
// self-contained segment. The server owes no answer to either, so the last resort is a challenge.

// rootsAhead is how many state roots a replay may count on making beyond those that this server keeps.
const rootsAhead = 12

// A requestState says how far a request for a segment has come.
type requestState byte

const (
	idle     requestState = iota
	asked                 // it takes up part of the firm's share from here on
	checking              // a worker is replaying the answer
)

// catching is an audit's attempts to reach the claims in its inbox.
type catching struct {
	request      requestState
	progressAt   time.Duration // when the record last grew
	stalledAt    time.Duration // when the server was first asked for something since, or 0
	feedAskAt    time.Duration // the earliest time for the next request of each kind
	segmentAt    time.Duration
	askedAt      time.Duration // for a segment, last
	challengedAt time.Duration // when a challenge was last answered to no effect
	streamAt     time.Duration // when the server last opened a stream
	streamWait   time.Duration
	thirdSeenAt  time.Duration // when the other present witness was last reachable
}

func (c *catching) progressed(now time.Duration) { c.progressAt, c.stalledAt, c.feedAskAt = now, 0, 0 }

func (c *catching) asking(now time.Duration) { c.stalledAt = cmp.Or(c.stalledAt, now) }

func (c *catching) newStream(now time.Duration) {
	if c.streamAt == 0 || now-c.streamAt > newStreamsForgotten {
		c.streamWait = 0
	}
	c.segmentAt, c.streamAt, c.stalledAt = c.askedAt+c.streamWait, now, 0
	c.streamWait = min(max(minNewStreamWait, 2*c.streamWait), maxNewStreamWait)
}

// catchUp asks the server for whatever keeps the replay from its claims.
func (a *audit) catchUp(now time.Duration) {
	c, first := &a.catching, a.inbox.first()
	if a.present() && a.w.Reachable(a.third().server) {
		c.thirdSeenAt = now
	}
	if c.request == asked && now-c.askedAt > a.w.charter().Limits().Patience/2 {
		a.endRequest()
	}
	if first == nil {
		c.stalledAt = 0
		return
	}
	waited := now - max(first.at, c.progressAt)
	canFollow := a.replay.state == following && a.level() && a.inbox.needed() < a.replay.head.Position+frame.FarBehind
	switch {
	case a.ready && canFollow:
	case canFollow && (c.stalledAt == 0 || now-c.stalledAt < segmentAfter):
		a.askForFeed(now, waited)
	case c.request == idle && now >= c.segmentAt && !a.canWait(now, waited):
		a.askForSegment(now)
	}
}

func (a *audit) askForFeed(now, waited time.Duration) {
	wait := feedAskLater
	if a.inbox.messages > 0 {
		wait = feedAskSoon
	}
	if c := &a.catching; (waited >= wait || a.waitsInVain()) && now >= c.feedAskAt {
		c.asking(now)
		c.feedAskAt = now + max(wait, feedAskEvery)
		a.w.send(a.server, &frame.FeedAsk{Stream: a.target.stream, From: a.replay.head.Position + 1})
	}
}

// waitsInVain reports whether a message waits for something that will not come by itself: a part of
// the feed, which would have been ahead of it, or the feed of a third replica that is gone.
func (a *audit) waitsInVain() bool {
	if a.inbox.messages == 0 || !a.replay.mayStep() || !a.present() {
		return false
	}
	return !a.replay.feed.reaches(a.replay.head.Position+1) || !a.w.Reachable(a.third().server)
}

// canWait reports whether to put off another segment for a replay that lacks only its root. That
// may soon come, and the shard is not waiting if no message is, or if this replica is fetching a snapshot.
func (a *audit) canWait(now, waited time.Duration) bool {
	if a.replay.state != rootless || !a.resident() || !a.level() {
		return false
	}
	unhurried := a.inbox.messages == 0 || a.own().View().Offer != nil
	return unhurried && (waited < feedAskLater || now-a.catching.askedAt < idleSegmentEvery)
}

func (a *audit) askForSegment(now time.Duration) {
	c := &a.catching
	if a.present() && !a.w.Reachable(a.server) && now-a.heardAt > feedAskLater {
		c.asking(now) // it would only take up its firm's share
		return
	}
	// Those that no message waits for leave room for those that one does.
	if room := maxShareSegments - a.share.segments; room == 0 || room == 1 && a.inbox.messages == 0 {
		return
	}
	c.asking(now)
	c.request, c.askedAt = asked, now
	a.share.segments++
	ask := &frame.SegmentAsk{Stream: a.target.stream, Need: a.inbox.needed(), AnyCertificate: a.takesAnyCertificate(a.record.tip() == nil)}
	if tip := a.record.tip(); tip != nil {
		ask.HaveStream, ask.Have = tip.last.stream.ID(), tip.last.Position
		if !a.level() {
			a.remind(&tip.last, now)
		}
		if a.resident() && a.replay.state != rootless {
			ask.Reach = a.own().View().RootIndex + rootsAhead*replica.RootEvery
		}
	}
	a.w.send(a.server, ask)
}

func (a *audit) endRequest() {
	if a.catching.request != idle {
		a.catching.request = idle
		a.share.segments--
	}
}

// Segment takes in a server's answer to a request for one.
func (w *Witness) Segment(from charter.ID, f *frame.Segment) {
	stream := f.Segment.End.Stream
	a := w.find(stream.Server, stream.Shard)
	if a == nil || from != stream.Server || a.catching.request != asked || f.Segment.Full == nil {
		return
	}
	a.catching.request = checking
	w.World.Go(func() func() {
		replay, err := f.Segment.Replay(w.Checker)
		return func() {
			now := w.World.Now()
			a.endRequest()
			switch {
			case a.over():
			case err == nil && replay.Guilt != nil:
				w.Disputes.Accuse(f.Segment)
				a.catching.segmentAt = now + idleSegmentEvery
			case err != nil || !a.adopt(replay, f.Certificate, f.Openings):
				a.catching.segmentAt = now + idleSegmentEvery/4
				w.Disputes.Inquire(transport.Peer{Member: from}) // it may rest on amendments or moves that this server lacks
			}
			w.catchUpNext(a, now)
		}
	})
}

// catchUpNext gives the place that an audit has freed to the others of its firm, each in turn.
func (w *Witness) catchUpNext(after *audit, now time.Duration) {
	next := slices.Index(w.audits, after) + 1
	for i := 0; i < len(w.audits) && after.share.segments < maxShareSegments; i++ {
		if a := w.audits[(next+i)%len(w.audits)]; a.share == after.share && !a.over() {
			a.catchUp(now)
		}
	}
}
