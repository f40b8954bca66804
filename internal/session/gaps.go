package session

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// Bases never fall within an era, so only the epoch just after a mark's can have dropped the marked entry. The council keeps
// only the present one. A client that has missed that epoch asks the members for its base, and uses the shard once two of them,
// and so an honest one, have answered alike. One that does not remember it gives a later base, or none, and so denies nothing.

// A gap is the epochs of a shard that a client has missed since its mark. While it is open no answer counts, so the mark stays where it was asked about.
type gap struct {
	ask    frame.BaseAsk
	askAt  [charter.Seats]time.Duration
	said   [charter.Seats]bool
	denied int
}

// noteGap is for a shard's new epoch, whose members are asked afresh.
func (s *Session) noteGap(h *shard) {
	m, was := &h.mark, h.gap
	if h.gap = nil; m.Point.Index == 0 || m.Alarm != "" || h.newest() <= m.Epoch || h.epochNumbered(m.Epoch+1) != nil {
		return
	}
	if h.gap = (&gap{ask: frame.BaseAsk{Shard: h.id, Era: m.Era, After: m.Epoch}}); was == nil {
		s.gaps = append(s.gaps, h)
	}
	s.askForBase(h, s.host.Now())
}

func (s *Session) tickGaps(now time.Duration) {
	s.gaps = slices.DeleteFunc(s.gaps, func(h *shard) bool { return h.gap == nil })
	for _, h := range s.gaps {
		s.askForBase(h, now)
	}
}

func (s *Session) askForBase(h *shard, now time.Duration) {
	g := h.gap
	for seat, id := range h.epoch().Seats.Servers() {
		if !g.said[seat] && now >= g.askAt[seat] {
			g.askAt[seat] = now + s.gapPatience(h)
			s.send(id, &g.ask)
		}
	}
}

func (s *Session) gapPatience(h *shard) time.Duration {
	if h.count > 0 {
		return minPatience
	}
	return followEvery
}

func (s *Session) takeBase(from charter.ID, f *frame.Base, now time.Duration) {
	h := &s.shards[f.Shard]
	g := h.gap
	if g == nil || g.ask != f.BaseAsk || !h.epoch().Seats.Has(from) || g.said[h.epoch().Seats.Of(from)] {
		return
	}
	if g.said[h.epoch().Seats.Of(from)] = true; f.Epoch != 0 && f.Index < h.mark.Point.Index {
		g.denied++
	}
	answered := len(slices.DeleteFunc(slices.Clone(g.said[:]), func(said bool) bool { return !said }))
	switch {
	case g.denied == 2:
		h.gap = nil
		s.raiseAlarm(h, fmt.Sprintf("two members say that entry %d, which was final in epoch %d, did not outlast that epoch", h.mark.Point.Index, h.mark.Epoch))
	case answered-g.denied == 2:
		h.gap, h.mark.Epoch = nil, h.newest()
		s.restart(h, now)
	}
}
