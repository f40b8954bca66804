package member

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/wire"
)

// A former member may have a shard's last records, and need the ledger that leads on from them.
// That is secret from other servers, so it shows a certified epoch in which its firm sat.

// noteSeat keeps an epoch if it is such a one.
func (f *filler) noteSeat(e *epoch.Certified) {
	if e.Number > 0 && f.m.isFirmAmong(f.m.srv.Self.Server, e.Seats.Servers()) {
		f.satIn = e
	}
}

// seatToSave returns that epoch, or nil if it is the present one, or if the firm may still go back to a program that could not read it.
func (f *filler) seatToSave() *epoch.Certified {
	if f.satIn == f.m.epoch || f.m.srv.Checker.Charter().Rules() < charter.FourthRules {
		return nil
	}
	return f.satIn
}

// formerSeat returns its encoding, or nil if the server has kept none, and has found none among its receipts.
func (f *filler) formerSeat() []byte {
	m := f.m
	if m.seat() >= 0 || m.IsHome() {
		return nil
	}
	for f.satIn == nil {
		kept, ok := m.copy.FinalAfter(f.searchedTo)
		if !ok {
			return nil
		}
		final, r := new(epoch.Final), wire.NewReader(kept.Proof)
		if final.Read(r); r.Done() == nil && !final.IsInherited(m.srv.Checker.Charter()) {
			f.noteSeat(final.Epoch)
		}
		f.searchedTo = kept.Index
	}
	return f.satIn.Append(nil)
}

// hasSat reports whether some bytes are a certified epoch of this shard, in which a server's firm had a seat. The server may have a new key since.
func (m *Member) hasSat(server charter.ID, shown []byte) bool {
	e, r := new(epoch.Certified), wire.NewReader(shown)
	e.Read(r)
	if r.Done() != nil || e.Shard != m.shard || !m.isFirmAmong(server, e.Seats.Servers()) {
		return false
	}
	return e.Check(m.srv.Checker.At(e.Decision.Certificate.Version)) == nil // that may be of a union which this one succeeds
}

// mayHaveCopy reports whether a server may have records, and yet no seat to show. One that was once at home may.
// So may any that can stand in, if its disk may be from before rules 4, which kept no such epoch.
func (m *Member) mayHaveCopy(server charter.ID) bool {
	union := m.srv.Checker.Charter()
	mayHaveOldDisk := epoch.First(union, m.shard).Base.Index > 0 && union.Predecessor().Rules() < charter.FourthRules
	if union.Rules() < charter.FourthRules || mayHaveOldDisk {
		return m.standing.placeOf(server) >= 0 || m.isDraining(server)
	}
	for version := range union.Version() {
		if m.isFirmAmong(server, union.At(version).Home(m.shard)) {
			return true
		}
	}
	return false
}

func (m *Member) isFirmAmong(server charter.ID, servers [charter.Seats]charter.ID) bool {
	union := m.srv.Checker.Charter()
	return slices.ContainsFunc(servers[:], func(id charter.ID) bool {
		return union.Is(id, charter.Server) && union.Member(id).Firm == union.Member(server).Firm
	})
}
