package session

import (
	"cmp"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// If two or three of a shard's disks go back together, no server may be left that knows. Only
// the clients do, so each remembers how far it has seen every shard get, and holds later results against that.
//
// Every result names a point of the shard's log, which both its signers have signed. The client accepts one only if that log is known to
// pass through the newest point that it was shown, and through the newest that was confirmed. A lower index shows at once that the shard has gone back.
// Otherwise the result must come from streams that are known to have those points, or the holders are asked (lookback.go).
//
// The client sends a shard that has gone back nothing, until the firms waive the loss or a proof explains it.

// A milestone is a point of a shard's log that two servers have told the client of.
type milestone struct {
	revision  uint64
	print     replica.Print
	waiver    uint64 // the last that those two knew of
	signers   [2]chain.Stream
	position  uint64          // of the reply in the first of those streams, or 0 if it is from an earlier run
	heirs     [2]chain.Stream // later streams that were found to have it
	confirmed bool
	excused   uint64       // 0, or one more than the last waiver that was known when its loss was excused: see [Session.noteExcused]
	receipt   *heldReceipt // while it may yet be confirmed
}

func (m *milestone) point() replica.ShortPoint {
	return replica.ShortPoint{Index: m.revision, Print: m.print}
}

// highWater is how far a client has seen one shard get. Each milestone may be nil.
type highWater struct {
	reached   *milestone // the highest
	confirmed *milestone // the highest that is confirmed, which stands if a proof excuses the other
	lost      *milestone // one that the shard was then found to lack

	known [charter.Seats]chain.Stream // see [shard.know]

	reusable     reusable
	toldOfWaiver uint64 // the last that a receipt has named, which the charter may yet lack

	edition   uint64    // rises with every change to those, across runs too
	lookback  *lookback // that is under way
	undecided *lookback // the last, if its time ran out
	listed    bool      // among the Session's unsettled shards
	untaken   bool      // among its shards whose changes have yet to be taken
}

func (w *highWater) milestones() [3]**milestone {
	return [...]**milestone{&w.reached, &w.confirmed, &w.lost}
}

// highWaters is what a Session keeps about the high-water marks of all shards.
type highWaters struct {
	unsettled []*shard // Tick has work to do on these
	revised   bool     // since they were last taken for saving
	untaken   []*shard // revised since the last TakeHighWaterChanges
}

// binds reports whether a shard must still have a milestone. Only what came after it can excuse its loss: a waiver, or a proof against one
// of its own signers, who were not exposed when it was accepted. No fork undoes what is confirmed, so no proof excuses that.
func (s *Session) binds(m *milestone) bool {
	if m == nil || s.charter().Roster(m.signers[0].Shard).Waiver() > m.waiver {
		return false
	}
	return m.confirmed || !s.exposed(m.signers[0].Server) && !s.exposed(m.signers[1].Server)
}

func (s *Session) goneBack(h *shard) bool { return s.binds(h.water.lost) }

// isInStreamsOf reports whether both signers of a result are known to have the milestone. One of them is honest.
func (m *milestone) isInStreamsOf(shown *milestone) bool {
	has := func(stream chain.Stream) bool {
		return slices.Contains(m.signers[:], stream) || slices.Contains(m.heirs[:], stream)
	}
	return has(shown.signers[0]) && has(shown.signers[1])
}

// leadsOnTo reports whether the milestone's leader has signed a result in the same stream, and later than the milestone that its call began after.
// A result that is to take the milestone's place must be later than that itself, however old its call.
func (m *milestone) leadsOnTo(shown, after *milestone) bool {
	if leader := shown.signers[0]; m.signers[0] != leader {
		return false
	} else if shown.revision > m.revision || after != nil && after.signers[0] != leader {
		after = m
	}
	return after == nil || after.position != 0 && after.position < shown.position
}

// mayLack reports whether a result that the milestone has overtaken may be of another branch. Such a result is not remembered, and the
// holders are not asked about it. So it must be from the milestone's own two streams, or from earlier in its leader's, where a fork would show.
func (m *milestone) mayLack(shown *milestone) bool {
	overtaken := shown.revision <= m.revision && shown.point() != m.point()
	earlier := shown.signers[0] == m.signers[0] && shown.position < m.position
	return overtaken && !earlier && shown.signers != m.signers
}

// milestoneOf returns what a result with two signatures says of its shard.
func milestoneOf(p *frame.Parcel, receipt *heldReceipt) *milestone {
	item := &p.Items[receipt.point]
	return &milestone{
		revision: item.Reply.Point().Index, print: item.Reply.Print, waiver: uint64(item.Reply.Waiver),
		signers: [...]chain.Stream{p.Seal.Stream(receipt.point), item.Ack.Authenticator.Stream}, position: p.Seal.Points[receipt.point].Position, receipt: receipt,
	}
}

// follows reports whether a result with two signatures goes on from all that the client has been told of its shard, and if so notes
// how far it has got. Otherwise the call is put off. Trying it again is safe, and a write then gets the result that it had.
func (s *Session) follows(c *call, bringer charter.ID, p *frame.Parcel, receipt *heldReceipt) bool {
	if !chain.Accountable || s.Credulous {
		return true
	}
	h, w, shown := c.shard, &c.shard.water, milestoneOf(p, receipt)
	s.settle(h, c.after[0]) // Tick does so only while it is the highest
	beyond := slices.IndexFunc(c.after[:], func(m *milestone) bool { return s.binds(m) && shown.revision < c.leastAfter(m.revision) })
	switch sought := s.mustShow(w, c.after[0], shown); {
	case s.goneBack(h):
	case w.reached != nil && shown.waiver < w.reached.waiver:
		c.why = "it was answered by servers that have yet to hear of a waiver"
	case beyond >= 0:
		s.noteLost(h, c.after[beyond])
	case c.after[0] != w.reached && s.binds(w.reached) && w.reached.mayLack(shown):
		c.why = "its result came after a newer one from other servers"
	case sought != nil:
		c.why = whyLookingBack
		s.lookBack(h, sought, shown, bringer, p, receipt.point)
	default:
		h.know(shown.signers)
		s.noteReached(h, shown)
		return true
	}
	if c.at != nil && c.at.id == p.Seal.Server {
		s.land(c)
		c.backOff(s.Host.Now())
	}
	return false
}

// leastAfter returns the lowest revision that a true result of the call can have, if its shard had reached one when it began.
func (c *call) leastAfter(reached uint64) uint64 {
	if c.request.Op == replica.Get {
		return reached
	}
	return reached + 1
}

func (s *Session) noteReached(h *shard, shown *milestone) {
	h.water.toldOfWaiver = max(h.water.toldOfWaiver, shown.waiver)
	s.noteExcused(h)
	switch old := h.water.reached; {
	case !s.binds(old) || shown.revision > old.revision:
	case shown.point() == old.point() && old.heirs != [2]chain.Stream{}: // so that the heirs are saved
		shown.confirmed = old.confirmed
	default:
		return
	}
	h.water.reached = shown
	s.unsettle(h)
}

// noteConfirmed is told of a stream's accepted result that both witnesses have confirmed. Both have committed its point.
func (s *Session) noteConfirmed(stream chain.Stream, receipt *heldReceipt) {
	reply, err := replica.ParseReply(receipt.entry)
	if err != nil || !reply.Status.Succeeded() || s.Credulous {
		return
	}
	h, m := s.shard(stream.Shard), &milestone{revision: reply.Point().Index, print: reply.Print, waiver: uint64(reply.Waiver), confirmed: true}
	m.signers = [...]chain.Stream{stream, {Server: cmp.Or(receipt.countersigner, s.charter().Residents(h.id, stream.Server)[0]), Shard: h.id, Number: 1}}
	if old := h.water.confirmed; s.binds(m) && (!s.binds(old) || m.revision > old.revision) {
		h.water.confirmed = m
		s.revise(h)
	}
}

func (s *Session) noteLost(h *shard, m *milestone) {
	h.water.lost = m
	s.unsettle(h)
	s.Logger.Warn("a shard has gone back behind what this client was told, and is refused until a proof explains that or the firms sign a waiver; see `ledgerwatch status`",
		"shard", h.id, "revision", m.revision)
}

// whyGoneBack is the reason that a call to a shard which has gone back is given.
func (w *highWater) whyGoneBack() string {
	return fmt.Sprintf("it has gone back behind revision %d, which this client was told of; unless a proof of a fork follows, disks were lost, and `ledgerwatch status` names the waiver that it needs", w.lost.revision)
}

func (s *Session) unsettle(h *shard) {
	if s.revise(h); !h.water.listed {
		h.water.listed, s.unsettled = true, append(s.unsettled, h)
	}
}

// revise notes that a shard's milestones have changed, and must be saved.
func (s *Session) revise(h *shard) {
	s.revised = true
	if h.water.edition++; !h.water.untaken {
		h.water.untaken, s.untaken = true, append(s.untaken, h)
	}
}

// tickHighWaters follows up the shards whose milestones are not settled.
func (s *Session) tickHighWaters() {
	s.unsettled = slices.DeleteFunc(s.unsettled, func(h *shard) bool {
		w := &h.water
		s.tickLookback(h)
		s.tickLost(h)
		w.listed = w.lost != nil || w.lookback != nil
		for _, m := range w.milestones() {
			if s.settle(h, *m); *m != nil && (*m).receipt != nil {
				w.listed = true
			}
		}
		return !w.listed
	})
}

// tickLost asks for news that would excuse a shard's loss, and takes the shard back once there is some.
func (s *Session) tickLost(h *shard) {
	switch {
	case s.goneBack(h):
		s.inquireAnywhere()
	case h.water.lost != nil:
		s.Logger.Info("a waiver or a proof explains why a shard went back, so it is used again", "shard", h.id)
		h.water.lost = nil
		s.revise(h)
	}
}

// settle lets go of a milestone's receipt once that has its verdict, or has left memory.
func (s *Session) settle(h *shard, m *milestone) {
	if m == nil || m.receipt == nil {
		return
	}
	if r := m.receipt; r.missed || r.shelved {
		m.receipt = nil
	} else if r.left == 0 {
		m.receipt, m.confirmed = nil, m.confirmed || r.confirmsPoint()
		s.revise(h)
	}
}

// A Rollback is a Shard that lacks a Revision which two servers, its Signers, had told the client of.
type Rollback struct {
	Shard    charter.Shard
	Revision uint64
	Signers  [2]charter.ID
}

// Rollbacks lists the shards that the client refuses because they have gone back.
func (s *Session) Rollbacks() (list []Rollback) {
	for _, h := range s.unsettled {
		if m := h.water.lost; s.binds(m) {
			list = append(list, Rollback{h.id, m.revision, [...]charter.ID{m.signers[0].Server, m.signers[1].Server}})
		}
	}
	return list
}
