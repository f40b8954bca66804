package session

import (
	"bytes"
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A client's high-water marks outlast its restart in one file:
//
//	file      = checksum[32] "ledgerwatch high water 1" union[32], and then for each shard: number, reached, changed, lost
//	milestone = false, or: true revision waiver stream stream confirmed key value[32]
const highWaterMagic = "ledgerwatch high water 1"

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
	body := s.highWaterHeader()
	for _, h := range s.shards {
		if h != nil {
			body = wire.AppendUint(body, h.id)
			for _, m := range h.water.milestones() {
				body = appendMilestone(body, *m)
			}
		}
	}
	checksum := wire.Sum(body)
	return append(checksum[:], body...)
}

func (s *Session) recoverHighWater(file []byte) error {
	if file == nil {
		return nil
	}
	r, header := wire.NewReader(file), s.highWaterHeader()
	checksum := r.Hash()
	if checksum != wire.Sum(r.Rest()) || !bytes.Equal(r.Fixed(len(header)), header) {
		return ErrHighWater
	}
	for len(r.Rest()) > 0 && r.Err() == nil {
		h := s.shard(charter.Shard(r.UintBelow(uint64(len(s.shards)))))
		for _, m := range h.water.milestones() {
			*m = readMilestone(r)
		}
		s.unsettle(h)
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
	b = wire.AppendUint(wire.AppendUint(b, m.revision), m.waiver)
	b = m.signers[1].Append(m.signers[0].Append(b))
	return append(wire.AppendBytes(wire.AppendBool(b, m.confirmed), m.key), m.value[:]...)
}

func readMilestone(r *wire.Reader) *milestone {
	if !r.Bool() {
		return nil
	}
	m := &milestone{revision: r.Uint(), waiver: r.Uint()}
	m.signers[0].Read(r)
	m.signers[1].Read(r)
	m.confirmed, m.key, m.value = r.Bool(), bytes.Clone(r.Bytes(replica.MaxKey)), r.Hash()
	return m
}
