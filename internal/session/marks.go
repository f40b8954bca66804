package session

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Within an era a ledger never goes back, unless more members are faulty than the design allows: say, all three are put on old disks.
//
// Defence: a client marks the newest entry that it knows to be final. If a later base or a later call's receipt is behind that,
// it raises an alarm, and refuses the shard until the firms have signed a `recover`, which begins a new era.
//
// Limit: a client sees only the ends of ledgers. It misses a loss if the ledger has grown past its mark again within the
// same epoch, or if the members do not remember the next epoch's base (gaps.go).

// A Mark is how far a client has seen a shard's ledger get.
type Mark struct {
	Shard charter.Shard
	Era   int
	Epoch uint64          // of the receipt that showed it
	Point reference.Point // the hash is zero if a read showed only which entry wrote its record
	Alarm string          // why the shard is refused, if it is
}

const maxAlarm = 1 << 10

// Append appends the mark's encoding, which is its fields in order.
func (m *Mark) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendCount(wire.AppendUint(b, m.Shard), m.Era), m.Epoch)
	return wire.AppendBytes(m.Point.Append(b), []byte(m.Alarm))
}

// Read decodes the mark.
func (m *Mark) Read(r *wire.Reader) {
	m.Shard, m.Era, m.Epoch = epoch.ReadShard(r), int(r.Uint32()), r.Uint()
	m.Point.Read(r)
	m.Alarm = string(r.Bytes(maxAlarm))
}

// isLostAt reports whether a ledger that ends at p cannot hold the marked entry.
func (m *Mark) isLostAt(p reference.Point) bool { return p.Index < m.Point.Index || m.clashesWith(p) }

func (m *Mark) clashesWith(p reference.Point) bool {
	bothKnown := m.Point.Hash != wire.Hash{} && p.Hash != wire.Hash{}
	return p.Index == m.Point.Index && bothKnown && p.Hash != m.Point.Hash
}

// Marks returns the marks of all shards that have one, for a later run's [Config].
func (s *Session) Marks() (list []Mark) {
	for i := range s.shards {
		if m := s.shards[i].mark; m.Point.Index > 0 || m.Era > 0 || m.Alarm != "" {
			list = append(list, m)
		}
	}
	return list
}

func (s *Session) restoreMarks(list []Mark) error {
	for _, m := range list {
		if int(m.Shard) >= len(s.shards) {
			return fmt.Errorf("there is a mark for shard %d, and the union has %d shards", m.Shard, len(s.shards))
		}
		s.shards[m.Shard].mark = m
	}
	return nil
}

// markReceipt holds a call's receipt against the mark, and moves the mark up to it.
func (s *Session) markReceipt(c *call, e *epoch.Certified, v *epoch.Vouches, result *reference.Result) {
	h, point := c.shard, v.Agreed().Point
	// The request's nonce is fresh, so no entry that was final before it left can hold it. A later era may use those indexes again.
	if e.Era == c.request.Era && point.Index <= c.after || e.Number >= h.mark.Epoch && h.mark.clashesWith(point) {
		s.raiseAlarm(h, fmt.Sprintf("epoch %d has answered a new call at entry %d, though entry %d was final before", e.Number, point.Index, h.mark.Point.Index))
		return
	}
	if !v.Synced() { // An entry of reads may be left out of a base, but not those that wrote what it read.
		point = reference.Point{Index: max(result.Record.Index, result.Heads.OfShard.Index)}
	}
	s.raiseMark(h, e, point)
}

// raiseMark notes that an entry was final in an epoch.
func (s *Session) raiseMark(h *shard, e *epoch.Certified, point reference.Point) {
	seen := Mark{Shard: h.id, Era: e.Era, Epoch: e.Number, Point: point}
	if point.Index > h.mark.Point.Index {
		h.mark = seen
	}
	s.checkBases(h, &seen)
}

// markEpoch holds a shard's new epoch against the mark. A new era wipes the slate.
func (s *Session) markEpoch(h *shard) {
	if era := h.epoch().Era; era > h.mark.Era {
		h.mark = Mark{Shard: h.id, Era: era}
	}
	s.checkBases(h, &h.mark)
	s.noteGap(h)
}

func (s *Session) checkBases(h *shard, m *Mark) {
	for _, e := range h.epochs {
		if e != nil && e.Era == m.Era && e.Number > m.Epoch && m.isLostAt(e.Base) {
			s.raiseAlarm(h, fmt.Sprintf("epoch %d begins at entry %d, without entry %d, which was final in epoch %d", e.Number, e.Base.Index, m.Point.Index, m.Epoch))
		}
	}
}

func (s *Session) raiseAlarm(h *shard, why string) {
	if h.mark.Alarm != "" {
		return
	}
	h.mark.Alarm = why
	s.logger.Error("a shard has gone back, and this client refuses it until the firms sign a `recover` for it", "shard", h.id, "why", why)
	s.giveUpShard(h, ErrGoneBack, why)
}
