package dispute

import (
	"math"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Attack: two rogue firms sign two different moves from one roster, and each member
// keeps to the move that it met first. An honest server that met the other one finds this member's
// challenges about the shard invalid, or answers them by rosters that this member lacks.
//
// Defence: a suspect is asked for its moves. Once a conflicting move is seen, only the firms that
// signed both moves are suspected over that shard (R11). One that signed only one may be honest.

// conflicts holds, for each shard with conflicting moves, the firms that signed both.
type conflicts map[charter.Shard][]charter.Firm

// askForConflictingMoves asks the accused for the next stretch of its moves of a challenge's shard.
func (d *Tracker) askForConflictingMoves(p *pending) {
	shard := p.challenge.Shard
	if d.saved.moves[shard] == 0 {
		return
	}
	ask := &frame.CharterAsk{Version: uint64(d.saved.version)}
	for _, moved := range d.charter().MovedShards() {
		claimed := frame.MoveCount{Shard: moved, Count: math.MaxUint32, Newest: math.MaxUint64} // so that none is sent
		if moved == shard {
			claimed.Count = uint32(p.movesCompared)
		}
		ask.Moves = append(ask.Moves, claimed)
	}
	p.movesCompared += frame.MaxMoves - movesResent
	if p.movesCompared >= d.saved.moves[shard] {
		p.movesCompared = 0
	}
	d.World.Send(transport.Peer{Member: p.accused.id}, ask)
}

// noteConflict records a move's signers if it conflicts with a known one.
func (d *Tracker) noteConflict(m *charter.Move) {
	if d.conflicts[m.Shard] != nil {
		return
	}
	known := d.charter().RivalOf(m)
	if known == nil {
		return
	}
	var names []string
	for _, id := range slices.Concat(signersOf(m), signersOf(known)) {
		names = append(names, d.name(id))
	}
	// Two moves from one roster always have a stayer in common.
	for _, id := range signersOf(m) {
		if slices.Contains(signersOf(known), id) {
			d.conflicts[m.Shard] = append(d.conflicts[m.Shard], d.firm(id))
		}
	}
	d.Logger.Error("rival moves are certified, so members disagree on who holds a shard; reseat it with a waive-grant amendment",
		"shard", m.Shard, "roster", m.From.Number, "signers", names)
}

func signersOf(m *charter.Move) []charter.ID { return append(new(m.Stayers())[:], m.Approver) }

// excusedByConflict reports whether silence on a challenge is no ground for suspicion.
func (d *Tracker) excusedByConflict(ch *evidence.Challenge) bool {
	signers := d.conflicts[ch.Shard]
	return signers != nil && !slices.Contains(signers, d.firm(ch.Accused))
}
