package closing

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
)

// A Ledger is a member's own line of entries.
type Ledger interface {
	// Has reports whether the line passes through a point.
	Has(reference.Point) bool
}

// MaySign is the rule for signing a base. The member's ledger must pass through the epoch's base, then through the last entry
// that it has vouched for, and then through the new base. One that has vouched for nothing gives the epoch's base as that entry.
func MaySign(e *epoch.Epoch, l Ledger, vouched, base reference.Point) bool {
	inOrder := e.Base.Index <= vouched.Index && vouched.Index <= base.Index
	return inOrder && l.Has(e.Base) && l.Has(vouched) && l.Has(base)
}

// MayLeaveOut is the one exception to [MaySign]: whether an excuse lets a member forget that it has vouched for an entry, and for all after it.
func MayLeaveOut(e *epoch.Epoch, member charter.ID, entry reference.Point, x *epoch.Excuse) bool {
	return x != nil && x.Fits(e, member) && entry.Index > e.Base.Index && x.Point().Index == entry.Index && x.Point() != entry
}
