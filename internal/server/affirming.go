package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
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

// A vacancy is the seat of a move. An approver asks about each by itself, or a rogue could bring
// a move that it has kept, again and again, and so put an end to every asking about its own seat.
type vacancy struct {
	shard charter.Shard
	seat  int
}

// An affirmation is an approver's asking whether both stayers still hold a move.
type affirmation struct {
	from  transport.Peer // that brought it
	move  charter.Move
	token uint64
	until time.Duration
	// streams are the numbers of the stayers' that have said so, or 0.
	streams [2]uint64
	// handedOver are the versions up to which they have said that every former has handed over.
	handedOver [2]uint64
	// heard are the stayers' streams that a leaver heard when it asked. A disk that goes back can join under a lower number than it has answered in.
	heard       [2]chain.StreamID
	leaverAsked bool
}

// seekAffirmation reports whether both stayers have just said that they hold a move. It asks those that have not.
func (n *Node) seekAffirmation(from transport.Peer, move charter.Move) (affirmed bool) {
	a, now, stayers := n.affirmations[vacancy{move.Shard, move.Seat}], n.Host.Now(), move.Stayers()
	heard := [...]chain.StreamID{n.streamHeardOf(stayers[0], move.Shard), n.streamHeardOf(stayers[1], move.Shard)}
	if a == nil || now > a.until || a.move.Digest() != move.Digest() || a.heard != heard {
		a = &affirmation{token: n.Host.Random(), until: now + n.charter().Limits().Patience, heard: heard}
		n.affirmations[vacancy{move.Shard, move.Seat}] = a
	}
	a.from, a.move, affirmed = from, move, true
	for i, stayer := range stayers {
		if a.streams[i] == 0 {
			affirmed = false
			n.send(transport.Peer{Member: stayer}, n.askOfStayer(stayer, a))
		}
	}
	return affirmed
}

// affirmedHandovers reports whether both stayers, in affirming a move, have said that every former arbiter has handed over to them.
// The honest one then knows all that those have approved. It is the leaver of any rival, so one that forgets the amendment is told of it.
func (n *Node) affirmedHandovers(move *charter.Move) bool {
	return slices.Min(n.affirmations[vacancy{move.Shard, move.Seat}].handedOver[:]) >= uint64(n.charter().Version())
}

// streamHeardOf returns the stream that this server's replica hears of a peer, or zero if it has no seat.
func (n *Node) streamHeardOf(peer charter.ID, id charter.Shard) chain.StreamID {
	seat, _ := n.charter().SeatOf(id, peer)
	if s := n.byShard[id]; s != nil && s.seated {
		return s.replica.Hears(replica.Seat(seat))
	}
	return chain.StreamID{}
}

func (n *Node) affirmationsOf(id charter.Shard) (list []*affirmation) {
	for seat := range charter.Seats {
		if a := n.affirmations[vacancy{id, seat}]; a != nil {
			list = append(list, a)
		}
	}
	return list
}

func (s *shard) oldMarkRow() []byte { return storage.Row(storage.RowForgot, s.id, 'm') }

// loadOldMark notes a move's mark on a disk that has no stamp. Its server may since have been refilled on another disk,
// and have confirmed writes there. The leaver would then refuse to let this one join, so its next commit settles that.
func (s *shard) loadOldMark() error {
	row, err := s.n.Disk.Get(s.oldMarkRow())
	if s.oldMark = row != nil || s.n.forgetting.fresh && s.replica.Marked(); s.oldMark {
		s.n.Disk.Set(s.oldMarkRow(), []byte{1})
	}
	return err
}

func (s *shard) clearOldMark() {
	if s.oldMark {
		s.oldMark = false
		s.n.Disk.Delete(s.oldMarkRow())
	}
}

// affirm answers an approver, if this replica would certify the move now.
func (n *Node) affirm(to transport.Peer, ask *frame.MoveAsk) {
	if s := n.byShard[ask.Shard]; s != nil && s.mayCertify() && !s.oldMark && s.marked().Digest() == ask.Move && !s.isDisplaced(to.Member, ask.Process) {
		n.send(to, &frame.MoveAnswer{Shard: s.id, Token: ask.Token, Stream: s.replica.Stream().Number, HandedOver: uint64(s.handedOverHere())})
	}
}

func (n *Node) heardAffirmation(from charter.ID, f *frame.MoveAnswer) {
	for _, a := range n.affirmationsOf(f.Shard) {
		i := slices.Index(new(a.move.Stayers())[:], from)
		if a.token != f.Token || i < 0 || f.Stream < a.heard[i].Number {
			continue
		}
		if a.streams[i], a.handedOver[i] = f.Stream, f.HandedOver; !slices.Contains(a.streams[:], 0) {
			n.approve(a.from, a.move)
		}
	}
}

// voidAffirmations is called when a server asks about moves, since the answer may end a stayer's doubt. It takes out of the
// question the shards on which that server must wait. The leaver voids an affirmation only once, or it could keep its seat that way.
func (n *Node) voidAffirmations(asker charter.ID, ask *frame.RosterAsk) {
	ask.Rosters = slices.DeleteFunc(ask.Rosters, func(r frame.RosterNumber) (waits bool) {
		for _, a := range n.affirmationsOf(r.Shard) {
			isLeaver := asker == a.move.Leaver()
			switch {
			case n.Host.Now() > a.until || !slices.Contains(a.move.From.Seats[:], asker):
			case isLeaver && a.leaverAsked:
				waits = true
			default:
				a.token, a.streams, a.leaverAsked = n.Host.Random(), [2]uint64{}, a.leaverAsked || isLeaver
			}
		}
		return waits
	})
}
