package storage

import (
	"encoding/binary"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
)

// Stamp keeps a witness's stamp on the segment that ends at a position, until that is dropped.
func (s *ShardLog) Stamp(end uint64, stamp evidence.Word) {
	s.log.disk.Set(binary.BigEndian.AppendUint64(positionRow(rowStamp, s.shard, end), uint64(stamp.Member)), stamp.Signature[:])
}

// Stamps returns those on the segment that ends at a position.
func (s *ShardLog) Stamps(end uint64) (stamps []evidence.Word, err error) {
	err = s.log.disk.Scan(positionRow(rowStamp, s.shard, end), positionRow(rowStamp, s.shard, end+1), func(key, value []byte) bool {
		stamp := evidence.Word{Member: charter.ID(lastNumber(key))}
		copy(stamp.Signature[:], value)
		stamps = append(stamps, stamp)
		return true
	})
	return stamps, err
}
