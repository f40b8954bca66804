package witness

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// A segment that replays cleanly shows a correct run from its first checkpoint, which is only the
// server's word. So a witness takes a segment in just three cases: it passes through the last entry
// that the witness has verified, it starts from nothing at a blank opening, or its checkpoint is certified.

// A stretch is the part of a clean segment that is in one stream. A segment has two if a stream opens in it.
type stretch struct {
	first uint64
	links []evidence.Link
	end   *chain.Authenticator
}

func stretchesOf(p *evidence.Replay) []stretch {
	s := p.Segment
	if p.Handover == nil {
		return []stretch{{s.First(), p.Links, &s.End}}
	}
	n := p.Opened - s.First()
	return []stretch{{s.First(), p.Links[:n], p.Handover}, {p.Opened, p.Links[n:], &s.End}}
}

func (s *stretch) covers(stream chain.Stream, position uint64) bool {
	return s.end.Stream == stream && s.first <= position && position <= s.end.Position
}

// from returns the trail from a position that the stretch covers to its end.
func (s *stretch) from(position uint64) *evidence.Trail {
	links := s.links[position-s.first:]
	return &evidence.Trail{From: chain.Head{Position: position, Hash: links[0].Hash}, Digests: digestsOf(links[1:]), To: *s.end}
}

// opensBlankLate reports whether a segment has entries before a blank opening. Nothing ties those to what follows.
func opensBlankLate(p *evidence.Replay) bool { return p.Blank && p.Opened != p.Segment.First() }

// exposeFork exposes the server if a clean segment is at odds with what is verified or inherited, and reports whether it is.
func (a *audit) exposeFork(stretches []stretch) bool {
	return a.verified.exposeFork(stretches) || a.inherited.exposeFork(stretches)
}

// exposeFork compares each run with each stretch at the earlier of their ends.
func (c *verifiedLog) exposeFork(stretches []stretch) bool {
	for _, s := range stretches {
		for _, r := range c.runs {
			shared := min(s.end.Position, r.last.Position)
			if !s.covers(r.last.stream, shared) || shared < r.first {
				continue
			}
			if hash, _, ok := c.hashAt(r, shared); ok && hash != s.links[shared-s.first].Hash {
				if trail, ok := c.trail(r, shared); ok {
					c.w.Disputes.Accuse(&evidence.Fork{A: trail, B: *s.from(shared)})
				}
				return true
			}
		}
	}
	return false
}

// adopt goes on from the end of a clean segment, if it may, and reports whether it did.
func (a *audit) adopt(p *evidence.Replay, certificate *evidence.Certificate, openings []frame.Opening) bool {
	s, stretches, tip := p.Segment, stretchesOf(p), a.verified.tip()
	if a.exposeFork(stretches) || opensBlankLate(p) || s.End.Stream.Number > a.target.stream.Number {
		return false
	}
	first, news := &stretches[0], tip == nil || tip.last.Head != s.End.Head()
	if tip != nil && first.covers(tip.last.stream, tip.last.Position) {
		if !news && a.replay.state == rootless || !a.hasRoom(len(stretches)-1) {
			return false
		}
		a.leaveTip()
		if links := first.links[tip.last.Position+1-first.first:]; len(links) > 0 {
			a.verified.extend(links, signatureOf(new(*first.end)), a.w.World.Now())
		}
	} else if from, ok := a.mayStartAt(p, first, certificate, openings); ok && a.hasRoom(len(stretches)) {
		if tip != nil && from != skipped && p.Replica.Line().Start <= tip.last.stream.Number {
			a.noteWentBack(true)
		}
		a.setTipAside(from)
		a.verified.insert(len(a.verified.runs), first.from(first.first), from)
		a.beginInheriting()
	} else {
		return false
	}
	if len(stretches) > 1 {
		a.verified.insert(len(a.verified.runs), stretches[1].from(p.Opened), joined)
	}
	if tip == nil || tip.last.stream != s.End.Stream {
		a.replay.delivered = 0
	}
	a.verified.line = p.Replica.Line()
	a.restart(p)
	a.noteCommit()
	a.save()
	if a.catching.restartedAt = a.w.World.Now(); news {
		a.catching.progressed(a.w.World.Now())
	}
	a.advance(hearBudget)
	if a.resident() && a.third() != nil {
		a.third().tryGrant()
		a.third().wake()
	}
	return true
}

// mayStartAt reports whether a new run may start with a segment, and what then precedes it.
func (a *audit) mayStartAt(p *evidence.Replay, first *stretch, certificate *evidence.Certificate, openings []frame.Opening) (from origin, ok bool) {
	tip, line := a.verified.tip(), p.Line
	if p.Blank {
		line = p.Replica.Line()
	}
	switch sameLine := tip != nil && !p.Blank && a.leadsTo(line, first, openings); {
	case sameLine:
		return skipped, a.certifies(certificate, first, false)
	// A line that began no later than the last verified entry, and does not pass through it, takes back what was said.
	case tip != nil && line.Start <= tip.last.stream.Number && !a.waived():
		return from, false
	case p.Blank:
		return beginning, true
	case !a.resident(): // its release is to say that it has replayed all
		return skipped, a.certifies(certificate, first, true)
	}
	return unseen, a.certifies(certificate, first, true)
}

// leadsTo reports whether a line passes through the last verified entry, on its way to a stretch.
// It goes by positions. Whether the hashes agree is for the swap to show, since the witness that
// certified the stretch has replayed that entry.
func (a *audit) leadsTo(line replica.Line, to *stretch, openings []frame.Opening) bool {
	last, reached := a.verified.tip().last.Position, a.verified.line
	for _, o := range openings {
		reached = reached.Next(o.Handover, o.Stream)
	}
	return reached == line && to.first > last && (len(openings) == 0 || openings[0].Handover >= last)
}

// certifies reports whether a certificate is of a stretch's first entry, and by a witness whose word will do.
func (a *audit) certifies(c *evidence.Certificate, s *stretch, newLine bool) bool {
	if c == nil || c.Stream != s.end.Stream || c.Checkpoint != (chain.Head{Position: s.first, Hash: s.links[0].Hash}) {
		return false
	}
	// A release may date from when its signer was an outside witness.
	residents := a.w.charter().Residents(a.shard.id, a.server)
	return !c.Release && slices.Contains(residents[:], c.Member) || a.takesAnyCertificate(newLine)
}

// takesAnyCertificate reports whether a former or an outside witness's certificate will do. A rogue can
// have a side branch certified by those, which nobody would ever compare with this verified log. So they serve
// only where a pair of join grants will tie the replay down, or where the server has dropped all else.
// A rogue can stall a witness for as long as it likes, so that counts only while the other witness is away too.
func (a *audit) takesAnyCertificate(newLine bool) bool {
	c := &a.catching
	stalled := c.stalledAt != 0 && a.w.World.Now()-max(c.stalledAt, c.thirdSeenAt) > a.w.charter().Limits().Grace
	if !a.present() || stalled {
		return true
	}
	v := a.own().View()
	return (newLine || a.waived()) && v.Waiting && v.Farewell == replica.NoSeat
}

// setTipAside is called before a run begins that the tip does not lead up to.
func (a *audit) setTipAside(next origin) {
	tip := a.verified.tip()
	if tip == nil {
		return
	}
	for _, r := range a.verified.runs[:len(a.verified.runs)-1] { // only one keeps its unsigned end, which can be a whole segment
		a.forgetUnverified(r)
	}
	if next == skipped || a.replay.state == contradicted || a.replay.inadmissible != 0 {
		a.leaveTip()
	} else {
		tip.unsigned = a.replay.links
	}
	if next != skipped && a.present() {
		// Its server must show the old log, or have the loss of it on its record.
		a.replaced = new(tip.last.authenticator())
	}
}

// fillBefore adds a clean segment that leads up to a run, and reports whether it did.
func (a *audit) fillBefore(r *run, p *evidence.Replay) bool {
	stretches := stretchesOf(p)
	last := &stretches[len(stretches)-1]
	leadsUp := last.covers(r.last.stream, r.first) && last.first != r.first && !opensBlankLate(p)
	if a.exposeFork(stretches) || !leadsUp || !a.hasRoom(len(stretches)-1) {
		return false
	}
	origin := r.origin
	if a.lengthen(r, last) {
		return true
	}
	if p.Blank {
		r.origin = beginning
	}
	if len(stretches) > 1 {
		before := a.verified.insert(slices.Index(a.verified.runs, r), stretches[0].from(stretches[0].end.Position), origin)
		before.wanted, r.origin = r.wanted, joined
		a.lengthen(before, &stretches[0])
		a.verified.commitThrough(r, r.committed, 0)
	}
	return true
}

// lengthen moves a run's start back over a stretch, and reports whether it has met the run before.
func (a *audit) lengthen(r *run, s *stretch) (met bool) {
	i, from := slices.Index(a.verified.runs, r), s.first
	if met = i > 0 && s.covers(a.verified.runs[i-1].last.stream, a.verified.runs[i-1].last.Position); met {
		from = min(a.verified.runs[i-1].last.Position, r.first)
	}
	// Rows are found by their last position, and this one may end beyond the run's first row.
	a.verified.storeUnder(r, r.first, s.from(from))
	a.w.oldHashes.keep(r, from, hashesOf(s.links[from-s.first:r.first-s.first]), a.w.World.Now())
	if r.first = from; met {
		r.origin = joined
		a.verified.commitThrough(r, r.committed, 0)
	}
	return met
}
