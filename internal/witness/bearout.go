package witness

import (
	"bytes"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A server may reply and lose its disk before its witnesses see the last of its
// stream. The follower whose acknowledgement let the reply go has pledged it
// (pledge.go). In case that follower is a rogue or loses its disk too, the other
// works out what it can from the feed and from the acknowledgements that it knows
// were on their way. Those let go no stale or invented reply.

const (
	// quietAfter is how long a stream is silent before its tail is worked out and
	// saved, so that this witness can restart while the server is away.
	quietAfter  = 500 * time.Millisecond
	maxForeseen = 1 << 14
)

// tail is what a witness knows of a stream beyond its last authenticator.
type tail struct {
	// acks holds each other seat's last acknowledgements of an append and a round.
	acks [replica.NoSeat][2]replica.Input
	// foreseen holds, in order, the prints of the entries of replies that the stream
	// gave or may have given beyond that authenticator.
	foreseen   []frame.Print
	foreseenAt [2]uint64 // the head, and the count of acks, when that was last worked out
	ackCount   uint64

	// leansOn is the last message of the third replica that the tail rests on.
	leansOn      *track
	leansAt      uint64
	leansFor     uint64 // the furthest position of this stream that those messages answer
	speltFor     uint64 // and that acknowledgements answer which the feed spelt out
	contradicted bool   // the server signed something else, and then lost it
}

// credible reports whether the replay beyond the last authenticator may bear out a
// reply. A false feed could put a read before an old acknowledgement. It would then
// differ from the message that was acknowledged, whose authenticator this witness
// either holds itself or meets when it has audited the third replica that far. It
// need not wait for that if the server has signed the replay as far as was
// acknowledged, since any difference is then a fork.
func (t *track) credible() bool {
	sure := t.leansFor <= t.confirmed.position || t.leansOn.confirmed.position >= t.leansAt
	return sure && t.speltFor <= t.confirmed.position && len(t.disputed) == 0 && t.refused == 0 && !t.contradicted
}

func (t *track) lean(third *track, out output) {
	t.leansFor = max(t.leansFor, out.message.Answers)
	if third != t.leansOn || out.position > t.leansAt {
		t.leansOn, t.leansAt = third, out.position
	}
}

// acknowledged notes a message from a seat, if it is one that could let a reply go.
// third is its sender's track, or nil if this server sent it.
func (s *shard) acknowledged(sender charter.ID, from replica.Seat, incarnation chain.Incarnation, third *track, out output) {
	m := out.message
	if m.Type != replica.RoundAck && (m.Type != replica.AppendAck || m.Flag) {
		return
	}
	for _, t := range s.live[m.Seat] {
		slot := &t.acks[from][0]
		if m.Type == replica.RoundAck {
			slot = &t.acks[from][1]
		}
		if last := slot.Message; t.stream.Incarnation == m.To && (last == nil || m.Term > last.Term || m.Index >= last.Index && m.Answers >= last.Answers) {
			*slot = replica.Input{Kind: replica.KindReceive, From: sender, Seat: from, Incarnation: incarnation, Position: out.position, Prev: out.prev, Message: m}
			if t.ackCount++; third != nil {
				t.lean(third, out)
			}
		}
	}
}

// foresee works out the replies in and just beyond the unconfirmed end of the replay.
func (t *track) foresee() {
	at := [2]uint64{t.head.Position, t.ackCount}
	if at == t.foreseenAt || !t.credible() {
		return
	}
	t.foreseenAt = at
	if !t.lost && t.head.Position == t.confirmed.position && t.replica != nil && t.replica.View().Owed == 0 {
		t.foreseen = nil
		return
	}
	for _, p := range t.prints[searchPrints(t.prints, t.confirmed.position+1):] {
		t.addForeseen(t.pieces[t.index(p.position)].link(p.position).Digest)
	}
	for seat := range t.acks {
		for _, ack := range t.acks[seat] {
			m := ack.Message
			if m == nil || t.replica == nil || m.Answers > t.head.Position || ack.Incarnation != t.replica.Current(ack.Seat) {
				continue
			}
			reach := m.Reach()
			if m.Index <= m.Commit {
				reach.Index = 0 // the follower may have had it from a later message, which the feed misquotes
			}
			// If this server lacks the records, it foresees that much less.
			_ = t.replica.Foresee(t.shard.state, m.Term, replica.Reach{}, reach, t.addForeseen)
		}
	}
}

func (t *track) findForeseen(digest wire.Hash) (int, bool) {
	return slices.BinarySearchFunc(t.foreseen, frame.PrintOf(digest), func(a, b frame.Print) int { return bytes.Compare(a[:], b[:]) })
}

func (t *track) addForeseen(digest wire.Hash) {
	if i, found := t.findForeseen(digest); !found && len(t.foreseen) < maxForeseen {
		t.foreseen = slices.Insert(t.foreseen, i, frame.PrintOf(digest))
	}
}

// BearsOut reports whether this witness can say that a genuine receipt's reply is
// what the rules required. It still can after its seat has moved.
func (w *Witness) BearsOut(receipt *evidence.Receipt) bool {
	a := &receipt.Authenticator
	if _, held := w.Checker.Charter().Held(a.Stream.Shard, w.Signer.Member); !held || !w.independent(a.Stream) {
		return false
	}
	t := w.known(a.Stream)
	return t != nil && t.bearsOut(a) || w.hasTestified(a)
}

func (t *track) bearsOut(a *chain.Authenticator) bool {
	if a.Position > t.confirmed.position && t.hasPledged(a.Digest) {
		return t.foundedAt(a.Position)
	}
	if p, ok := t.printAt(a.Position); ok {
		return p == frame.PrintOf(a.Hash()) && t.foundedAt(a.Position)
	}
	if a.Position <= max(t.releasedTo(), t.lodgedBy(t.w.Signer.Member)) {
		return true // it comes too late (R15)
	}
	t.foresee()
	_, foreseen := t.findForeseen(a.Digest)
	return foreseen && a.Position > t.confirmed.position && t.foundedAt(a.Position)
}
