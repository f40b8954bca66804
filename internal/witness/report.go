package witness

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A receipt is confirmed when it is on the verified stream, and this server's replica has itself
// committed a point that the stream had committed at or after the reply. Being on the stream is not
// enough: if its server has forked, that branch may be the one that is given up. Nor does a later commit
// count for a reply if the stream has installed a snapshot in between, as that may be of the other branch.
// After a peer has restarted, a confirmation may also wait for that one (agreement.go).

// A commit says that a run had committed a point of the Raft log by a position.
type commit struct {
	run       *run
	position  uint64
	point     replica.Point
	term      uint64         // that the stream was in
	roster    uint64         // that it went by
	outside   bool           // it took no part under that roster, so its log is from before
	installed uint64         // the position of its last snapshot
	third     chain.StreamID // that it heard of the third seat's
}

// commits are those of an audit that this server's replica has yet to reach.
type commits struct {
	waiting []commit // oldest first
	// ledTerm is the last term in which the audited server led this replica, and led the last point of it that
	// this replica has committed. If the server went down, its last replies may be replayed only when this
	// replica's log no longer shows that far back. They are then compared with this point.
	ledTerm uint64
	led     replica.Point

	agreement agreement
}

const maxCommits = 16

// addCommit adds to a list of at most maxCommits. It makes room by dropping the newest commit that a later one of the same run
// stands for. A run's last must stay: if its server then loses its disk, no later commit says anything of that run.
func addCommit(list []commit, next commit) []commit {
	drop := len(list) - 1
	repeats := drop >= 0 && list[drop].run == next.run && list[drop].point == next.point
	if list = append(list, next); !repeats && len(list) <= maxCommits {
		return list
	}
	for drop > 0 && list[drop].run != list[drop+1].run {
		drop--
	}
	return slices.Delete(list, drop, drop+1)
}

// capAt makes the commits of a run say nothing beyond its last verified entry. That goes for whom it heard there too:
// a false feed could otherwise date a reply after a stream that began later (agreement.go).
func (c *commits) capAt(r *run) {
	g := &c.agreement
	for _, list := range [...][]commit{c.waiting, g.held} {
		for i := range list {
			if list[i].run == r && list[i].position > r.last.Position {
				list[i].position, list[i].third = r.last.Position, chain.StreamID{}
			}
		}
	}
	if g.fresh == r && g.freshAt > r.last.Position {
		g.fresh = nil
	}
}

// noteCommit notes how far the replay has committed. It may be beyond the verified log, but any correct
// run from there only adds to what was committed.
func (a *audit) noteCommit() {
	if p := &a.replay; p.replica != nil && a.resident() {
		a.noteCommitOf(a.verified.tip(), p.head.Position, p.replica)
	}
}

// noteCommitOf notes what a run had committed by a position, at which its replica was as given.
func (a *audit) noteCommitOf(r *run, position uint64, theirs *replica.Replica) {
	c := commit{r, position, theirs.Committed(), theirs.Term(), theirs.Edition().Roster.Number, theirs.Outside(), theirs.Installed(), chain.StreamID{}}
	if a.resident() {
		c.third = theirs.Hears(a.third().seat)
	}
	if led := a.commits.led; led.Index >= c.point.Index && theirs.Holds(led) {
		a.committed(&c)
	} else {
		a.commits.waiting = addCommit(a.commits.waiting, c)
	}
	a.noteOwnProgress()
}

// confirm counts all of a run up to a commit as committed here.
func (a *audit) confirm(c *commit) {
	doubts := a.verified.commitThrough(c.run, c.position, c.installed)
	a.verified.changed = a.verified.changed || doubts || c.run != a.verified.tip() || !a.present() // a stream that goes on shows it again
	if doubts {
		a.save() // before the journal has the commit without them
	}
}

// noteLeadership keeps commits.led up to date. It is stored once the term is over.
func (a *audit) noteLeadership(own *replica.Replica) {
	c := &a.commits
	if a.present() && own.Leader() == a.seat && c.ledTerm != own.Term() {
		c.ledTerm, a.verified.changed = own.Term(), true
	}
	if led, ok := own.LastCommittedOf(c.ledTerm); ok && led != c.led {
		c.led, a.verified.changed = led, a.verified.changed || own.Term() > c.ledTerm
	}
}

// noteOwnProgress is called after each step of this server's replica, while its log still shows what it committed.
func (a *audit) noteOwnProgress() {
	a.findRoot()
	a.passHeld()
	if a.commits.ledTerm != 0 || a.own().Leader() == a.seat {
		a.noteLeadership(a.own())
	}
	if len(a.commits.waiting) == 0 {
		return
	}
	own, kept := a.own(), a.commits.waiting[:0]
	committed := own.Committed().Index
	for _, c := range a.commits.waiting {
		switch {
		case c.point.Index > committed:
			if !a.undone(&c) {
				kept = append(kept, c)
			}
		case own.HasCommitted(c.point):
			a.committed(&c)
		}
	}
	a.commits.waiting = kept
}

// undone reports whether a commit that is beyond this replica's will never be reached, which takes a waiver or a fork.
// A later term's log has all that was committed before. And the log of a later roster has all that a leaver had helped to commit.
func (a *audit) undone(c *commit) bool {
	own := a.own()
	roster := own.Edition().Roster.Number
	unseatedSince := func(m charter.Move) bool {
		return c.roster <= m.From.Number && m.From.Number < roster && m.From.Seats[m.Seat] == a.server
	}
	hasLeft := c.outside && c.roster <= roster || c.roster < roster && slices.ContainsFunc(a.w.charter().Moves(a.shard.id), unseatedSince)
	return (own.Term() > c.term || hasLeft) && own.View().CaughtUp
}

// A place says where a position of a stream is, as far as an audit knows.
type place byte

const (
	covered  place = iota // in a run
	coming                // not verified yet, but it may be
	released              // before all that is kept
	offLine               // beyond the end of its stream, or in a stream that the line does not pass through
)

// seek places a position, and has it replayed if it lies before a run. For one that will never be covered
// it returns the positions that share its fate.
func (a *audit) seek(stream chain.Stream, position uint64) (place, frame.Span) {
	lost := frame.Span{From: position, Through: chain.MaxPosition}
	if a.verified.covering(stream, position) != nil {
		return covered, lost
	}
	if a.admittedLost(stream, position) {
		if a.lacksOnlySignature(stream, position) {
			return coming, lost
		}
		return offLine, lost
	}
	if a.displacedBefore(stream, position) != nil {
		return coming, lost
	}
	for i, r := range a.verified.runs {
		switch {
		case !r.follows(stream, position):
			continue
		case r.origin == unseen && position >= r.first:
			// Positions rise along a line, so replaying what precedes the run would never reach this one.
			return offLine, lost
		case r.origin == skipped || r.origin == unseen:
			r.want(position)
			return coming, lost
		case stream == r.last.stream:
			return released, frame.Span{From: position, Through: r.first - 1}
		case i == 0 && r.first > 1:
			return released, lost
		case i > 0 && a.verified.runs[i-1].awaitsSignature(stream, position):
			return coming, lost
		}
		return offLine, lost
	}
	// A server that has left opens no more streams, and of two with one number only one is ever followed.
	// If it left before this server came, it has yet to show any, and nothing else that it sends lengthens the wait.
	known := (stream == a.target.stream || stream.Number < a.target.stream.Number) && a.target.stream != a.ended
	unheard := a.target.stream == chain.Stream{} && a.w.World.Now()-a.beganAt <= replayFor
	if awaited := a.present() || (known || unheard) && a.mayReturn(a.w.World.Now()); awaited && a.resident() && stream != a.ended {
		return coming, lost
	}
	return offLine, lost
}

func (r *run) want(position uint64) { r.wanted = min(cmp.Or(r.wanted, position), max(position, 1)) }

func (r *run) awaitsSignature(stream chain.Stream, position uint64) bool {
	return r.last.stream == stream && position > r.last.Position && position <= r.last.Position+uint64(len(r.unsigned))
}

// lacksOnlySignature reports whether a position that is lost had been replayed, so that a client can still have it verified.
// If a signature that has been brought for it, or for a later one, disagrees with the replay, then waiting would not help.
func (a *audit) lacksOnlySignature(stream chain.Stream, position uint64) bool {
	return slices.ContainsFunc(a.verified.runs, func(r *run) bool {
		refutes := func(s *stray) bool { return r.unsigned[s.Position-r.last.Position-1].Hash != s.Hash }
		return r.awaitsSignature(stream, position) && !slices.ContainsFunc(a.strays.within(stream, position, r.last.Position+uint64(len(r.unsigned))), refutes)
	})
}

// reportBudget bounds the hashes that one report has this server work out from its disk.
const reportBudget = 1 << 18

// Report compares what a member has seen of some streams with what this witness has verified.
func (w *Witness) Report(from charter.ID, report *frame.Report) *frame.Verdicts {
	n, budget, payer := len(report.Streams), reportBudget, w.allowanceOf(from)
	// A report must leave enough for the receipts that its verdicts may call for.
	mayRead := payer.has(3*reportBudget, w.World.Now())
	f := &frame.Verdicts{Salt: report.Salt, Verdicts: make([]frame.Verdict, n), Version: uint64(w.charter().Version())}
	spans, searched, lookups := make([]frame.Span, n), 0, reportBudget
	defer clear(w.versionsRead)
	defer clear(w.walks)
	for k := range n {
		i := (k + int(report.Salt%uint64(n))) % n // so that the budget does not always go to the same sightings
		s := &report.Streams[i]
		switch a := w.find(s.Stream.Server, s.Stream.Shard); {
		case w.Disputes.State(s.Stream.Server) == dispute.Exposed:
			f.Verdicts[i] = frame.Exposed
		case len(s.Reply) > 0 && !frame.MayAudit(w.charter(), from, s.Stream.Shard):
			f.Verdicts[i] = frame.Gone // nobody has signed the reply, so a verdict would tell whether a guess at a record is right
		case len(s.Reply) > 0:
			f.Verdicts[i] = w.recheckFor(from, s, &lookups)
		case a != nil && !w.isServer(from) && a.refilling():
			f.Verdicts[i], spans[i] = frame.Later, frame.Span{Through: chain.MaxPosition}
			a.awaitPostponed()
		case a != nil && a.contradicts(report.Salt, s):
			f.Verdicts[i] = frame.Differs
		case a != nil && searched >= reportBudget && a.searchCost(s) > 0:
			f.Verdicts[i] = frame.Ahead
		case a != nil:
			searched += a.searchCost(s)
			var settled bool
			if f.Verdicts[i], settled = a.judgeInherited(from, report.Salt, s); !settled {
				f.Verdicts[i], spans[i] = a.judge(from, report.Salt, s, &budget, mayRead)
				if waits := f.Verdicts[i] == frame.Ahead || f.Verdicts[i] == frame.Later; waits && !w.isServer(from) && a.leftForGood() {
					f.Verdicts[i], spans[i] = a.giveUpUnverified(s)
				}
				f.Verdicts[i] = a.giveVerdict(from, s, f.Verdicts[i], spans[i])
			}
		default:
			w.residentAudit(s.Stream) // if its server left the shard before this one came, the wait for it begins
			f.Verdicts[i] = frame.Ahead
		}
	}
	if mayRead {
		payer.spend(reportBudget-budget, w.World.Now())
	}
	for i, verdict := range f.Verdicts {
		id := report.Streams[i].Stream.Shard
		switch roster := w.charter().Roster(id).Number; {
		case verdict.HasSpan():
			spans[i].Roster = max(spans[i].Roster, roster)
			f.Spans = append(f.Spans, spans[i])
		case verdict == frame.Confirmed && roster != 0 && !w.isServer(from):
			f.Rosters = append(append(f.Rosters, make([]charter.Lineage, i-len(f.Rosters))...), w.confirmsUnder(&report.Streams[i]))
		}
	}
	return f
}

// leftForGood reports whether the server has left the shard, and shows no more of its log.
//
// Attack: it hides the end of its log, and keeps sending something else, so that it is never silent. Defence: nothing that a
// suspected server sends lengthens the wait. An honest one is suspected too while it is cut off, so it still has replayFor to return.
func (a *audit) leftForGood() bool {
	if !a.resident() || a.present() {
		return false
	}
	now := a.w.World.Now()
	silent := now-a.heardAt > replayFor && (a.over() || !a.w.Reachable(a.server))
	stalls := now-a.leftAt > replayFor && a.w.Disputes.State(a.server) == dispute.Suspected
	return silent || stalls
}

// giveUpUnverified tells a client not to wait for the positions from the first that is not verified, so that it brings the replies
// themselves. Their server's disk may be lost. Its signatures stay here, in case it returns.
func (a *audit) giveUpUnverified(s *frame.Sighting) (frame.Verdict, frame.Span) {
	var r *run
	for _, position := range s.Positions {
		if r == nil || !r.covers(s.Stream, position) {
			if r = a.verified.covering(s.Stream, position); r == nil {
				return frame.Gone, frame.Span{From: position, Through: chain.MaxPosition}
			}
		}
	}
	return frame.Ahead, frame.Span{}
}

// searchCost is about how many runs are looked at to judge a sighting. The audited server chooses their number, so one
// report may have only reportBudget looked at. The first few are free, so that no such server keeps others from their turn.
func (a *audit) searchCost(s *frame.Sighting) int {
	const freeRuns = 8
	return max(0, len(a.verified.runs)+len(a.inherited.runs)+len(a.overflow.runs)-freeRuns) * bits.Len(uint(len(s.Positions))|1)
}

// giveVerdict fits a verdict to the member that is to get it, and does what giving it calls for.
func (a *audit) giveVerdict(to charter.ID, s *frame.Sighting, verdict frame.Verdict, span frame.Span) frame.Verdict {
	toClient, doubted := !a.w.isServer(to), verdict == frame.Found && span.Roster == frame.AnyRoster
	switch {
	case verdict == frame.Later:
		a.awaitPostponed()
	case doubted && a.resident() && toClient:
		return frame.Gone // so that the client brings the reply itself
	case verdict == frame.Ahead:
		a.showFormer(to, s.Stream)
	case verdict != frame.Differs && a.withholds(to, s), verdict == frame.Gone && (a.mayYetVerify(to, s) || a.inheritsFor(to)):
		return frame.Ahead
	case toClient && verdict == frame.Gone && a.lacksSignatureIn(s, span):
		return frame.Ahead // so that the client brings one, and again if its firm's share is full
	case toClient && !a.resident():
		// The client has not heard that this witness's seat has moved. What never reached this
		// one is not gone: the client will ask for the charter, and turn to the successor.
		if verdict == frame.Gone || verdict == frame.Found {
			return frame.Ahead
		}
	case verdict != frame.Gone && !toClient && a.verified.tip() != nil:
		a.w.journal.note(a) // the other witness may drop its verified log on this word, so no restart may take it back
	}
	return verdict
}

// lacksSignatureIn reports whether a span is off a peer's line, and nothing here would make that peer answer for it.
// A client forgets what it is told is gone. For a position that it reports alone, only the signature at that position will do.
func (a *audit) lacksSignatureIn(s *frame.Sighting, span frame.Span) bool {
	stream := s.Stream
	if s.Alone {
		span.Through = span.From
	}
	if !a.present() || a.over() || a.admittedLost(stream, span.From) {
		return false
	}
	place, _ := a.seek(stream, span.From)
	return place == offLine && len(a.strays.within(stream, span.From, span.Through)) == 0
}

// refilling reports whether this server is fetching a shard's records from nothing. It can confirm no receipt
// until it has them, and clients would report ever more of them again and again, which slows the refill.
// The other witness compares them meanwhile, and the two witnesses still compare with each other.
func (a *audit) refilling() bool {
	if !a.present() {
		return false
	}
	index, _ := a.shard.state.Latest()
	return index == 0 && a.own().View().Offer != nil
}

// contradicts reports whether a sighting of one position differs from a signature that waits to be compared here.
func (a *audit) contradicts(salt uint64, s *frame.Sighting) bool {
	if len(s.Positions) != 1 {
		return false
	}
	hash, waits := a.waitingAt(s.Stream, s.Positions[0])
	return waits && frame.DigestOf(salt, []wire.Hash{hash}) != s.Digest
}

// judge compares one sighting with the verified log, and a client's with the overflow too.
func (a *audit) judge(from charter.ID, salt uint64, s *frame.Sighting, budget *int, mayRead bool) (frame.Verdict, frame.Span) {
	hashes, verdict, gone := make([]wire.Hash, len(s.Positions)), frame.Confirmed, frame.Span{}
	var r *run
	for i, position := range s.Positions {
		if r == nil || !r.covers(s.Stream, position) {
			r = a.verified.covering(s.Stream, position)
			*budget -= len(a.verified.runs)
			if r == nil && !a.w.isServer(from) {
				r = a.overflow.covering(s.Stream, position)
				*budget -= len(a.overflow.runs)
			}
		}
		if r == nil {
			if place, span := a.seek(s.Stream, position); place != coming {
				return frame.Gone, span
			}
			if span, lost := a.lostEnd(s.Stream, s.Positions[i:]); lost {
				return frame.Gone, span
			}
			if span := a.postponed(s.Stream); span.Holds(position) {
				return frame.Later, span
			}
			return frame.Ahead, gone
		}
		var cost int
		var ok bool
		if *budget > 0 && (mayRead || a.verified.atHand(r, position)) {
			hashes[i], cost, ok = a.verified.hashAt(r, position)
		}
		if *budget -= cost; !ok {
			return frame.Ahead, gone
		}
		if position <= r.committed && r.doubted.Holds(position) && verdict == frame.Confirmed {
			verdict, gone = frame.Found, frame.Span{From: position, Through: r.doubted.Through, Roster: frame.AnyRoster}
		} else if position > r.committed && verdict == frame.Confirmed {
			if verdict = frame.Found; !a.mayCommit(r) {
				// It is on the stream, so the client may bring the reply to be looked up, like one that is doubted.
				through := min(r.last.Position, s.Positions[len(s.Positions)-1])
				verdict, gone = frame.Gone, frame.Span{From: position, Through: through, Roster: frame.AnyRoster}
			}
		}
	}
	if frame.DigestOf(salt, hashes) != s.Digest {
		return frame.Differs, gone
	}
	return verdict, gone
}

// lostEnd returns the span of the last of some positions, if those are off the line. A client shows
// only a sighting's last receipt, so that must be one which can still be verified.
func (a *audit) lostEnd(stream chain.Stream, positions []uint64) (span frame.Span, lost bool) {
	first := sort.Search(len(positions), func(i int) bool {
		place, _ := a.seek(stream, positions[i])
		return place == offLine
	})
	return frame.Span{From: positions[min(first, len(positions)-1)], Through: chain.MaxPosition}, first < len(positions)
}

// mayCommit reports whether more of a run may yet be found to be committed here.
func (a *audit) mayCommit(r *run) bool {
	for _, next := range a.verified.runs[slices.Index(a.verified.runs, r):] {
		if next != r && (next.origin == beginning || next.origin == unseen) {
			return !a.resident() // a former witness says only what it has found
		}
		ofNext := func(c commit) bool { return c.run == next }
		if slices.ContainsFunc(a.commits.waiting, ofNext) || slices.ContainsFunc(a.commits.agreement.held, ofNext) {
			return true
		}
	}
	return a.present() || !a.resident()
}
