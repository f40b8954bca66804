package sim

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// A moveName says which seat of which roster a move vacates.
type moveName struct {
	shard  charter.Shard
	roster uint64
	seat   int
}

// A rosterName is one roster of one shard.
type rosterName struct {
	shard  charter.Shard
	roster charter.Roster
}

// A heldMove is the first move from a roster that an honest member has held.
type heldMove struct {
	by   *member
	next charter.Roster
}

// checkMoves demands that no two honest members ever hold different moves from one roster. That
// holds against one rogue firm, whatever the firms amend. Only two failed seats can break it.
func (w *world) checkMoves(by *member, c *charter.Charter) {
	lostDisk := slices.ContainsFunc(w.servers, func(m *member) bool { return m.lostDisk })
	for _, shard := range c.MovedShards() {
		d := &w.damage[shard]
		twoFailed := d.twoRogues || d.unconfirmedUntil != 0 && lostDisk
		for _, move := range c.Moves(shard) {
			from := rosterName{shard, move.From}
			first, known := w.heldMoves[from]
			if !known {
				w.heldMoves[from] = heldMove{by, move.Next()}
			} else if first.next != move.Next() && !twoFailed {
				w.breach(oneMove, "from %v, %s moves shard %d to %v, and %s to %v", move.From, first.by, shard, first.next, by, move.Next())
			}
		}
	}
}

// noteMark counts the rosters from which honest replicas have committed the marks of rival moves.
// That is how far a rogue can get, and the runs must get there often.
func (w *world) noteMark(move *charter.Move) {
	from := rosterName{move.Shard, move.From}
	if seat, marked := w.markedSeats[from]; marked && seat != move.Seat {
		w.count("rival moves marked")
	}
	w.markedSeats[from] = move.Seat
}

// noteMoves takes note of the moves that an honest server has stored.
func (w *world) noteMoves(p *process, stored *charter.Charter) {
	if stored == p.stored {
		return
	}
	p.stored = stored
	w.checkMoves(p.member, stored)
	for _, shard := range stored.MovedShards() {
		for _, move := range stored.Moves(shard) {
			w.noteMove(p.member, move)
		}
	}
}

// noteMove counts a move as made once a second server knows it, since the first may
// yet lose it with its disk.
func (w *world) noteMove(by *member, move charter.Move) {
	shard, name, stayers := move.Shard, moveName{move.Shard, move.From.Number, move.Seat}, move.Stayers()
	if made, known := w.charter.Numbered(shard, move.Next().Number); known {
		if made != move.Next() {
			w.damage[shard].contested = true // checkMoves has judged that
		}
		return
	}
	if w.firstToKnow[name] == nil {
		w.firstToKnow[name] = by
		w.waylay(&move)
	}
	if w.firstToKnow[name] == by && slices.Contains(stayers[:], by.ID) {
		return
	}
	next, err := w.charter.Moved(move)
	if err != nil { // it follows a rival of a move that was made
		return
	}
	w.charter = next
	leaver := w.member(move.From.Seats[move.Seat])
	w.logf("shard %d moves from %s to %s", shard, leaver, w.member(move.To))
	w.count("moves")
	w.member(move.To).behind = true
	w.damage[shard].unfilled = append(w.damage[shard].unfilled, w.member(move.To))
	// A waiver that was signed meanwhile overrides the move. Two rogue firms can move an honest seat at will.
	if move.From.Waiver() < next.Roster(shard).Waiver() || w.damage[shard].twoRogues && !leaver.rogue {
		w.lose(shard, leaver, unseated)
	}
	w.assess(shard)
}
