package member

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/wire"
)

// A former member may have a shard's last records, and yet no place: it was a reserve, or an amendment has changed the candidates.
// The ledger is secret from other servers, so it shows a certified epoch in which it sat.

// formerSeat returns the encoding of such an epoch, or nil if the server has a place or has found none among its receipts.
func (f *filler) formerSeat() []byte {
	m := f.m
	if m.standing.self >= 0 {
		return nil
	}
	for f.satIn == nil {
		kept, ok := m.copy.FinalAfter(f.searchedTo)
		if !ok {
			break
		}
		final, r := new(epoch.Final), wire.NewReader(kept.Proof)
		if final.Read(r); r.Done() == nil && !final.IsInherited(m.srv.Checker.Charter()) && final.Epoch.Seats.Has(m.srv.Self.Server) {
			f.satIn = final.Epoch.Append(nil)
		}
		f.searchedTo = kept.Index
	}
	return f.satIn
}

// hasSat reports whether some bytes are a certified epoch of this shard, in which a server had a seat.
func (m *Member) hasSat(server charter.ID, shown []byte) bool {
	e, r := new(epoch.Certified), wire.NewReader(shown)
	e.Read(r)
	return r.Done() == nil && e.Shard == m.shard && e.Seats.Has(server) && e.Check(m.srv.Checker) == nil
}
