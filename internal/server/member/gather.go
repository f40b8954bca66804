package member

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// This file is for a shard whose closers have lost their disks before anybody else had the base. Each acknowledged write
// is still with the third member of the last epoch that served, in its tail. If that was a stand-in, the records are elsewhere.

// lastServed returns the epoch of the copy's newest receipt, or nil. A member stores a receipt of an epoch before it vouches for any write there.
func (m *Member) lastServed() *epoch.Certified {
	final, r := new(epoch.Final), wire.NewReader(m.copy.Final().Proof)
	if final.Read(r); r.Done() != nil || final.IsInherited(m.srv.Checker.Charter()) {
		return nil
	}
	return final.Epoch
}

// seatOfDisk returns the seat that this server had in an epoch, perhaps under an earlier key, or -1.
func (m *Member) seatOfDisk(e *epoch.Certified) int {
	return slices.IndexFunc(e.Seats[:], func(p chain.Process) bool {
		return p.Server == m.srv.Self.Server || m.srv.Checker.Charter().Replaces(m.srv.Self.Server, p.Server) || m.srv.HasTakenOver(p.Server)
	})
}

// A foundTail saves a second search of the log, while the ledger stays as it is.
type foundTail struct {
	head, final reference.Point
	tail        ranking.Tail
}

// ownTail returns the one that this disk has vouched for in that epoch, or nil.
func (m *Member) ownTail() ranking.Tail {
	served, own := m.lastServed(), &m.filler.own
	if served == nil || m.seatOfDisk(served) < 0 {
		return nil
	}
	if own.head != m.copy.Head() || own.final != m.copy.Final().Point {
		*own = foundTail{m.copy.Head(), m.copy.Final().Point, tail(m.srv, m.copy, served, m.seatOfDisk(served))}
		if m.copy.Note(own.head.Index).Said == m.srv.Batch() { // that vouch is not in the log yet
			own.head = reference.Point{}
		}
	}
	return own.tail
}

// tail returns the longest that it has of that epoch, its own or another's, or nil.
func (m *Member) tail() ranking.Tail {
	t, s := m.ownTail(), m.filler.salvaged
	if s != nil && (t == nil || s.Point().Index > t.Point().Index) {
		if served := m.lastServed(); served != nil && s[0].Epoch == served.Number {
			return s
		}
	}
	return t
}

// salvage takes a source's tail, if that is longer than its own, and otherwise calls orElse.
//
// Attack: a rogue that has led gives a longer ledger of its own making. Defence: only what a follower has vouched for too is taken.
func (f *filler) salvage(from fetch.Source, orElse func()) {
	m := f.m
	if !m.standing.lacksRecords() || m.lastServed() == nil || m.lastServed().Era != m.epoch.Era { // an earlier era's may have been given up
		orElse()
		return
	}
	f.fetch.Tail(from, m.srv.Checker, &m.lastServed().Epoch, func(t ranking.Tail) {
		floor := m.copy.Fixed().Index
		isNews := t.IsSeconded() && t.Point().Index > floor && f.maySalvage(from.Server, t)
		if own := m.tail(); !isNews || own != nil && own.Point().Index >= t.Point().Index {
			orElse()
			return
		}
		f.fetch.Entries(from, fetch.Stretch{To: t.Point(), Floor: floor, Own: m.copy}, func(entries []*reference.Entry, ok bool) {
			if ok = ok && (len(entries) == 0 || m.copy.Has(entries[0].Before())); ok {
				m.splice(entries)
				f.salvaged = t
			}
			f.ended(ok)
		})
	})
}

// maySalvage reports whether a tail may be on the way to the base, or is of the present epoch.
// The latter is left to the member that has it, unless that is under a new key, and so can be no survivor.
func (f *filler) maySalvage(source charter.ID, t ranking.Tail) bool {
	m := f.m
	if t[0].Epoch == m.epoch.Number {
		_, _, hasGap := m.copy.Gap() // beyond which it could be no base, and would only freeze the copy
		return !m.isSeated() && !hasGap && m.srv.Checker.Charter().Replaces(source, t.Holder())
	}
	return !m.hasBase() && t.Point().Index < m.epoch.Base.Index
}

// gather takes what a source has short of the base: its newest receipt, its tail, or a part of the gap before those.
// A member that has the base keeps to its own ledger.
func (f *filler) gather(from fetch.Source, final *epoch.Final) {
	m := f.m
	switch {
	case f.fetch.WasOverdue():
		f.ended(false)
	case m.isSeated() && m.hasBase():
		f.bridgeInstead(from)
	case !m.standing.lacksRecords() || m.isSeated() && (m.copy.Ran().Index == 0 || f.isUnproven()):
		f.ended(false)
	default:
		if f.fits(final) && final.Epoch.Era == m.epoch.Era {
			f.jump(final)
		}
		f.salvage(from, func() { f.bridgeInstead(from) })
	}
}
