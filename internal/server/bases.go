package server

import (
	"encoding/binary"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/wire"
)

// keptBases is of how many of a shard's epochs a server remembers the base, at least. It keeps twice that at most, but for epochs that it misses.
const keptBases = 2048

func baseKey(s charter.Shard, era int, number uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(numbered(rowBase, uint32(s)), uint32(era)), number)
}

// keepBase remembers where an epoch began, for the clients that miss it. The one before was numbered last.
func (r *rows) keepBase(e *epoch.Epoch, last uint64) {
	if e.Number/keptBases > last/keptBases {
		r.disk.DeleteRange(baseKey(e.Shard, 0, 0), baseKey(e.Shard, e.Era, e.Number-keptBases))
	}
	r.disk.Set(baseKey(e.Shard, e.Era, e.Number), wire.AppendUint(nil, e.Base.Index))
}

func (r *rows) baseAfter(ask *frame.BaseAsk) (*frame.Base, error) {
	answer := &frame.Base{BaseAsk: *ask}
	return answer, r.disk.Scan(baseKey(ask.Shard, ask.Era, ask.After+1), baseKey(ask.Shard, ask.Era+1, 0), func(key, index []byte) bool {
		answer.Epoch, answer.Index = binary.BigEndian.Uint64(key[len(key)-8:]), wire.NewReader(index).Uint()
		return false
	})
}
