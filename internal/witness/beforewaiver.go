package witness

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A waiver does not say how far the server that it replaces had come. So a read which that one has signed is known to be recent
// only if the third replica confirms it under the roster before the waiver (internal/session/recent.go).
//
// A client may ask too late for that. A witness that stays therefore notes what it would have confirmed just before it learnt
// of the waiver, and still confirms that under the old roster. Such a verdict says no more than one that was slow on its way.
//
// Attack: the replaced server goes on signing reads with a rogue, which then shows them to this witness. Defence: the note never grows.
//
// Limit: the note is in memory, and is of the last waiver only.

// noteWaiver is called when a shard has another roster, before the witness follows that.
func (w *Witness) noteWaiver(s *shard, next charter.Roster) {
	last := s.lineage
	s.lineage = w.charter().Lineage(s.id, next.Number)
	if next.Waiver() == (charter.Roster{Number: last.Number}).Waiver() {
		return
	}
	stays := s.seated && slices.Contains(next.Seats[:], w.Signer.Member)
	notEnacted := stays && w.Own(s.id).Edition().Roster.Number == last.Number
	s.beforeWaiver = last
	for _, a := range s.audits {
		for _, r := range a.verified.runs {
			r.beforeWaiver = nil
			if notEnacted {
				r.beforeWaiver = &frame.Span{From: r.first, Through: min(r.committed, r.last.Position)}
			}
		}
	}
}

// confirmsUnder returns the roster to name for a sighting that is confirmed.
func (w *Witness) confirmsUnder(s *frame.Sighting) charter.Lineage {
	c, id := w.charter(), s.Stream.Shard
	if a := w.find(s.Stream.Server, id); a != nil && a.confirmedBeforeWaiver(s) {
		return a.shard.beforeWaiver
	}
	return c.Lineage(id, c.Roster(id).Number)
}

// confirmedBeforeWaiver reports whether a whole sighting is in the note. That is void once the waiver is known to have missed a move.
func (a *audit) confirmedBeforeWaiver(s *frame.Sighting) bool {
	if len(s.Positions) == 0 || len(s.Reply) > 0 {
		return false
	}
	r := a.verified.covering(s.Stream, s.Positions[0])
	if r == nil || r.beforeWaiver == nil {
		return false
	}
	c, then := a.w.charter(), a.shard.beforeWaiver
	if _, moved := c.Numbered(a.shard.id, then.Number+1); moved || c.Lineage(a.shard.id, then.Number) != then {
		return false
	}
	return r.beforeWaiver.Holds(slices.Min(s.Positions)) && r.beforeWaiver.Holds(slices.Max(s.Positions))
}
