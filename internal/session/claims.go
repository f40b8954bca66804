package session

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// A round gets, in each of some shards, two members' claims that agree. It sends one frame to each server.
//
// It asks two members at first, and only one of them for the rows. If that goes wrong in any way, it asks all three for everything.
type round struct {
	*reading
	frame.ClaimsAsk // with no parts
	parts           []*part
	byShard         map[charter.Shard]*part // those that are open
	closedAt        time.Duration           // when a part last was, or 0
	done            func()
	stirred         func(revision uint64) // ends a quiet round in place of done
	retreat         func()                // if set, ends the round in place of done once a shard keeps it waiting
	// If lacksThird is set, the round asks all three members, and needs them all to agree. This ends it in place of done, if only two do.
	lacksThird func()
}

// A part is a round's business with one shard.
type part struct {
	frame.Part
	agreed   [2]*frame.Claim // the two that do so furthest
	rows     []reference.Row
	agreedAt time.Duration // when two first did
	isClosed bool

	epoch    *epoch.Certified // in which it has asked
	askedAt  time.Duration
	tries    int
	asked    [charter.Seats]bool
	awaited  [charter.Seats]bool // it has not declined since it was last asked. One that was still joining may be able by now
	claims   [charter.Seats]*frame.Claim
	declines [charter.Seats]frame.Decline
}

func (p *part) isOpen() bool { return !p.isClosed }

// end returns the position before which the part has all rows.
func (p *part) end() string { return min(p.agreed[0].End, p.agreed[1].End) }

// page returns what a part that is closed has got, if it has asked for receipts.
func (p *part) page() evidence.Page {
	return evidence.Page{Epoch: p.epoch, Claims: [2]evidence.BackedClaim{p.agreed[0].Signed(), p.agreed[1].Signed()}, Rows: p.rows}
}

// third returns the claim of the member that is not among the two that agree, if it agrees with them.
func (p *part) third() *frame.Claim {
	signer := func(m *frame.Claim) charter.ID { return m.Signer().Server }
	for _, m := range p.claims {
		if m == nil || !p.counts(m) || signer(m) == signer(p.agreed[0]) || signer(m) == signer(p.agreed[1]) {
			continue
		}
		if _, disputed := m.Compare(&p.agreed[0].Claim.Claim); disputed == nil {
			return m
		}
	}
	return nil
}

// counts reports whether a claim is that of a process which has a seat. Only such a claim is believed.
//
// Attack: a member hides a write behind a watermark, and seals that claim as another incarnation. The proof needs a vouch of the
// same process, and that one has made none. Defence: its claim is as good as silence, so each lie that could be believed can be proven.
func (p *part) counts(m *frame.Claim) bool {
	return slices.Contains(p.epoch.Seats[:], m.Signer())
}

// manyShards is how many make a watermark cheaper than an entry in each.
const manyShards = 16

func (r *round) begin() {
	s := r.s
	r.Fresh = r.retake != nil
	r.ID, r.byShard = s.random(), make(map[charter.Shard]*part, len(r.parts))
	for _, p := range r.parts {
		r.byShard[p.Shard] = p
	}
	r.leave()
	r.round, s.rounds[r.ID] = r, r
	r.MayShare = r.Quiet || len(r.parts) >= min(manyShards, max(2, len(s.shards)))
	r.ask(r.parts)
	r.MayShare = false // a member may have kept its watermark from another
}

func (r *round) ask(parts []*part) {
	s, byWay := r.s, map[way][]frame.Part{}
	draw := r.draw()
	for _, p := range parts {
		h := &s.shards[p.Shard]
		if p.epoch != h.epoch() {
			*p = part{Part: p.Part, epoch: h.epoch()}
		}
		if p.askedAt = s.host.Now(); p.epoch == nil || h.gap != nil {
			continue
		}
		supplier, spared := s.choosePair(h, r.Query.Through, draw)
		for seat := range p.epoch.Seats {
			want := p.Part
			if want.Epoch = p.epoch.Number; p.tries == 0 && spared >= 0 && seat != supplier {
				want.Detail = reference.NoRows
			}
			if isWanted := p.tries > 0 || seat != spared || r.lacksThird != nil; isWanted && (p.claims[seat] == nil || p.claims[seat].Detail != p.Detail) {
				p.asked[seat], p.awaited[seat] = true, true
				for _, w := range s.waysTo(p, seat, p.askedAt) {
					byWay[w] = append(byWay[w], want)
					if w.detour != 0 && r.Fresh {
						s.checkClock(h)
					}
				}
			}
		}
		p.tries++
	}
	inOrder := func(a, b way) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.detour, b.detour)) }
	for _, w := range slices.SortedFunc(maps.Keys(byWay), inOrder) {
		for some := range slices.Chunk(byWay[w], frame.MaxParts) {
			f := r.ClaimsAsk
			f.Parts, f.Detour.Server = some, w.detour
			s.send(w.first, &f)
		}
	}
}

// draw returns a number that differs from round to round, which spreads the work, and keeps any one member from making all pages short.
// All watchers draw the same for a batch's first round, so that only one member of each shard need read the rows.
func (r *round) draw() uint64 {
	if r.Query.Changes && r.parts[0].Start == "" && !r.parts[0].Advances {
		return r.Query.Through / uint64(watchStep)
	}
	return r.ID
}

// choosePair returns the seat that is to give the rows, and the one that is not asked, or -1 if a member is in doubt.
// Only the leader can hurry a shard that is not settled yet.
func (s *Session) choosePair(h *shard, through, ofRound uint64) (supplier, spared int) {
	for _, seat := range h.epoch().Seats {
		if s.isDoubted(seat.Server, s.host.Now()) {
			return 0, -1
		}
	}
	const golden = 0x9e3779b97f4a7c15 // scatters neighbouring numbers, whose shards have their seats in a pattern
	draw := int((ofRound + uint64(h.id)) * golden >> 32 % 12)
	if spared = draw % 3; h.settled < through {
		spared = 1 + draw%2
	}
	return (spared + 1 + draw/6) % charter.Seats, spared
}

func (r *round) tick(now time.Duration) {
	patience := minPatience + watchStep
	if r.Quiet {
		patience += quietStep
	}
	// While claims keep coming the servers are only busy, and to ask all three again would make that worse.
	if r.closedAt != 0 && now-r.closedAt < minPatience {
		patience = max(patience, busyClaimsPatience)
	}
	var again []*part
	for _, p := range r.parts {
		switch h := &r.s.shards[p.Shard]; {
		case !p.isOpen():
		case h.mark.Alarm != "":
			r.fail(failure(ErrGoneBack, h, h.mark.Alarm))
			return
		case r.Fresh && h.checkedClock > r.Query.Through:
			r.endBy(frame.Decline{Why: frame.Stale, Revision: h.checkedClock})
			return
		case p.epoch != h.epoch(), p.tries == 1 && r.s.hasAskedInVain(p):
			again = append(again, p)
		case now-p.askedAt >= patience<<min(max(p.tries-1, 0), 2):
			r.s.doubtSilent(p, now)
			again = append(again, p)
		}
		r.conclude(p, now)
	}
	if r.retreat != nil && slices.ContainsFunc(again, func(p *part) bool { return p.isOpen() && p.tries > 1 }) {
		r.retreat()
		return
	}
	r.goOn(again)
}

// conclude closes a part on which two members agree, unless one of them has stopped short and the third may yet go further.
//
// Attack: a rogue's claims are true, but cover next to nothing, and so come first. Defence: where three are asked, being quick is not enough.
func (r *round) conclude(p *part, now time.Duration) {
	if p.isClosed || p.agreed[0] == nil {
		return
	}
	for seat, id := range p.epoch.Seats.Servers() {
		isAwaited := p.awaited[seat] && p.claims[seat] == nil
		if isAwaited && r.lacksThird != nil && !r.s.peer(id).down && now-p.agreedAt < maxPatience {
			return
		}
		if isAwaited && !r.s.isDoubted(id, now) && p.agreed[0].End != p.agreed[1].End {
			return
		}
	}
	p.isClosed, r.closedAt = true, now
	delete(r.byShard, p.Shard)
	if r.lacksThird == nil && p.third() == nil {
		r.s.checks.Believed(p.agreed)
	}
}

func (s *Session) isDoubted(id charter.ID, now time.Duration) bool {
	return s.peer(id).down || now < s.peer(id).doubtedUntil
}

// goOn asks again for those of some parts that are still open, and ends the round if none at all is.
func (r *round) goOn(again []*part) {
	if r.ask(slices.DeleteFunc(again, func(p *part) bool { return p.isClosed })); len(r.byShard) == 0 {
		r.leave()
		r.retake = nil
		if r.lacksThird != nil && slices.ContainsFunc(r.parts, func(p *part) bool { return p.third() == nil }) {
			r.lacksThird()
			return
		}
		r.s.whenPassed(r.wait(r.Query.Through, r.done))
	}
}

func (s *Session) hasAskedInVain(p *part) bool {
	for seat, isAsked := range p.asked {
		if isAsked && p.claims[seat] == nil && s.peer(p.epoch.Seats[seat].Server).down {
			return slices.Contains(p.asked[:], false)
		}
	}
	return false
}

func (s *Session) doubtSilent(p *part, now time.Duration) {
	for seat, isAsked := range p.asked {
		if isAsked && p.claims[seat] == nil {
			s.peer(p.epoch.Seats[seat].Server).doubtedUntil = now + doubtFor
		}
	}
	// A call brings about all that a stalled shard needs: polls for its next epoch, and a leader that has to answer or go.
	if h := &s.shards[p.Shard]; h.count == 0 {
		s.readClock(h.id, maxPatience, func(*Result, error) {})
	}
}

// takeClaims takes what decoding has checked. What is left is that each claim is what was asked for, by a member of a certified epoch.
func (s *Session) takeClaims(from *peer, f *frame.Claims, now time.Duration) {
	r := s.rounds[f.ID]
	if r == nil && !f.Detour.IsTaken() {
		s.checks.Claimed(from.id, f)
	}
	if r == nil || !f.Query.Equal(&r.Query) {
		return
	}
	if f.Detour.IsTaken() {
		if !f.Detour.IsKnownTo(s.charter()) || !r.admitsDetour(f) {
			return
		}
		from, f = s.peer(f.Detour.Server), sealedPartOf(f)
	}
	var again []*part
	askAll := func(p *part) {
		if p.tries == 1 && !slices.Contains(again, p) {
			again = append(again, p)
		}
	}
	for i := range f.Claims {
		m := &f.Claims[i]
		if p, seat := r.partOf(m.Shard, from.id); p != nil && r.fits(p, m) {
			if p.claims[seat] = m; !r.compare(p, m, now) {
				askAll(p)
			}
			r.conclude(p, now)
		}
	}
	for _, d := range f.Declines {
		p, seat := r.partOf(d.Shard, from.id)
		if p == nil {
			continue
		}
		if d.Why == frame.Stirred && r.Quiet {
			r.stirred(d.Revision)
			return
		}
		if agreed := p.takeDecline(seat, d); r.endBy(agreed) {
			return
		}
		askAll(p)
		r.conclude(p, now)
	}
	r.goOn(again)
}

// partOf returns a part that is still open with a server's seat there, or nil.
func (r *round) partOf(shard charter.Shard, server charter.ID) (*part, int) {
	if p := r.byShard[shard]; p != nil && p.epoch != nil && p.epoch.Seats.Has(server) {
		return p, p.epoch.Seats.Of(server)
	}
	return nil, 0
}

func (r *round) fits(p *part, m *frame.Claim) bool {
	isBounded := len(m.Lines) <= p.Lines && (m.RowBytes() <= p.Bytes || p.Advances && len(m.Lines) == 1)
	isBacked := !r.Receipts || m.Receipt != nil && m.Receipt.Of(&p.epoch.Epoch)
	return m.Epoch == p.epoch.Number && isBacked && m.Start == p.Start && isBounded && (m.End > m.Start || !p.Advances)
}

// ErrOtherCharter is the ErrDenied of members that forbid what this client's charter allows. One side has yet to hear of an amendment.
var ErrOtherCharter = fmt.Errorf("%w", ErrDenied)

// takeDecline returns what two members agree on, if anything. One of them is honest.
func (p *part) takeDecline(seat int, d frame.Decline) (agreed frame.Decline) {
	p.declines[seat], p.awaited[seat] = frame.Decline{}, false
	other := slices.IndexFunc(p.declines[:], func(o frame.Decline) bool { return o.Why == d.Why })
	if p.declines[seat] = d; other < 0 {
		return frame.Decline{}
	}
	d.Revision = min(d.Revision, p.declines[other].Revision)
	return d
}

// endBy acts on a decline on which two members agree, and reports whether that has ended the round.
func (r *round) endBy(d frame.Decline) bool {
	switch {
	case d.Why == frame.Denied:
		r.fail(ErrOtherCharter)
	case d.Why == frame.Compacted && !r.Fresh:
		r.fail(&CompactedError{d.Revision})
	case d.Why == frame.Future && !r.waits:
		r.fail(ErrFutureRev)
	case r.Fresh && (d.Why == frame.Stale || d.Why == frame.Compacted): // it is compacted if the shard has been recovered since the revision was chosen
		r.leave()
		r.s.whenPassed(r.wait(d.Revision, r.retake))
	default:
		return false
	}
	return true
}

// compare holds a new claim against the part's others, and notes which two agree. It reports false if any two differ, or it does not count.
func (r *round) compare(p *part, m *frame.Claim, now time.Duration) (agree bool) {
	agree = p.counts(m)
	for _, other := range p.claims {
		if other == nil || other == m {
			continue
		}
		lines, disputed := m.Compare(&other.Claim.Claim)
		if disputed != nil {
			r.s.dispute(p.epoch, m, other, disputed, now)
			r.s.dispute(p.epoch, other, m, disputed, now)
			agree = false
			continue
		}
		if !p.counts(m) || !p.counts(other) {
			continue
		}
		for _, supplier := range []*frame.Claim{m, other} {
			if supplier.Detail == p.Detail && (p.agreed[0] == nil || min(m.End, other.End) > p.end()) {
				p.agreed, p.rows = [2]*frame.Claim{m, other}, supplier.Rows[:len(lines)]
				p.agreedAt = cmp.Or(p.agreedAt, now)
				r.noteSettled(p)
			}
		}
	}
	return agree
}

// noteSettled learns from the claims on which a part has agreed how far later rounds may ask.
func (r *round) noteSettled(p *part) {
	a, b := p.agreed[0].Settled, p.agreed[1].Settled
	settled := max(r.Query.Through, min(a, b))
	reached := max(settled, min(max(a, b), uint64(r.s.earliest())))
	if h := &r.s.shards[p.Shard]; r.Query.Spans.AreLocal() {
		r.reached = min(cmp.Or(r.reached, reached), reached)
	} else {
		h.settled, h.reached = max(h.settled, settled), max(h.reached, reached)
	}
}

// dispute hands a claim to the other members, who can prove it false if it is. Only they can tell which of two is.
func (s *Session) dispute(e *epoch.Certified, m, rival *frame.Claim, at *evidence.Line, now time.Duration) {
	claim, members := m.Signed().Claim, e.Seats.Servers()
	s.peer(claim.By.Seal.Server).doubtedUntil = now + doubtFor
	s.checks.Dispute(&frame.Dispute{Claim: claim, Line: *at}, rival.Signer().Server, members[:])
}
