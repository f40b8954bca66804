package session

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// If two or three of a shard's disks go back together, no server may be left that knows. Only
// the clients do, so each remembers how far it has seen every shard get, and holds later results against that.
//
// A result as of a lower revision than one that came before the call began shows at once that the shard has gone back.
// But others' writes can lift the revision again before this client calls. So a result is also accepted only from a stream that
// signed the highest one, and therefore still has its log, or after the shard is found to have kept that log (lookback.go).
//
// The client then sends that shard nothing, until the firms waive the loss or a proof explains it.

// A milestone is a revision that two servers have told the client of.
type milestone struct {
	revision  uint64
	waiver    uint64 // the last that those two knew of
	signers   [2]chain.Stream
	point     replica.Point   // of the log, at or after the revision, which both had; or zero if only one has said so
	claimed   replica.Point   // what that one has said (claims.go)
	heirs     [2]chain.Stream // later streams that were found to have it
	confirmed bool
	receipt   *heldReceipt // while it may yet be confirmed

	// If it is a change: of which key, and the digest of the value that was written.
	key   []byte
	value wire.Hash
}

// highWater is how far a client has seen one shard get. Each milestone may be nil.
type highWater struct {
	reached *milestone // the highest revision as of which it was answered
	changed *milestone // the newest change that it has seen, of a key that it may read
	lost    *milestone // one that the shard was then found to lack

	third chain.Stream // that signed an earlier result, and not that of reached; leaders take turns with their followers

	edition  uint64    // rises with every change to those, across runs too
	lookback *lookback // that is under way
	claim    *claim    // that is being checked
	listed   bool      // among the Session's unsettled shards
	untaken  bool      // among its shards whose changes have yet to be taken
}

func (w *highWater) milestones() [3]**milestone {
	return [...]**milestone{&w.reached, &w.changed, &w.lost}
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

// bindsPoint reports whether a shard's log must still pass through a milestone's point. A confirmation
// is of the result alone, which may hold on both branches of a fork, so a proof against a signer excuses the point.
func (s *Session) bindsPoint(m *milestone) bool {
	return s.binds(m) && m.point.Index != 0 && !s.exposed(m.signers[0].Server) && !s.exposed(m.signers[1].Server)
}

// pointAlone returns a milestone that binds for just as long as this one's point.
func (m *milestone) pointAlone() *milestone {
	return &milestone{revision: m.revision, waiver: m.waiver, signers: m.signers, point: m.point}
}

func (s *Session) goneBack(h *shard) bool { return s.binds(h.water.lost) }

func (m *milestone) sharesStreamWith(other *milestone) bool {
	has := func(stream chain.Stream) bool { return slices.Contains(other.signers[:], stream) }
	return slices.ContainsFunc(m.signers[:], has) || slices.ContainsFunc(m.heirs[:], has)
}

// lookedFor reports whether a lookback has ended, and found nothing against the shard.
func (m *milestone) lookedFor() bool { return m.heirs != [2]chain.Stream{} }

// milestoneOf returns what a result with two signatures says of its shard.
//
// The point is in the acknowledgement, which the leader's signature does not cover. A follower could put any point beside a
// reply, and so have the client refuse a sound shard. So it is only a claim, unless another holder has brought it, which is of another firm.
func (h *shard) milestoneOf(bringer charter.ID, p *frame.Parcel, i int) *milestone {
	item := &p.Items[i]
	ack, _ := replica.ParseMessage(item.Ack.Entry) // decoding has checked it
	m := &milestone{
		revision: item.Reply.Index, waiver: charter.Roster{Number: ack.Roster}.Waiver(),
		signers: [...]chain.Stream{p.Seal.Stream(i), item.Ack.Authenticator.Stream},
	}
	switch point := (replica.Point{Index: ack.Index, Hash: ack.LogHash}); {
	case point.Hash == (wire.Hash{}):
	case bringer != m.signers[1].Server && slices.Contains(h.seats[:], bringer):
		m.point = point
	default:
		m.claimed = point
	}
	return m
}

// follows reports whether a result with two signatures goes on from all that the client has been told of its shard, and if so notes
// how far it has got. Otherwise the call is put off. Trying it again is safe, and a write then gets the result that it had.
func (s *Session) follows(c *call, bringer charter.ID, p *frame.Parcel, receipt *heldReceipt) bool {
	if !chain.Accountable || s.Credulous {
		return true
	}
	h, w, shown := c.shard, &c.shard.water, c.shard.milestoneOf(bringer, p, receipt.point)
	s.settle(h, c.after) // Tick does so only while it is the highest
	switch {
	case s.goneBack(h):
	case w.reached != nil && shown.waiver < w.reached.waiver:
		c.why = "it was answered by servers that have yet to hear of a waiver"
	case s.binds(c.after) && shown.revision < c.leastAfter(c.after.revision):
		s.noteLost(h, c.after)
	case s.bindsPoint(c.after) && shown.revision < c.leastAfter(c.after.point.Index):
		s.noteLost(h, c.after.pointAlone())
	case c.lookback != nil:
		c.lookback.shown = shown
		return true
	case s.mustLookBack(w, shown):
		c.why = "the shard's servers have restarted, and it is not yet known to have kept its records"
		s.lookBack(h, shown)
	default:
		shown.receipt = receipt
		s.noteChange(h, shown, p.Items[receipt.point].Reply)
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
	switch old := h.water.reached; {
	case !s.binds(old) || shown.revision > old.revision:
	case shown.revision == old.revision && (old.lookedFor() || !shown.sharesStreamWith(old) || shown.point.Index > old.point.Index):
		shown.confirmed = old.confirmed
	default:
		return
	}
	if old := h.water.reached; old != nil {
		for _, stream := range old.signers {
			if !slices.Contains(shown.signers[:], stream) {
				h.water.third = stream
			}
		}
	}
	h.water.reached = shown
	s.checkClaim(h)
	s.unsettle(h)
}

// noteChange remembers the change that a reply has made or read, if that is the newest so far.
func (s *Session) noteChange(h *shard, shown *milestone, reply *replica.Reply) {
	revision, value := reply.Record.Revision, reply.Record.Value
	if reply.Changed() {
		revision, value = reply.Index, reply.Request.Value
	} else if !reply.Found() {
		return
	}
	if old := h.water.changed; s.binds(old) && revision <= old.revision || !s.mayRead(reply.Request.Key) {
		return
	}
	change := *shown
	change.revision, change.key, change.value = revision, slices.Clone(reply.Request.Key), value
	h.water.changed = &change
	s.unsettle(h)
}

func (s *Session) mayRead(key []byte) bool { return s.charter().May(s.signer.Member, false, key) }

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
		s.tickClaim(h)
		s.tickLost(h)
		w.listed = w.lost != nil || w.lookback != nil || w.claim != nil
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
		m.receipt, m.confirmed = nil, true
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
