package witness

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// A replay gets stuck when part of the feed is lost, when the feed points to a message that this
// witness never saw, or when either server restarts. A witness that still has its replay, and is
// not far behind, asks for the feed again: in the compact form if it lacks a part, and with the third
// replica's messages inlined if it cannot find those. Any other asks for a
// self-contained segment. The server owes no answer to either, so the last resort is a challenge.

// rootsAhead is how many state roots a replay may count on making beyond those that this server keeps.
const rootsAhead = 12

// A requestState says how far a request for a segment has come.
type requestState byte

const (
	idle     requestState = iota
	asked                 // and its answer is awaited
	overdue               // it may be made again, but a late answer is still taken
	checking              // a worker is replaying the answer
)

// underWay reports whether a request in this state takes up part of its firm's quota.
func (s requestState) underWay() bool { return s == asked || s == checking }

func (s requestState) unanswered() bool { return s == asked || s == overdue }

// catching is an audit's attempts to reach the pending authenticators in its inbox.
type catching struct {
	request       requestState
	queued        bool          // it awaits its turn
	lacksRoot     bool          // the last segment or input could not be replayed on this server's records
	progressAt    time.Duration // when the verified log last grew
	stalledAt     time.Duration // when the server was first asked for something since, or 0
	feedAskAt     time.Duration // the earliest time for the next request of each kind
	feedAskWait   time.Duration // between requests for the feed that get nowhere
	answeredAt    time.Duration // when one that asked for inlining was first answered, or 0
	inlined       bool          // the last asked for that
	unreachableAt time.Duration // when the server last was
	signedAt      time.Duration // when it last sent a signature itself, or 0
	gapAt         time.Duration // when a part of the feed was last missing
	segmentAt     time.Duration
	restartedAt   time.Duration // when the replay last came from a segment
	refedAt       time.Duration // when the feed was last asked for
	askedAt       time.Duration // for a segment, last
	challengedAt  time.Duration // when a challenge was last answered to no effect
	streamAt      time.Duration // when the server last opened a stream
	streamWait    time.Duration
	stuckSince    time.Duration // when the replay was first tried in vain while a signature waited, or 0
	triedAt       time.Duration // when it was last tried
	thirdSeenAt   time.Duration // when the other present witness was last reachable
	// seenAt is the same for each server that has been that witness.
	seenAt map[charter.ID]time.Duration
}

func (c *catching) progressed(now time.Duration) {
	c.progressAt, c.stalledAt, c.feedAskAt, c.feedAskWait, c.answeredAt = now, 0, 0, 0, 0
}

// noteTry is told whether a turn of the replay has left a signature waiting, and got no nearer to it.
func (c *catching) noteTry(inVain bool, now time.Duration) {
	if c.stuckSince, c.triedAt = cmp.Or(c.stuckSince, now), now; !inVain {
		c.stuckSince = 0
	}
}

// stuck reports whether the replay has had its turns for a while, and to no effect. Each run of the feed makes
// it ready for another, so under a steady load it might never be found waiting.
func (c *catching) stuck(now time.Duration) bool {
	return c.stuckSince != 0 && c.triedAt-c.stuckSince >= feedAskLater && now-c.triedAt < feedAskLater
}

// feedFails reports whether to stop asking for the feed. It has been fed again in vain, or the server has been
// silent for so long that it can hardly just be slow. A slow one would take far longer over a segment.
func (c *catching) feedFails(now, patience time.Duration) bool {
	if c.answeredAt != 0 {
		return now-max(c.answeredAt, c.restartedAt) >= segmentAfter
	}
	return c.stalledAt != 0 && now-max(c.stalledAt, c.restartedAt) >= patience*4/5
}

// messageLife returns how long a message may wait to be verified. Where only a segment can do that, it must outlast
// a slow one, or each would come too late for the messages that it was asked for, and the replica would never hear any.
func (c *catching) messageLife(now time.Duration) time.Duration {
	if c.askedAt != 0 && now-c.askedAt < messageLife && !c.queued {
		return slowMessageLife
	}
	return messageLife
}

func (c *catching) asking(now time.Duration) { c.stalledAt = cmp.Or(c.stalledAt, now) }

func (c *catching) newStream(now time.Duration) {
	if c.streamAt == 0 || now-c.streamAt > newStreamsForgotten {
		c.streamWait = 0
	}
	c.segmentAt, c.streamAt, c.stalledAt = c.askedAt+c.streamWait, now, 0
	c.streamWait = min(max(minNewStreamWait, 2*c.streamWait), maxNewStreamWait)
}

// catchUp asks the server for whatever keeps the replay from its pending authenticators.
func (a *audit) catchUp(now time.Duration) {
	c, first := &a.catching, a.inbox.first()
	if a.present() && a.w.Reachable(a.third().server) {
		c.thirdSeenAt, c.seenAt[a.third().server] = now, now
		a.certifier.thirdMetAt = a.w.presence.now
	}
	if !a.w.Reachable(a.server) {
		c.unreachableAt = now
	}
	patience := a.w.charter().Limits().Patience
	if c.request == asked && now-c.askedAt > patience/2 {
		a.endRequest()
	}
	if c.queued = a.needsTurn(now) && !a.w.queueForTurn(a.shard, now); c.queued {
		a.replay.feed.clear()
		c.challengedAt = now
		return
	}
	if first == nil {
		c.stalledAt, c.answeredAt, c.feedAskWait = 0, 0, 0
		return
	}
	waited := now - max(first.at, c.progressAt)
	canFollow := !a.needsSegment()
	switch {
	case a.ready && canFollow && !c.stuck(now):
	case a.awaitsMark(now):
		c.asking(now)
	case canFollow && !c.feedFails(now, patience):
		a.askForFeed(now, waited)
	case !c.request.underWay() && now >= c.segmentAt && !a.canWait(now, waited):
		a.askForSegment(now)
	}
}

// awaitsMark reports whether the server has been out of touch, and is about to show how far its stream has come.
// What waits until then is old, and would make a skip look like a few entries to fetch.
func (a *audit) awaitsMark(now time.Duration) bool {
	c := &a.catching
	return a.present() && now-c.unreachableAt < markWithin && (c.signedAt == 0 || now-c.signedAt > awayAfter)
}

// needsSegment reports whether the feed cannot take the replay to what waits, or only at more cost than a skip.
func (a *audit) needsSegment() bool {
	if a.inbox.first() == nil {
		return false
	}
	p, last := &a.replay, a.inbox.last()
	if p.state != following || !a.level() || a.inbox.needed() >= p.head.Position+frame.FarBehind {
		return true
	}
	wasAway := last.at-a.verified.tip().currentAt > awayAfter && !(a.ready && p.feed.reaches(p.head.Position+1))
	return wasAway && last.Position >= p.head.Position+frame.FarAway && !a.onlyPeer(a.w.World.Now())
}

// noteCurrent is told when a signature came that the verified log has now reached. Others may bring old ones
// at any time, so a witness that has been away is not back until it is near the newest.
func (a *audit) noteCurrent(at time.Duration) {
	tip := a.verified.tip()
	farFromNewest := a.inbox.first() != nil && a.inbox.last().Position >= tip.last.Position+frame.FarAway
	if !farFromNewest || at-tip.currentAt <= awayAfter {
		tip.currentAt = max(tip.currentAt, at)
	}
}

// askForFeed asks for the part of the feed that the replay is stuck at, unless that may yet come by itself.
func (a *audit) askForFeed(now, waited time.Duration) {
	c, p, urgent := &a.catching, &a.replay, a.shard.waits()
	wait := feedAskLater
	if urgent {
		wait = feedAskSoon
	}
	// The feed comes ahead of an authenticator, so no waiting mends a gap in it.
	gap := p.mayStep() && !p.feed.reaches(p.head.Position+1)
	thirdHelps := a.resident() && a.third() != nil && a.w.Reachable(a.third().server) && a.third().keepsUp(now)
	if gap {
		c.gapAt = now
	}
	// Two streams that are both fed again wait for each other. One that is up to date waits for no other.
	// Nor is it the server's fault if this witness has yet to replay what it has of the third's.
	together := thirdHelps && (a.third().ready || a.third().refeeding(now) && now-c.gapAt < 2*feedAskLater)
	switch {
	case now < c.feedAskAt:
		return
	case gap || urgent && !thirdHelps:
	case waited < wait || together && waited < feedAskLater:
		return
	}
	if c.asking(now); now-a.heardAt > awayAfter {
		return // by the time that the server heard this, a skip would be better
	}
	c.feedAskWait = min(max(wait, feedAskEvery, 2*c.feedAskWait), maxFeedAskWait)
	c.feedAskAt, c.refedAt = now+c.feedAskWait, now
	forgotten := thirdHelps && now-a.verified.tip().currentAt > outputLife && !a.third().refeeding(now) // are the messages that it would point to
	c.inlined = !thirdHelps || !gap && p.mayStep() || forgotten
	from := p.head.Position + 1
	if p.closed != nil { // it lacks the signature on that checkpoint, which comes with the feed of the segment before
		from = p.checkpoint.Position - 1
	}
	a.w.send(a.server, &frame.FeedAsk{Stream: a.target.stream, From: from, Inline: c.inlined})
}

// keepsUp reports whether the replay is following its feed, or may soon be.
func (a *audit) keepsUp(now time.Duration) bool {
	if a.catching.request.underWay() {
		return a.replay.state != rootless && now-a.catching.askedAt < feedAskLater
	}
	return a.replay.state == following && a.level()
}

// refeeding reports whether the audit is catching up, and so about to have more for the other's feed to point to.
func (a *audit) refeeding(now time.Duration) bool {
	return a.catching.request.underWay() || a.inbox.first() != nil && now-a.catching.refedAt < feedAskLater
}

// canWait reports whether to put off another segment for a replay that lacks only its root. That
// may soon come, and the shard is not waiting if no message is, or if this replica is fetching a snapshot.
func (a *audit) canWait(now, waited time.Duration) bool {
	lacksOnlyRoot := a.replay.state == rootless && a.resident() && a.level()
	if !lacksOnlyRoot || a.awaitedByGrant() != 0 {
		return false
	}
	// A replica that has not joined would refuse any other message. The third's grant waits for this stream too.
	v := a.own().View()
	awaited := a.inbox.joins > 0 || !v.Waiting && a.inbox.movesOn(v.Last) || a.present() && a.third().grant != nil
	unhurried, every := !awaited || v.Offer != nil, idleSegmentEvery
	if v.Offer != nil && now >= a.shard.urgentUntil {
		every = snapshotSegmentEvery
	}
	return unhurried && (waited < feedAskLater || now-max(a.catching.askedAt, a.catching.restartedAt) < every)
}

// awaitedByGrant returns the position in this stream that the other peer's join grant waits for, or 0.
// If the replay skipped it, that grant would never count.
func (a *audit) awaitedByGrant() uint64 {
	if !a.present() || a.third().grant == nil {
		return 0
	}
	if signed := a.third().grant.third; signed != nil && a.onItsWayTo(signed.Stream, signed.Position) {
		return signed.Position
	}
	return 0
}

func (a *audit) askForSegment(now time.Duration) {
	c := &a.catching
	if a.present() && !a.w.Reachable(a.server) && now-a.heardAt > feedAskLater {
		c.asking(now) // it would only take up its firm's quota
		return
	}
	// Those that no message waits for leave room for those that one does.
	if room := maxQuotaSegments - a.quota.segments; room <= 0 || room == 1 && a.inbox.messages == 0 {
		c.challengedAt = now // it is not the server that keeps it waiting
		return
	}
	c.asking(now)
	c.askedAt = now
	a.setRequest(asked)
	ask := &frame.SegmentAsk{Stream: a.target.stream, Need: a.inbox.needed(), AnyCertificate: a.takesAnyCertificate(a.verified.tip() == nil), Skip: a.farBehind(now)}
	if position := a.awaitedByGrant(); position != 0 {
		ask.Need, ask.Skip = min(ask.Need, position), false
	}
	if tip := a.verified.tip(); tip != nil {
		ask.HaveStream, ask.Have = tip.last.stream.ID(), tip.last.Position
		if !a.level() {
			a.remind(&tip.last, now)
		} else if a.fillsUp() {
			// Each skip is a run, and the other witness can cause any number. The rest of the verified log is for restarts.
			ask.Need, ask.Skip = tip.last.Position, false
		}
		restarted := a.replay.state == absent || a.replay.state == following && !a.level() // this server, or that one
		if a.resident() && restarted && !c.lacksRoot {
			ask.Reach = a.own().View().RootIndex + rootsAhead*replica.RootEvery
		}
	}
	a.w.send(a.server, ask)
}

// setRequest makes every change to the state of the request, and so keeps the firm's quota in step.
func (a *audit) setRequest(next requestState) {
	if a.catching.request.underWay() {
		a.quota.segments--
	}
	if a.catching.request = next; next.underWay() {
		a.quota.segments++
	}
}

// endRequest frees the request's part of the quota.
func (a *audit) endRequest() {
	if a.catching.request.unanswered() {
		a.setRequest(overdue)
	} else {
		a.setRequest(idle)
	}
}

// Segment takes in a server's answer to a request for one.
func (w *Witness) Segment(from charter.ID, f *frame.Segment) {
	stream := f.Segment.End.Stream
	a := w.find(stream.Server, stream.Shard)
	awaited := a != nil && from == stream.Server && a.catching.request.unanswered()
	if !awaited || f.Segment.Full == nil {
		return
	}
	a.setRequest(checking) // even if it is late, since to ask again would cost both sides as much again
	if tip := a.verified.tip(); tip != nil && f.After == f.Segment.End.Position && tip.last.Position == f.After {
		f.Segment.End = tip.last.authenticator()
	}
	w.inBackground(a.payer(), func(view storage.Reader) func() {
		replay, err := replaySegment(w.Checker, f, view)
		return func() {
			a.endRequest()
			if !a.over() {
				a.checked(f, replay, err)
			}
			w.catchUpNext(a, w.World.Now())
		}
	})
}

// replaySegment replays a segment on its own trie nodes, or else on this server's records. What it
// adds to those stays in memory.
func replaySegment(checker *chain.Checker, f *frame.Segment, view storage.Reader) (*evidence.Replay, error) {
	if f.After == 0 {
		return f.Segment.Replay(checker)
	}
	state := &trie.Journal{State: storage.Recorder(view, f.Segment.End.Stream.Shard)}
	replay, err := f.Segment.ReplayAfter(checker, state, f.After)
	if err == nil {
		replay.Advances = state.Advances
	}
	return replay, err
}

// checked acts on the replay of a segment.
func (a *audit) checked(f *frame.Segment, replay *evidence.Replay, err error) {
	c, clean := &a.catching, err == nil && replay.Guilt == nil
	if clean {
		a.compareSenders(replay)
	}
	partial, asked := f.After != 0, !c.lacksRoot
	resumes := partial && clean && a.passesTip(replay, f.After)
	switch c.lacksRoot = false; {
	case resumes && a.adopt(replay, nil, nil):
	case partial && asked:
		c.lacksRoot = true
	case partial:
		c.lacksRoot, c.segmentAt = true, a.w.World.Now()+idleSegmentEvery
	case err == nil && !clean:
		a.w.Disputes.Accuse(f.Segment)
		c.segmentAt = a.w.World.Now() + idleSegmentEvery
	case !clean || !a.adopt(replay, f.Certificate, f.Openings):
		c.segmentAt = a.w.World.Now() + idleSegmentEvery/4
		a.w.Disputes.Inquire(transport.Peer{Member: a.server}) // it may rest on amendments or moves that this server lacks
	}
}

// passesTip reports whether a segment has the last verified entry, at or beyond a position. If its
// hash there agrees, which adopt checks, then all before that position is verified too.
func (a *audit) passesTip(p *evidence.Replay, position uint64) bool {
	tip := a.verified.tip()
	return tip != nil && tip.last.Position >= position && stretchesOf(p)[0].covers(tip.last.stream, tip.last.Position)
}

// catchUpNext gives the place that an audit has freed to the others of its firm, each in turn. Those go
// first whose third replica is away, since their shards cannot serve meanwhile.
func (w *Witness) catchUpNext(after *audit, now time.Duration) {
	next := slices.Index(w.audits, after) + 1
	for _, thirdAway := range [...]bool{true, false} {
		for i := 0; i < len(w.audits) && after.quota.segments < maxQuotaSegments; i++ {
			if a := w.audits[(next+i)%len(w.audits)]; a.quota == after.quota && !a.over() && a.thirdAway() == thirdAway {
				a.catchUp(now)
			}
		}
	}
}

func (a *audit) thirdAway() bool { return a.present() && !a.w.Reachable(a.third().server) }
