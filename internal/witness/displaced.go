package witness

import (
	"cmp"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A witness that hears a newer stream follows the old one no more, though its last replies may be true, and a rogue's old process may
// go on giving true ones. So receipts beyond its end are not given up until its server has been challenged for the rest.
//
// Two firms could use that to have a stale read confirmed: each keeps a displaced process running, and those two give
// the read by correct runs. So the rest counts only if each message of the third replica's in it is in that one's verified log.
// A replica that has let the newer stream join sends the old one none.

// displacedBefore returns the run that ends before a position of its stream, if another stream has replaced
// that one and its server may yet show the rest of it; or nil.
func (a *audit) displacedBefore(stream chain.Stream, position uint64) *run {
	runs := a.verified.runs
	for i := 0; i+1 < len(runs) && a.present(); i++ {
		r, next := runs[i], runs[i+1]
		replaced := next.last.stream != stream && next.origin != skipped
		if replaced && !r.unshown && r.last.stream == stream && r.last.Position < position {
			return r
		}
	}
	return nil
}

// challengeDisplaced asks for the next segment after a displaced run, on the way to a stray.
func (a *audit) challengeDisplaced(r *run, target *chain.Authenticator) {
	a.challenge(*target, r.last.Position, func(_ *evidence.Answer, p *evidence.Replay) {
		switch {
		case p == nil || a.exposeFork(stretchesOf(p)) || !a.continues(r, p):
			r.unshown = true
		case a.thirdHasSent(p, r.last.Position):
			a.followDisplaced(r, p)
		default: // the third's replay may only be behind
			now := a.w.World.Now()
			r.refusedAt, a.straysAt = cmp.Or(r.refusedAt, now), now+strayWait
			r.unshown = now-r.refusedAt > postponedStrayWait
		}
	})
}

// continues reports whether a clean segment goes on from the end of a run that is still displaced.
func (a *audit) continues(r *run, p *evidence.Replay) bool {
	s := stretchesOf(p)[0]
	inOneStream := p.Handover == nil && !opensBlankLate(p)
	return inOneStream && a.displacedBefore(s.end.Stream, s.end.Position) == r && s.covers(r.last.stream, r.last.Position)
}

// thirdHasSent reports whether this witness has verified all the other servers' messages that a clean segment acts on after a position.
func (a *audit) thirdHasSent(p *evidence.Replay, after uint64) bool {
	for _, entry := range p.Segment.Entries[after+1-p.Segment.First():] {
		if replica.KindOf(entry) != replica.KindReceive {
			continue
		}
		in, _ := replica.ParseInput(entry) // it has been replayed
		if !in.Verified || in.From == a.w.Signer.Member {
			continue
		}
		sent := &chain.Authenticator{Stream: chain.StreamOf(in.From, a.shard.id, in.Stream), Position: in.Position, Prev: in.Prev, Digest: wire.Sum(in.Message.Append(nil))}
		if sender := a.w.find(in.From, a.shard.id); sender == nil || !sender.passesThrough(sent) {
			return false
		}
	}
	return true
}

// followDisplaced adds a segment to the run that it continues. The replies in it can then be confirmed like any others.
func (a *audit) followDisplaced(r *run, p *evidence.Replay) {
	s := stretchesOf(p)[0]
	if next := a.verified.runs[slices.Index(a.verified.runs, r)+1]; next.origin == joined {
		next.origin = beginning // it branched off before these entries, so its commits say nothing of them
	}
	r.refusedAt = 0
	a.forgetUnverified(r)
	a.verified.extendEnded(r, s.links[r.last.Position+1-s.first:], signatureOf(new(*s.end)))
	a.noteCommitOf(r, s.end.Position, p.Replica)
	a.save()
}
