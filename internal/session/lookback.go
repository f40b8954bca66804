package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

const (
	// lookbackWait is how long the holders are asked. The next result then starts another lookback.
	lookbackWait = 3 * time.Second
	// pointAskEvery is how often a holder is asked that has not answered. It may have yet to commit so far.
	pointAskEvery = 100 * time.Millisecond
	// detourAfter is when each holder is also asked to ask the others, which this client may not reach.
	detourAfter = 300 * time.Millisecond
	// undecidedFor is how long a shard is named after a lookback that decided nothing. Only a call starts another.
	undecidedFor = time.Minute
)

// whyLookingBack is the reason that a call is given while it waits for a lookback.
const whyLookingBack = "its servers have restarted, and no two have yet said whether it has kept what this client was told; " +
	"if all three have lost their oldest prints, only a waiver ends this, or deleting the client's high-water file"

// A lookback finds out whether a shard has kept a milestone, when a result comes from a stream that is not known to have it.
//
// It asks the holders whether their log passes through the milestone's point. The running hash there covers every write before it, of any key.
// Two firms' word decides, either way, and nothing else does. The two honest holders always come to know, so a rogue can neither hide a loss nor feign one.
type lookback struct {
	sought  *milestone
	signers [2]chain.Stream // of the result that set it off

	// That result waits here, with the others of its parcel. A retry could be signed by yet another stream, as often as a rogue liked.
	bringer charter.ID
	parcel  *frame.Parcel
	items   []int

	ask      frame.PointAsk
	beganAt  time.Duration
	askAt    time.Duration
	findings map[charter.ID]frame.Finding
}

// mustShow returns the milestone that the signers of a result are not known to have, or nil. Its call began after another, which may be nil.
//
// An honest log goes back only across a restart, which opens a new stream. So two streams that have had the newest milestone vouch for it.
// So does its leader's alone, at a later position: if that has gone back all the same, the receipts show a fork.
// A follower's stream shows nothing, as nobody compares its acknowledgements. No fork may undo what is confirmed, so for that both streams must be known.
func (s *Session) mustShow(w *highWater, after, shown *milestone) *milestone {
	vouched := s.binds(w.reached) && (w.reached.leadsOnTo(shown, after) || w.reached.isInStreamsOf(shown))
	newSigner := !slices.Contains(w.known[:], shown.signers[0]) || !slices.Contains(w.known[:], shown.signers[1])
	switch {
	case s.binds(w.reached) && !vouched:
		return w.reached
	case s.binds(w.confirmed) && newSigner:
		return w.confirmed
	}
	return nil
}

// know notes that streams have all that has been confirmed so far. They must then also have all that is confirmed later.
func (h *shard) know(streams [2]chain.Stream) {
	for _, stream := range streams {
		if seat := slices.Index(h.seats[:], stream.Server); seat >= 0 {
			h.water.known[seat] = stream
		}
	}
}

// lookBack starts a shard's lookback for an item of a parcel, unless one is under way.
func (s *Session) lookBack(h *shard, sought, shown *milestone, bringer charter.ID, p *frame.Parcel, item int) {
	if h.water.lookback == nil {
		h.water.lookback = &lookback{
			sought: sought, signers: shown.signers, bringer: bringer, parcel: p, beganAt: s.Host.Now(),
			ask: frame.PointAsk{ID: s.Host.Random(), Shard: h.id, Point: sought.point()}, findings: map[charter.ID]frame.Finding{},
		}
		s.unsettle(h)
		s.tickLookback(h)
	}
	if l := h.water.lookback; l != nil && l.parcel == p && l.signers == shown.signers {
		l.items = append(l.items, item)
	}
}

// tickLookback asks the holders whose word is still needed.
func (s *Session) tickLookback(h *shard) {
	l, now := h.water.lookback, s.Host.Now()
	switch {
	case l == nil:
	case !s.binds(l.sought) || now-l.beganAt >= lookbackWait:
		l.parcel = nil
		h.water.lookback, h.water.undecided = nil, l
	case now >= l.askAt:
		l.askAt, l.ask.Detour = now+pointAskEvery, now-l.beganAt >= detourAfter
		for _, holder := range s.Holders(h.id) {
			if l.ask.Detour || l.findings[holder] == frame.Forgotten {
				s.send(holder, new(l.ask))
			}
		}
	}
}

// lookingBack returns the shard whose lookback has asked under an ID, or nil.
func (s *Session) lookingBack(id uint64) *shard {
	for _, h := range s.unsettled {
		if l := h.water.lookback; l != nil && l.ask.ID == id {
			return h
		}
	}
	return nil
}

// shownStatement takes in a holder's finding that another has passed on.
func (s *Session) shownStatement(f *frame.PointStatement) {
	if h := s.lookingBack(f.ID); h != nil && slices.Contains(h.seats[:], f.Holder) && f.Answers(s.Checker, &h.water.lookback.ask) {
		s.heardOfPoint(f.Holder, &f.PointAnswer)
	}
}

// heardOfPoint counts a holder's finding.
func (s *Session) heardOfPoint(from charter.ID, f *frame.PointAnswer) {
	h := s.lookingBack(f.ID)
	if h == nil || f.Finding == frame.Forgotten || !slices.Contains(h.seats[:], from) {
		return
	}
	l, agree := h.water.lookback, 0
	l.findings[from] = f.Finding
	for _, holder := range s.Holders(h.id) {
		if l.findings[holder] == f.Finding {
			agree++
		}
	}
	if agree >= 2 {
		s.endLookback(h, f.Finding == frame.Passes)
	}
}

// endLookback has the client go on with the streams that it was shown, or else refuse the shard.
func (s *Session) endLookback(h *shard, kept bool) {
	l := h.water.lookback
	if h.water.lookback, h.water.undecided = nil, nil; !s.binds(l.sought) || s.goneBack(h) {
		return
	}
	if !kept {
		s.noteLost(h, l.sought)
		return
	}
	l.sought.heirs = l.signers
	if confirmed := h.water.confirmed; l.sought.confirmed || confirmed != nil && confirmed.revision <= l.sought.revision {
		h.know(l.signers)
	}
	for _, item := range l.items {
		s.hearIfAccepted(l.bringer, l.parcel, item)
	}
}

// Undecided lists the shards whose calls wait, as no two holders have lately said whether they have kept what the client was told.
func (s *Session) Undecided() (list []charter.Shard) {
	for _, h := range s.shards {
		if h == nil || h.water.undecided == nil || s.goneBack(h) {
			continue
		}
		if l := h.water.undecided; s.binds(l.sought) && h.servedAt < l.beganAt && s.Host.Now()-l.beganAt < undecidedFor {
			list = append(list, h.id)
		}
	}
	return list
}
