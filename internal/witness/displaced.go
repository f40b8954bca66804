package witness

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A witness that hears a newer stream follows the old one no more, though its last replies may be true, and a rogue's old process may
// go on giving true ones. So receipts beyond its end are not given up until its server has been challenged for the rest.
//
// Two firms could use that to have a stale read confirmed: each keeps a displaced process running, and those two give
// the read by correct runs. So the rest counts only if each message of the third replica's in it is in that one's verified log,
// and not in a rest that was followed in the same way, or the two could vouch for each other a message at a time.
// A replica that has let the newer stream join sends the old one none.
//
// A witness that was down may have missed several streams of a line that has since been replaced. It follows that line through their openings.

// A pursuit is what is known of the log after a displaced run. It is not stored.
type pursuit struct {
	// unshown says that the server was challenged for the rest of the run's stream, and did not show it.
	// laterUnshown says the same of the streams after that one.
	unshown, laterUnshown bool
	// refusedAt is when it first showed some with messages that this witness has not verified, or 0.
	refusedAt time.Duration
	// handover is the end of an earlier stream than the one that is wanted. The way there leads through it.
	handover *chain.Authenticator
}

// displacedBefore returns the run that ends before a position of its line, if another stream has replaced
// that run's and its server may yet show the rest; or nil.
func (a *audit) displacedBefore(stream chain.Stream, position uint64) *run {
	runs := a.verified.runs
	for i := 0; i+1 < len(runs) && a.present(); i++ {
		r, next := runs[i], runs[i+1]
		replaced := next.last.stream != stream && next.origin != skipped
		missed := next.origin == beginning && r.last.stream.Number < stream.Number && stream.Number < next.last.stream.Number
		wanted := replaced && r.last.stream == stream || missed && !r.rest.laterUnshown && !a.admittedLost(stream, position)
		if wanted && !r.rest.unshown && r.last.Position < position {
			return r
		}
	}
	return nil
}

// challengeDisplaced asks for the next segment after a displaced run, on the way to a stray.
func (a *audit) challengeDisplaced(r *run, stray *chain.Authenticator) {
	target := r.nextOnTheWayTo(stray)
	a.challenge(*target, r.last.Position, func(answer *evidence.Answer, p *evidence.Replay) {
		later := target.Stream != r.last.stream
		switch {
		case p == nil && answer.Loss != nil && later && target == stray: // the streams before that one may still be had
		case p == nil || a.exposeFork(stretchesOf(p)) || opensBlankLate(p):
			r.rest.giveUp(later)
		case !a.continues(r, p):
			if end := p.Handover; later && end != nil && a.displacedBefore(end.Stream, end.Position) == r {
				r.rest.handover = new(*end) // it keeps no entry alive
			} else {
				r.rest.giveUp(later)
			}
		default:
			a.followVouched(r, p, later)
		}
	})
}

// followVouched follows as much of a segment as the third's verified log bears out. A busy process's last
// entries are always ahead of that, so the run then ends at an earlier signature, which a client has brought.
func (a *audit) followVouched(r *run, p *evidence.Replay, later bool) {
	stretches, through := stretchesFrom(r, p), a.thirdHasSentThrough(p, r.last.Position)
	if through == p.Segment.End.Position {
		a.followDisplaced(r, p, stretches)
		return
	}
	now, s := a.w.World.Now(), stretches[0]
	a.straysAt = now + strayWait
	for _, signed := range slices.Backward(a.strays.within(r.last.stream, r.last.Position+1, min(through, s.end.Position))) {
		if links := s.links[:signed.Position+1-s.first]; links[len(links)-1].Hash == signed.Hash {
			if end := a.w.authenticatorOf(signed); end != nil {
				a.followDisplaced(r, p, []stretch{{s.first, links, end}})
			}
			return
		}
	}
	// The third's replay may only be behind.
	if r.rest.refusedAt = cmp.Or(r.rest.refusedAt, now); now-r.rest.refusedAt > postponedStrayWait {
		r.rest.giveUp(later)
	}
}

// nextOnTheWayTo returns the signature to challenge for. The run may have reached its handover since that was
// noted, by a segment or by a signature that came late. A challenge for that would be invalid, and nobody could answer it.
func (r *run) nextOnTheWayTo(stray *chain.Authenticator) *chain.Authenticator {
	if end := r.rest.handover; end != nil && stray.Stream != r.last.stream && end.Position > r.last.Position {
		return end
	}
	return stray
}

func (p *pursuit) giveUp(onlyLater bool) { p.unshown, p.laterUnshown = p.unshown || !onlyLater, true }

// stretchesFrom returns a clean segment's stretches from the one that has the end of a run, or none.
func stretchesFrom(r *run, p *evidence.Replay) []stretch {
	stretches := stretchesOf(p)
	for len(stretches) > 0 && !stretches[0].covers(r.last.stream, r.last.Position) {
		stretches = stretches[1:]
	}
	return stretches
}

// continues reports whether a clean segment goes on from the end of a run that is still displaced.
// A server chooses how many streams it opens, so half of the verified log is left for its present line.
func (a *audit) continues(r *run, p *evidence.Replay) bool {
	stretches, end := stretchesFrom(r, p), &p.Segment.End
	fits := len(stretches) == 1 || len(stretches) == 2 && len(a.verified.runs) < maxRuns/2
	return fits && a.displacedBefore(end.Stream, end.Position) == r
}

// thirdHasSentThrough returns how far, after a position, a clean segment acts on no other server's message that this witness has not verified.
func (a *audit) thirdHasSentThrough(p *evidence.Replay, after uint64) uint64 {
	for i, entry := range p.Segment.Entries[after+1-p.Segment.First():] {
		if replica.KindOf(entry) != replica.KindReceive {
			continue
		}
		in, _ := replica.ParseInput(entry) // it has been replayed
		if !in.Verified || in.From == a.w.Signer.Member {
			continue
		}
		sent := &chain.Authenticator{Stream: chain.StreamOf(in.From, a.shard.id, in.Stream), Position: in.Position, Prev: in.Prev, Digest: wire.Sum(in.Message.Append(nil))}
		if sender := a.w.find(in.From, a.shard.id); sender == nil || !sender.passesThrough(sent) || sender.mayBeDisplaced(sent) {
			return after + uint64(i)
		}
	}
	return p.Segment.End.Position
}

// mayBeDisplaced reports whether a verified signature may be from a process that a newer one had displaced. It is not if
// the server's present line leads through it, or if this witness had verified it before it followed any other stream.
func (a *audit) mayBeDisplaced(signed *chain.Authenticator) bool {
	r := a.verified.covering(signed.Stream, signed.Position)
	later := a.verified.runs[slices.Index(a.verified.runs, r)+1:]
	breaksLine := func(next *run) bool { return next.origin == beginning || next.origin == unseen }
	return signed.Position > r.tipUntil && slices.ContainsFunc(later, breaksLine)
}

// followDisplaced adds stretches of a segment to the run that they continue. The replies in them can then be confirmed like any others.
func (a *audit) followDisplaced(r *run, p *evidence.Replay, stretches []stretch) {
	i := slices.Index(a.verified.runs, r)
	if next := a.verified.runs[i+1]; next.origin == joined {
		next.origin = beginning // it branched off before these entries, so its commits say nothing of them
	}
	a.forgetUnverified(r)
	if s := stretches[0]; s.end.Position > r.last.Position {
		a.verified.extendEnded(r, s.links[r.last.Position+1-s.first:], signatureOf(new(*s.end)))
	}
	r.rest.refusedAt = 0
	if len(stretches) > 1 {
		r = a.verified.insert(i+1, stretches[1].from(p.Opened), joined)
	}
	if p.Segment.End.Stream == r.last.stream {
		a.noteCommitOf(r, p.Segment.End.Position, p.Replica)
		a.forgetUnverified(r)
	}
	a.save()
}
