package session

import (
	"bytes"
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A client's high-water marks outlast its restart in one file, and its changes since that was saved in records of the same form:
//
//	file      = checksum[32] "ledgerwatch high water 4" union[32], and then for each shard: number, edition, reached, confirmed, lost, reusable
//	reusable  = from through
//	milestone = false, or: true revision print[16] waiver stream stream confirmed
const highWaterMagic = "ledgerwatch high water 4"

// ErrHighWater reports a Config whose HighWater cannot be used.
var ErrHighWater = errors.New("the record of how far each shard had got is damaged, or is of another union")

func (s *Session) highWaterHeader() []byte {
	union := s.charter().Union()
	return append([]byte(highWaterMagic), union[:]...)
}

// TakeHighWater returns the HighWater for the Config of a later run, or nil if it is as it was at the last call.
func (s *Session) TakeHighWater() []byte {
	if !s.revised {
		return nil
	}
	s.revised = false
	return s.encodeHighWater(s.shards)
}

// TakeHighWaterChanges is TakeHighWater for only those shards whose marks have changed since its own last call.
// A later run gives what it returns to [Session.RecoverHighWater].
func (s *Session) TakeHighWaterChanges() []byte {
	if len(s.untaken) == 0 {
		return nil
	}
	for _, h := range s.untaken {
		h.water.untaken = false
	}
	file := s.encodeHighWater(s.untaken)
	s.untaken = s.untaken[:0]
	return file
}

func (s *Session) encodeHighWater(shards []*shard) []byte {
	body := s.highWaterHeader()
	for _, h := range shards {
		if h != nil {
			body = wire.AppendUint(wire.AppendUint(body, h.id), h.water.edition)
			for _, m := range h.water.milestones() {
				body = appendMilestone(body, *m)
			}
			body = wire.AppendUint(wire.AppendUint(body, h.water.reusable.from), h.water.reusable.through)
		}
	}
	checksum := wire.Sum(body)
	return append(checksum[:], body...)
}

// RecoverHighWater takes over the marks that an earlier run saved, in any order: of each shard's, the last edition counts.
// It comes before any call.
func (s *Session) RecoverHighWater(file []byte) error {
	r, header := wire.NewReader(file), s.highWaterHeader()
	checksum := r.Hash()
	if checksum != wire.Sum(r.Rest()) || !bytes.Equal(r.Fixed(len(header)), header) {
		return ErrHighWater
	}
	for len(r.Rest()) > 0 && r.Err() == nil {
		h := s.shard(charter.Shard(r.UintBelow(uint64(len(s.shards)))))
		edition, reached, confirmed, lost := r.Uint(), readMilestone(r), readMilestone(r), readMilestone(r)
		span := reusable{from: r.Uint(), through: r.Uint()}
		if w := &h.water; edition >= w.edition {
			s.unsettle(h)
			w.edition, w.reached, w.confirmed, w.lost, w.reusable = edition, reached, confirmed, lost, span
		}
	}
	if r.Done() != nil {
		return ErrHighWater
	}
	return nil
}

func appendMilestone(b []byte, m *milestone) []byte {
	if b = wire.AppendBool(b, m != nil); m == nil {
		return b
	}
	b = wire.AppendUint(m.point().Append(b), m.waiver)
	return wire.AppendBool(m.signers[1].Append(m.signers[0].Append(b)), m.confirmed)
}

func readMilestone(r *wire.Reader) *milestone {
	if !r.Bool() {
		return nil
	}
	m := &milestone{revision: r.Uint()}
	r.Fill(m.print[:])
	m.waiver = r.Uint()
	m.signers[0].Read(r)
	m.signers[1].Read(r)
	m.confirmed = r.Bool()
	return m
}
