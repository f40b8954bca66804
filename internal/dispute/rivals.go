package dispute

import (
	"math"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Two replicas that collude can certify rival moves from one roster, and each member
// keeps to the lineage that it met first. An honest server on the other lineage finds this
// member's challenges about the shard invalid, or answers them by rosters that this
// member lacks. So a suspect is asked for its moves, and once a rival is seen, only the
// firms that signed are suspected over that shard (R11).

// askForRivals asks the accused for the next stretch of its moves of a challenge's shard.
func (d *Tracker) askForRivals(p *pending) {
	shard := p.challenge.Shard
	if d.keptMoves[shard] == 0 {
		return
	}
	ask := &frame.CharterAsk{Version: uint64(d.keptVersion)}
	for _, moved := range d.Checker.Charter().MovedShards() {
		known := frame.MoveCount{Shard: moved, Count: math.MaxUint32, Newest: math.MaxUint64}
		if moved == shard {
			known.Count = uint32(p.compared)
		}
		ask.Moves = append(ask.Moves, known)
	}
	if p.compared += frame.MaxMoves - retold; p.compared >= d.keptMoves[shard] {
		p.compared = 0
	}
	d.World.Send(transport.Peer{Member: p.challenge.Accused}, ask)
}

// noteRival acts on a move if it is the rival of a known one.
func (d *Tracker) noteRival(m *charter.Move) {
	c := d.Checker.Charter()
	if d.contested[m.Shard] != nil {
		return
	}
	known := c.RivalOf(m)
	if known == nil {
		return
	}
	var names []string
	for _, id := range slices.Concat(new(m.Stayers())[:], new(known.Stayers())[:]) {
		d.contested[m.Shard], names = append(d.contested[m.Shard], c.Member(id).Firm), append(names, d.name(id))
	}
	d.Logger.Error("rival moves are certified, so members disagree on who holds a shard; reseat it with a waive-voucher amendment",
		"shard", m.Shard, "roster", m.From.Number, "signers", names)
}

// moot reports whether silence on a challenge is no ground for suspicion.
func (d *Tracker) moot(ch *evidence.Challenge) bool {
	signers := d.contested[ch.Shard]
	return signers != nil && !slices.Contains(signers, d.Checker.Charter().Member(ch.Accused).Firm)
}
