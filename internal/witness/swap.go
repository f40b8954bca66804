package witness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A rogue's one remaining move is to show its two witnesses different correct runs of one stream.
// So they report to each other how far they have verified, just as a client reports its receipts.
// Whichever is further along finds the other's hash in its verified log, or has a fork to prove.
//
// Every run is reported until the other has matched its end, and so also the last entry before a
// skip or before a stream ended. A witness that has left the shard goes on reporting for as long.
//
// An evicted witness may be honest, and a proof needs no trust in who brings it. So it is compared with like any that has left.
//
// Strays are reported too. A rogue can keep one witness from verifying anything, but what it has
// signed for that one may still differ from what the other has verified, or merely holds.

// swapProgress is how far another witness has matched one run.
type swapProgress struct {
	witness charter.ID
	matched uint64
	// pinned is reported again until it is matched, beside the newest position. With the newest
	// alone, a rogue could keep each witness ahead of the other whenever it reports.
	pinned signature
	tries  int // reports since the last match
	nextAt time.Duration
}

// swaps is the reports that await their verdicts.
type swaps struct {
	nextAt time.Duration
	sent   map[charter.ID][2]*sentSwap // the newest first
}

type sentSwap struct {
	report    frame.Report
	sightings []sentSighting
}

type sentSighting struct {
	audit  *audit
	run    *run
	signed signature
	newest bool   // it was the end of the run
	stray  *stray // in place of a run
}

// eagerSwaps is how many reports of a run are sent before they become rarer.
const eagerSwaps = 6

func (r *run) swapWith(witness charter.ID) *swapProgress {
	i := slices.IndexFunc(r.swaps, func(p swapProgress) bool { return p.witness == witness })
	if i < 0 {
		i, r.swaps = len(r.swaps), append(r.swaps, swapProgress{witness: witness})
	}
	return &r.swaps[i]
}

// otherWitnesses returns the audited server's present witnesses, but for this one and any that is exposed.
func (a *audit) otherWitnesses() []charter.ID {
	residents := a.w.charter().Residents(a.shard.id, a.server)
	return slices.DeleteFunc(residents[:], func(id charter.ID) bool { return id == a.w.Signer.Member || a.w.exposed(id) })
}

func (w *Witness) exposed(server charter.ID) bool { return w.Disputes.State(server) == dispute.Exposed }

// witnessesOf returns those with whom a run is compared: the present witnesses, and any that has
// left since the run began. One that was replaced while cut off may have gone on with another branch.
func (a *audit) witnessesOf(r *run) []charter.ID {
	ids := a.otherWitnesses()
	for _, p := range r.swaps {
		if !slices.Contains(ids, p.witness) && !a.w.exposed(p.witness) {
			ids = append(ids, p.witness)
		}
	}
	return ids
}

// noteWitnesses lists the present witnesses in every run, so that they are known after they have left.
func (a *audit) noteWitnesses() {
	for _, id := range a.otherWitnesses() {
		for _, r := range a.verified.runs {
			a.noteWitness(r, id)
		}
	}
}

func (a *audit) noteWitness(r *run, witness charter.ID) {
	known := len(r.swaps)
	if r.swapWith(witness); len(r.swaps) > known {
		a.verified.changed, a.inherited.changed = true, a.inherited.changed || len(a.inherited.runs) > 0
	}
}

// forgetFormerWitnesses stops waiting for those that have left.
func (a *audit) forgetFormerWitnesses() {
	present := a.otherWitnesses()
	for _, r := range a.verified.runs {
		r.swaps = slices.DeleteFunc(r.swaps, func(p swapProgress) bool { return !slices.Contains(present, p.witness) })
	}
}

// unmatchedBy returns the witnesses that have yet to match the verified log up to a position of a run.
func (a *audit) unmatchedBy(last *run, position uint64) (ids []charter.ID) {
	for _, r := range a.verified.runs[:slices.Index(a.verified.runs, last)+1] {
		through := r.last.Position
		if r == last {
			through = position
		}
		for _, id := range a.witnessesOf(r) {
			if !slices.ContainsFunc(r.swaps, func(p swapProgress) bool { return p.witness == id && p.matched >= through }) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// hasMet reports whether a witness has been in reach within grace, while it was the other present one. Grace
// is for one that is away. If it ran out for one that is only behind, a rogue could show that witness
// nothing until this verified log was dropped, and then another branch. One that has since lost its seat may not know it.
func (a *audit) hasMet(witness charter.ID) bool {
	seenAt, seen := a.catching.seenAt[witness]
	return seen && !a.w.Disputes.Shunned(witness) && a.w.World.Now()-seenAt < a.w.charter().Limits().Grace
}

// outlasted reports whether a run has been kept for a witness for long enough. It never has while this one waits
// for that witness to let it join, short of a waiver: see dropReleased. Nor has a shelved one, short of an eviction.
func (a *audit) outlasted(r *run, witness charter.ID) bool {
	if r.origin == shelved && !a.w.Disputes.Shunned(witness) {
		return false
	}
	if a.waitsToJoin() && !a.waived() && witness == a.third().server {
		return false
	}
	return a.w.World.Now()-r.movedAt >= a.w.charter().Limits().Grace && !a.hasMet(witness)
}

// awaits reports whether another witness is still to be shown the end of a run.
func (a *audit) awaits(r *run, witness charter.ID) bool {
	if a.outlasted(r, witness) || a.w.exposed(witness) {
		return false
	}
	if i := slices.IndexFunc(r.swaps, func(p swapProgress) bool { return p.witness == witness }); i >= 0 {
		return r.swaps[i].matched < r.last.Position
	}
	return slices.Contains(a.otherWitnesses(), witness) && !slices.Contains(a.inherited.runs, r)
}

// hasRoom reports whether the verified log can take more runs, and drop none that is still to be compared.
// Otherwise a rogue could fork while its witnesses are apart, and restart until the fork is crowded out.
// A run that only former witnesses hold up goes to the shelf instead, as they may be gone for good.
func (a *audit) hasRoom(more int) bool {
	crowdedOut := a.crowdedOutBy(more)
	return !slices.ContainsFunc(crowdedOut, func(r *run) bool {
		return slices.ContainsFunc(a.holdingUp(r), func(id charter.ID) bool {
			return slices.Contains(a.otherWitnesses(), id) || a.inherited.roomForFormer(id) < len(crowdedOut)
		})
	})
}

// fillsUp reports whether the verified log is over half full, behind a run that is still to be compared.
func (a *audit) fillsUp() bool {
	return slices.ContainsFunc(a.crowdedOutBy(maxRuns/2), func(r *run) bool { return len(a.holdingUp(r)) > 0 })
}

func (a *audit) crowdedOutBy(more int) []*run {
	return a.verified.runs[:max(0, len(a.verified.runs)+more-maxRuns)]
}

// holdingUp returns the witnesses for which a run must be kept. An evicted one does not count, since eviction is the remedy for one that never compares.
func (a *audit) holdingUp(r *run) []charter.ID {
	return slices.DeleteFunc(a.witnessesOf(r), func(id charter.ID) bool { return !a.awaits(r, id) || a.w.Disputes.Shunned(id) })
}

// withholds reports whether to leave another witness's report unsettled, because that witness has yet to
// match an earlier end in this verified log. Once its report is settled it may drop its own verified log, and with
// it the only proof that this one was shown another branch there. The earliest end is never held up.
func (a *audit) withholds(witness charter.ID, s *frame.Sighting) bool {
	if !a.w.isServer(witness) || len(s.Positions) == 0 {
		return false
	}
	runs := a.verified.runs
	if i := slices.Index(runs, a.verified.covering(s.Stream, s.Positions[0])); i >= 0 {
		for i > 0 && runs[i].origin == joined { // a hash that agrees vouches for all that leads up to it
			i--
		}
		runs = runs[:i]
	}
	awaited := func(r *run) bool { return r.precedes(s.Stream, s.Positions[0]) && a.awaits(r, witness) }
	return slices.ContainsFunc(runs, awaited) || slices.ContainsFunc(a.inherited.runs, awaited)
}

// mayYetVerify reports whether another witness's report is of something beyond this verified log's end. The
// server may have admitted losing that, but an admission does not keep a rogue from showing it later.
func (a *audit) mayYetVerify(witness charter.ID, s *frame.Sighting) bool {
	if !a.w.isServer(witness) || !a.present() || len(s.Positions) == 0 {
		return false
	}
	tip := a.verified.tip()
	return tip == nil || tip.precedes(s.Stream, s.Positions[0])
}

func (w *Witness) swap(now time.Duration) {
	if now < w.swaps.nextAt {
		return
	}
	w.swaps.nextAt = now + swapEvery
	round := map[charter.ID]*sentSwap{}
	// A server's streams go together, which names it once.
	audits := slices.SortedStableFunc(slices.Values(w.audits), func(a, b *audit) int { return cmp.Compare(a.server, b.server) })
	for _, a := range audits {
		for _, r := range slices.Concat(a.verified.runs, a.inherited.runs) {
			if !a.over() {
				a.reportRun(r, round, now)
			}
		}
	}
	for _, a := range audits {
		a.reportStrays(round, len(audits), now)
	}
	for _, id := range slices.Sorted(maps.Keys(round)) {
		w.swaps.sent[id] = [2]*sentSwap{round[id], w.swaps.sent[id][0]}
		w.send(id, &round[id].report)
	}
}

func (a *audit) reportRun(r *run, round map[charter.ID]*sentSwap, now time.Duration) {
	for i := range r.swaps {
		p := &r.swaps[i]
		if p.matched >= r.last.Position || !a.awaits(r, p.witness) {
			continue
		}
		if eager := r == a.verified.tip() && a.w.Reachable(p.witness); now < p.nextAt && !eager {
			continue
		}
		sent := a.w.reportTo(p.witness, round)
		if len(sent.sightings)+2 > frame.MaxSightings {
			continue
		}
		if p.pinned.Position <= p.matched {
			r.last.detach()
			p.pinned = r.last
		} else if p.pinned.Position != r.last.Position {
			sent.addRun(a, r, r.last)
		}
		sent.addRun(a, r, p.pinned)
		if p.tries++; p.tries >= eagerSwaps {
			p.nextAt = now + maxSwapWait
		}
	}
}

// reportTo returns a round's report to a witness.
func (w *Witness) reportTo(witness charter.ID, round map[charter.ID]*sentSwap) *sentSwap {
	if round[witness] == nil {
		round[witness] = &sentSwap{report: frame.Report{Salt: w.World.Random()}}
	}
	return round[witness]
}

// maxStraysReported bounds one audit's part of a round.
const maxStraysReported = 256

// reportStrays adds the strays whose turn it is to a round, in which so many audits have equal parts.
func (a *audit) reportStrays(round map[charter.ID]*sentSwap, audits int, now time.Duration) {
	var due []*stray
	for _, s := range a.strays.all {
		if !s.matched && (s.answered || now-s.at >= reportStrayAfter) && (s.reportedAt == 0 || now-s.reportedAt >= maxSwapWait) {
			due = append(due, s)
		}
	}
	witnesses := slices.DeleteFunc(a.otherWitnesses(), func(id charter.ID) bool { return a.resident() && !a.w.Reachable(id) })
	if len(due) == 0 || len(witnesses) == 0 {
		return
	}
	slices.SortStableFunc(due, func(s, t *stray) int { return cmp.Compare(s.reportedAt, t.reportedAt) })
	for _, s := range due[:min(len(due), maxStraysReported, 1+frame.MaxSightings/audits)] {
		for _, id := range witnesses {
			if sent := a.w.reportTo(id, round); len(sent.sightings) < frame.MaxSightings {
				sent.add(sentSighting{audit: a, signed: signature{Head: s.Head, stream: s.stream}, stray: s})
				s.reportedAt = now
			}
		}
	}
}

func (s *sentSwap) addRun(a *audit, r *run, signed signature) {
	s.add(sentSighting{audit: a, run: r, signed: signed, newest: signed.Position == r.last.Position})
}

func (s *sentSwap) add(sighting sentSighting) {
	signed := &sighting.signed
	s.sightings = append(s.sightings, sighting)
	s.report.Streams = append(s.report.Streams, frame.Sighting{
		Stream: signed.stream, Positions: []uint64{signed.Position}, Digest: frame.DigestOf(s.report.Salt, []wire.Hash{signed.Hash}),
	})
}

// Verdicts takes in another witness's answer to a report.
func (w *Witness) Verdicts(from charter.ID, f *frame.Verdicts) {
	sent := w.swaps.sent[from]
	i := slices.IndexFunc(sent[:], func(s *sentSwap) bool {
		return s != nil && s.report.Salt == f.Salt && len(s.sightings) == len(f.Verdicts)
	})
	if i < 0 {
		return
	}
	for k, s := range sent[i].sightings {
		if s.stray != nil {
			s.audit.strayJudged(s.stray, from, f.Verdicts[k])
		} else {
			s.judged(from, f.Verdicts[k])
		}
	}
	sent[i] = nil
	w.swaps.sent[from] = sent
}

func (s *sentSighting) judged(by charter.ID, verdict frame.Verdict) {
	p, w := s.run.swapWith(by), s.audit.w
	switch verdict {
	case frame.Confirmed, frame.Found, frame.Gone:
		p.matched, p.tries, p.nextAt = max(p.matched, s.signed.Position), 0, 0
		// An earlier position may be gone only because it was matched, with another branch still to be reported after it.
		if verdict == frame.Gone && s.newest && !slices.Contains(s.audit.otherWitnesses(), by) {
			p.matched = chain.MaxPosition // it has left, and will verify no more
		}
	case frame.Differs:
		w.send(by, &frame.Tip{Authenticator: s.signed.authenticator()})
	case frame.Ahead:
		// With the signature the other can make the server show its log that far.
		if s.signed.Head == p.pinned.Head && p.tries%eagerSwaps == eagerSwaps/2 {
			w.send(by, &frame.Tip{Authenticator: s.signed.authenticator()})
		}
	case frame.Exposed:
		w.Disputes.Consider(transport.Peer{Member: by}, &frame.Summary{Servers: []frame.Standing{{Server: s.audit.server, Exposed: true}}})
	}
}

// strayJudged takes in another witness's verdict on a stray.
func (a *audit) strayJudged(s *stray, by charter.ID, verdict frame.Verdict) {
	switch {
	case a.strays.at(s.stream, s.Position) != s: // it has been dropped since
	case verdict == frame.Confirmed, verdict == frame.Found, verdict == frame.Gone:
		s.matched = true
	case verdict == frame.Differs && !a.provingFork():
		if signed := a.w.authenticatorOf(s); signed != nil {
			a.w.send(by, &frame.Tip{Authenticator: *signed})
		}
	}
}

// showFormer answers a witness that has left the shard, and is ahead of this one, with this one's
// last authenticator. It is sent no reports of its own that it could compare.
func (a *audit) showFormer(to charter.ID, stream chain.Stream) {
	now, tip := a.w.World.Now(), a.verified.tip()
	if _, seated := a.w.charter().SeatOf(a.shard.id, to); seated || !a.w.isServer(to) || now < a.showAt {
		return
	}
	if a.showAt = now + swapEvery/2; tip != nil && tip.last.stream == stream {
		a.w.send(to, &frame.Tip{Authenticator: tip.last.authenticator()})
	}
}
