package server

import (
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

func watermarkKey(seats *epoch.Seats) []byte { return seats.Append([]byte{rowWatermark}) }

func (h host) KeepWatermark(seats *epoch.Seats, t reference.Time) {
	if t == 0 {
		h.n.setup.Disk.Delete(watermarkKey(seats))
	} else {
		h.n.setup.Disk.Set(watermarkKey(seats), wire.AppendUint(nil, t))
	}
}

func (h host) KeptWatermark(seats *epoch.Seats) reference.Time {
	row, err := h.n.setup.Disk.Get(watermarkKey(seats))
	_ = h.n.batcher.fail(err) // nothing more is signed
	return reference.Time(wire.NewReader(row).Uint())
}
