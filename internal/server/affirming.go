package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// A stayer's signature on a move promises that it will do without the leaver. That promise is lost with its disk.
//
// Attack: a rogue keeps a certified move until the honest stayer has lost its disk, and refills that one from another branch,
// with the leaver. Writes are confirmed there. It then has the move approved, and its first branch is the one that the move names.
//
// Defence: an approver asks both stayers whether they still hold the move. After a stayer has lost its disk nothing is confirmed
// until a holder has asked the arbiter about moves, and the leaver has let it join. Either makes that approver ask again.

// An affirmation is an approver's asking whether both stayers still hold a move.
type affirmation struct {
	from  transport.Peer // that brought it
	move  charter.Move
	token uint64
	until time.Duration
	// streams are the numbers of the stayers' that have said so, or 0.
	streams     [2]uint64
	leaverAsked bool
}

// seekAffirmation reports whether both stayers have just said that they hold a move. It asks those that have not.
func (n *Node) seekAffirmation(from transport.Peer, move charter.Move) (affirmed bool) {
	a, now := n.affirmations[move.Shard], n.Host.Now()
	if a == nil || now > a.until || a.move.Digest() != move.Digest() {
		a = &affirmation{token: n.Host.Random(), until: now + n.charter().Limits().Patience}
		n.affirmations[move.Shard] = a
	}
	a.from, a.move, affirmed = from, move, true
	for i, stayer := range move.Stayers() {
		if a.streams[i] == 0 || a.streams[i] < n.streamHeardOf(stayer, move.Shard) {
			a.streams[i], affirmed = 0, false
			n.send(transport.Peer{Member: stayer}, &frame.MoveAsk{Shard: move.Shard, Move: move.Digest(), Token: a.token})
		}
	}
	return affirmed
}

// streamHeardOf returns the number of the stream that this server's replica hears of a peer, or 0 if it has no seat.
func (n *Node) streamHeardOf(peer charter.ID, id charter.Shard) uint64 {
	seat, _ := n.charter().SeatOf(id, peer)
	if s := n.byShard[id]; s != nil && s.seated {
		return s.replica.Hears(replica.Seat(seat)).Number
	}
	return 0
}

// affirm answers an approver, if this replica would certify the move now.
func (n *Node) affirm(to transport.Peer, ask *frame.MoveAsk) {
	if s := n.byShard[ask.Shard]; s != nil && s.mayCertify() && s.marked().Digest() == ask.Move {
		n.send(to, &frame.MoveAnswer{Shard: s.id, Token: ask.Token, Stream: s.replica.Stream().Number})
	}
}

func (n *Node) heardAffirmation(from charter.ID, f *frame.MoveAnswer) {
	a := n.affirmations[f.Shard]
	if a == nil || a.token != f.Token {
		return
	}
	i := slices.Index(new(a.move.Stayers())[:], from)
	if i < 0 || f.Stream < n.streamHeardOf(from, f.Shard) {
		return
	}
	if a.streams[i] = f.Stream; !slices.Contains(a.streams[:], 0) {
		n.approve(a.from, a.move)
	}
}

// voidAffirmations is called when a server asks about moves, since the answer may end a stayer's doubt. It takes out of the
// question the shards on which that server must wait. The leaver voids an affirmation only once, or it could keep its seat that way.
func (n *Node) voidAffirmations(asker charter.ID, ask *frame.RosterAsk) {
	ask.Rosters = slices.DeleteFunc(ask.Rosters, func(r frame.RosterNumber) (waits bool) {
		a := n.affirmations[r.Shard]
		if a == nil || n.Host.Now() > a.until || !slices.Contains(a.move.From.Seats[:], asker) {
			return false
		}
		if asker == a.move.Leaver() {
			waits, a.leaverAsked = a.leaverAsked, true
		}
		if !waits {
			a.token, a.streams = n.Host.Random(), [2]uint64{}
		}
		return waits
	})
}
