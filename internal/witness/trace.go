package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Attack: a rogue signs a lie in a stream that nobody follows. Challenged for it, it shows a correct run from a checkpoint that it has invented.
//
// Defence: such a segment answers for no stray until the log before it has been traced back, a segment at a time, to
// what is verified or to a blank opening. An honest server can show all of that, unless it is released or lost.
//
// The rogue chooses the length of the run, and how slowly it answers. So it is suspected while the tracing is overdue.
// No segment is traced twice, or whoever holds an honest server's signatures on such a run could keep it overdue for ever.

// A trace is the walk back from one stray.
type trace struct {
	from   *stray
	shown  *stretch    // the earliest so far, or nil
	agreed []*stray    // with the segments so far
	passed []wire.Hash // the hashes at which those begin, and the newest ends
	nextAt time.Duration
}

// A tracing is a time in which some stray has always needed a trace.
type tracing struct {
	since   time.Duration // or 0
	overdue bool
	// traced has the hashes at which the segments of finished traces begin or end, the latest last. Each covers all of the log before it.
	traced []wire.Hash
}

// maxTraced bounds the segments that an audit remembers having traced.
const maxTraced = 1 << 10

// timeTracing has the server suspected while its tracing is overdue.
func (a *audit) timeTracing(now time.Duration) {
	t := &a.tracing
	if a.lastUntraced() == nil {
		t.since = 0
	} else if t.since == 0 {
		t.since = now
	}
	if overdue := t.since != 0 && now-t.since >= traceWithin; overdue != t.overdue {
		t.overdue = overdue
		a.w.Disputes.Untraced(a.server, a.shard.id, overdue)
	}
}

// outOfSight reports whether a position may be on the line though the verified log does not show it.
func (a *audit) outOfSight(stream chain.Stream, position uint64) bool {
	for i, r := range a.verified.runs {
		if (r.origin == skipped || r.origin == unseen) && a.verified.gapHolds(i, stream, position) {
			return true
		}
	}
	return a.verified.tip() == nil || a.certifier.released.releases(stream, position)
}

// needsTrace reports whether a stray has been shown only from a checkpoint that nobody vouches for, and no replay is on its way there.
func (a *audit) needsTrace(s *stray) bool {
	return s.untraced && !a.outOfSight(s.stream, s.Position) && !a.onItsWayTo(s.stream, s.Position) && a.displacedBefore(s.stream, s.Position) == nil
}

// needsNoTrace reports whether a stretch of a clean segment goes on from a blank opening, the verified log or a finished trace, or nothing could show that.
func (a *audit) needsNoTrace(p *evidence.Replay, s *stretch) bool {
	overlaps := func(r *run) bool { return s.covers(r.last.stream, max(r.first, s.first)) && s.first <= r.last.Position }
	fromBlank := p.Blank && s.covers(p.Segment.End.Stream, p.Opened)
	traced := len(s.links) > 0 && slices.Contains(a.tracing.traced, s.links[0].Hash)
	return fromBlank || traced || slices.ContainsFunc(a.verified.runs, overlaps) || a.outOfSight(s.end.Stream, s.first)
}

// noteShown marks the strays that a clean segment has.
func (a *audit) noteShown(p *evidence.Replay) {
	tied, hadStrays := false, false
	for _, shown := range stretchesOf(p) {
		tied = tied || a.needsNoTrace(p, &shown)
		for _, s := range a.compareStrays([]stretch{shown}) {
			hadStrays = true
			if s.untraced = !tied && (s.untraced || !s.answered); !a.needsTrace(s) {
				a.strays.markAnswered(s)
			}
		}
	}
	if tied && hadStrays {
		a.tracing.remember(closingOf(p))
	}
}

// closingOf returns the hash at the checkpoint that closes a clean segment, if any does. The next segment begins there, so a
// trace need not come back to this one. Otherwise signatures that are brought oldest first would have each segment shown twice.
func closingOf(p *evidence.Replay) []wire.Hash {
	stretches := stretchesOf(p) // nothing ties what is before a blank opening to what follows
	for i := len(p.Links) - 1; i > len(p.Links)-len(stretches[len(stretches)-1].links); i-- {
		if replica.KindOf(p.Segment.Entries[i]) == replica.KindCheckpoint {
			return []wire.Hash{p.Links[i].Hash}
		}
	}
	return nil
}

func (t *tracing) remember(hashes []wire.Hash) {
	all := append(t.traced, hashes...)
	t.traced = all[max(0, len(all)-maxTraced):]
}

// challengeUntraced asks for the next segment of a trace, and begins one if there is need.
func (a *audit) challengeUntraced(now time.Duration) bool {
	t := &a.trace
	if now < t.nextAt {
		return false
	}
	t.nextAt = now + straysEvery
	if t.from == nil || a.strays.at(t.from.stream, t.from.Position) != t.from || !a.needsTrace(t.from) {
		*t = trace{from: a.lastUntraced(), nextAt: t.nextAt}
	}
	if t.shown != nil {
		a.challenge(*t.shown.end, t.shown.first-1, a.stepBack)
		return true
	}
	if t.from == nil {
		return false
	}
	target := a.w.authenticatorOf(t.from)
	if target != nil {
		a.challenge(*target, target.Position-1, a.stepBack)
	}
	return target != nil
}

// lastUntraced returns the furthest stray that needs a trace, which then passes through the earlier ones of its run; or nil.
func (a *audit) lastUntraced() *stray {
	for _, s := range slices.Backward(a.strays.all) {
		if a.needsTrace(s) {
			return s
		}
	}
	return nil
}

// stepBack takes in the answer to a trace's challenge. Releases end the trace, and so does an admission of loss.
func (a *audit) stepBack(answer *evidence.Answer, p *evidence.Replay) {
	t := &a.trace
	if p != nil {
		stretches := stretchesOf(p)
		first, last := &stretches[0], &stretches[len(stretches)-1]
		if a.exposeFork(stretches) || t.shown != nil && a.exposeMismatch(last, t.shown) {
			return
		}
		if tied := a.needsNoTrace(p, first) || a.needsNoTrace(p, last); !tied && answer.Loss == nil {
			t.agreed = append(t.agreed, a.compareStrays(stretches)...)
			if t.shown == nil {
				t.passed = closingOf(p)
			}
			if len(t.passed) < maxTraced {
				t.passed = append(t.passed, p.Links[0].Hash)
			}
			t.shown = &stretch{first: first.first, links: first.links, end: new(*first.end)} // it keeps no entry alive
			return
		}
	}
	for _, s := range append(t.agreed, t.from) {
		if a.strays.at(s.stream, s.Position) == s {
			a.strays.markSettled(s)
		}
	}
	a.tracing.remember(t.passed)
	*t = trace{nextAt: t.nextAt}
}

// exposeMismatch exposes the server if two stretches of one stream differ at the earlier of their ends, and reports whether they do.
func (a *audit) exposeMismatch(s, t *stretch) bool {
	shared := min(s.end.Position, t.end.Position)
	if shared < max(s.first, t.first) || s.links[shared-s.first].Hash == t.links[shared-t.first].Hash {
		return false
	}
	a.proveFork(&evidence.Fork{A: *s.from(shared), B: *t.from(shared)})
	return true
}
