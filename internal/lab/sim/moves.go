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

// noteMoves takes note of the moves that an honest server has stored.
func (w *world) noteMoves(p *process, stored *charter.Charter) {
	if stored == p.stored {
		return
	}
	p.stored = stored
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
			w.rivalRosters(by, move, made)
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

// rivalRosters judges two moves from one roster, which only a majority of its seats can bring about.
func (w *world) rivalRosters(by *member, move charter.Move, made charter.Roster) {
	d := &w.damage[move.Shard]
	if d.unconfirmedUntil == 0 {
		w.breach(oneCharter, "%s has shard %d on %v, and others have it on %v", by, move.Shard, move.Next(), made)
	}
	d.contested = true
}
