package dispute

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A move takes two of a shard's three seats, and two such pairs may have only a rogue in common.
//
// Attack: while the honest replicas are apart, the rogue joins each in moving the other's seat. Each side then
// has three replicas that confirm its writes, and one side's must be given up.
//
// Defence: a shard serves as soon as a seat has moved, but its replicas confirm nothing until the move is
// approved, which is when a third party has stored it. That is the server that left or, since it may be gone
// for good, the move's arbiter. A member never stores the rival of a move that it has, and a stayer that has
// stored one move certifies no other. So at most one of two rivals is ever approved.

// approvals has, for each shard, the number of the roster up to which all moves are approved. It is not
// stored: a server that restarts asks again.
type approvals map[charter.Shard]uint64

// Approved reports whether all of a shard's moves since its last waiver are approved.
func (d *Tracker) Approved(shard charter.Shard) bool {
	_, _, awaited := d.awaitedMove(shard)
	return !awaited
}

// awaitedMove returns the rosters before and after the first of a shard's moves that is not approved.
func (d *Tracker) awaitedMove(shard charter.Shard) (from, to charter.Roster, ok bool) {
	c := d.charter()
	newest := c.Roster(shard)
	first := max(d.approvals[shard], newest.Waiver()<<32)
	if first >= newest.Number {
		return from, to, false
	}
	from, _ = c.Numbered(shard, first)
	to, _ = c.Numbered(shard, first+1)
	return from, to, true
}

// approvers returns who may approve a move: its leaver and its arbiter.
func (d *Tracker) approvers(shard charter.Shard, from, to charter.Roster) (ids []charter.ID) {
	for seat, id := range from.Seats {
		if to.Seats[seat] != id {
			ids = append(ids, id)
		}
	}
	// If an arbiter is the rogue, the replicas are honest and make no rivals. So it is safe to pass over one that is exposed.
	arbiters := slices.DeleteFunc(d.charter().Arbiters(shard, from), d.Shunned)
	return append(ids, arbiters[:min(len(arbiters), 1)]...)
}

// SeekApproval asks for the approval of a shard's next move, if one lacks it. Whoever has ever held the
// shard calls it every second or so, as a client may still take it for a witness.
func (d *Tracker) SeekApproval(shard charter.Shard) {
	from, to, awaited := d.awaitedMove(shard)
	if !awaited {
		return
	}
	approvers := d.approvers(shard, from, to)
	if slices.Contains(approvers, d.Signer.Member) {
		d.approve(shard, to)
		return
	}
	for _, id := range slices.DeleteFunc(approvers, d.Ended) {
		d.World.Send(transport.Peer{Member: id}, &frame.Approval{Shard: shard, Roster: to, Asks: true})
	}
}

func (d *Tracker) approve(shard charter.Shard, through charter.Roster) {
	d.approvals[shard] = through.Number
	d.SeekApproval(shard)
}

func (d *Tracker) receiveApproval(sender transport.Peer, f *frame.Approval) {
	switch from, to, awaited := d.awaitedMove(f.Shard); {
	case f.Asks && d.charter().Knows(f.Shard, f.Roster):
		d.World.Send(sender, &frame.Approval{Shard: f.Shard, Roster: f.Roster})
	case f.Asks:
		d.Inquire(sender)
	case awaited && f.Roster == to && slices.Contains(d.approvers(f.Shard, from, to), sender.Member):
		d.approve(f.Shard, to)
	}
}
