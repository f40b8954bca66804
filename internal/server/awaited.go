package server

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/wire"
)

func (h host) KeepAwaited(e *epoch.Epoch, servers []charter.ID) {
	row := wire.AppendList(wire.AppendUint(nil, e.Number), servers, func(id *charter.ID, b []byte) []byte { return wire.AppendUint(b, *id) })
	h.n.rows.disk.Set(numbered(rowAwaited, uint32(e.Shard)), row)
	h.n.batcher.committed = -syncEvery
}

func (h host) Awaited(e *epoch.Epoch) []charter.ID {
	row, err := h.n.rows.disk.Get(numbered(rowAwaited, uint32(e.Shard)))
	r := wire.NewReader(row)
	number := r.Uint()
	servers := wire.ReadList(r, len(row), func(id *charter.ID, r *wire.Reader) { *id = charter.ID(r.Uint32()) })
	if err != nil || row != nil && r.Done() != nil { // any member may have survived
		members := e.Seats.Servers()
		return members[:]
	}
	if number != e.Number {
		return nil
	}
	return servers
}
