package replica

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/wire"
)

// After a fork one honest replica gives way to the other, and is refilled by it. Meanwhile that other has the only
// honest copy of records that were confirmed long before. If it is lost or evicted, the firms must have something to name.
//
// So a replica that gives way starts empty, as if blank, but keeps its old log as a fallback until it has reached its floor.
// Under a later waiver it may go back to that. A checkpoint holds only the fallback's digest. The opening that goes back brings
// the rest, so a replay sees to it that a rogue can go back only to what it really had.

var errFalseFallback = fmt.Errorf("%w, and may bring back only the state in which its replica gave way, after a waiver", ErrOutOfTurn)

// HasFallback reports whether the replica has given way, and has not been refilled since.
func (r *Replica) HasFallback() bool { return r.fallback != wire.Hash{} }

// MayFallBack reports whether an opening may go back to the fallback, as the firms have signed a waiver since.
// That must be the present roster, or else the log would have to show the moves after it.
func (r *Replica) MayFallBack() bool {
	roster := r.edition.Roster
	return r.HasFallback() && roster.Waiver() > r.fallbackWaiver && (r.membership == outside || roster.Number == roster.Waiver()<<32)
}

// giveWay empties the replica within its line. It keeps the first fallback if there is one, as no later log had reached its floor.
func (r *Replica) giveWay() {
	was := r.kept
	if !r.HasFallback() {
		r.lead, r.offer, r.pending = NoSeat, nil, pending{}
		r.compact(r.rootIndex)
		state := r.kept.append(nil)
		was.fallback, was.fallbackWaiver = wire.Sum(state), r.edition.Roster.Waiver()
		if r.keeper != nil {
			r.giveUp(0)
			r.fail(r.keeper.GaveWay(state))
			r.log = raftLog{} // so that nothing is discarded
		}
	}
	r.empty(&Input{Lost: true, Edition: &was.edition})
	r.line, r.fallback, r.fallbackWaiver = was.line, was.fallback, was.fallbackWaiver
	r.membership, r.installed = min(r.membership, was.membership), r.position
}

// fallBack takes up the log that was given up.
func (r *Replica) fallBack(state []byte) {
	if !r.MayFallBack() || wire.Sum(state) != r.fallback {
		r.err = errFalseFallback
		return
	}
	old, err := parseCheckpoint(slices.Clone(state))
	if r.fail(err); err != nil {
		return
	}
	if r.keeper != nil {
		r.fail(r.keeper.FellBack())
	}
	r.log, r.commit, r.rootIndex, r.root, r.rootTable = old.log, old.commit, old.rootIndex, old.root, old.rootTable
	r.term, r.vote, r.installed = max(r.term, old.term), r.seat, r.position
	for seat := range r.peers {
		r.peers[seat].acked = old.peers[seat].acked
	}
	r.dropFallback()
	r.acceptLoss()
}

func (r *Replica) dropFallback() { r.fallback, r.fallbackWaiver = wire.Hash{}, 0 }
