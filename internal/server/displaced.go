package server

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/wire"
)

// A firm may take a machine for dead, and start its server on another. The first process has lost nothing, and cannot know of the second.
//
// Attack: a rogue has the first certify a move, and refills the second from another branch, where writes are confirmed.
// The first then tells the arbiter that it still holds the move (affirming.go).
//
// Defence: nothing was confirmed until the arbiter had answered the second process, or the leaver on that one's behalf. The arbiter notes
// which process that was, and names it when it asks. A stayer answers only if its disk has lived through it. A leaver names a process by its
// signature, so it cannot keep its seat by one that never was. A note lapses after `grace`, within which the first has met an honest peer.

// vouchedFor is an arbiter's note of the processes whose doubts it may have ended, in one roster of a shard. All but notedAt is on the disk.
type vouchedFor struct {
	roster  uint64
	askers  [charter.Seats]chain.Incarnation             // the last of each seat that has asked in doubt
	heard   [charter.Seats][charter.Seats]chain.StreamID // the highest stream that one seat has named of another
	notedAt time.Duration
}

func (v *vouchedFor) append(b []byte) []byte {
	b = wire.AppendUint(b, v.roster)
	for seat := range charter.Seats {
		b = append(b, v.askers[seat][:]...)
		for _, stream := range v.heard[seat] {
			b = append(wire.AppendUint(b, stream.Number), stream.Incarnation[:]...)
		}
	}
	return b
}

func (v *vouchedFor) read(r *wire.Reader) {
	v.roster = r.Uint()
	for seat := range charter.Seats {
		r.Fill(v.askers[seat][:])
		for other := range charter.Seats {
			v.heard[seat][other].Number = r.Uint()
			r.Fill(v.heard[seat][other].Incarnation[:])
		}
	}
}

func (n *Node) loadVouchedFor() error {
	n.vouchedFor = map[charter.Shard]vouchedFor{}
	return storage.Each(n.Disk, storage.RowVouchedFor, func(key, value []byte) error {
		v, r := vouchedFor{notedAt: n.Host.Now()}, wire.NewReader(value)
		v.read(r)
		if err := r.Done(); err != nil {
			return fmt.Errorf("the note of the processes that this arbiter has answered is damaged: %w", err)
		}
		n.vouchedFor[shardOfRow(key)] = v
		return nil
	})
}

// vouchedIn returns the note for a roster, which is empty if it has lapsed.
func (n *Node) vouchedIn(id charter.Shard, roster charter.Roster) vouchedFor {
	if v, noted := n.vouchedFor[id]; noted && v.roster == roster.Number && n.Host.Now()-v.notedAt < n.charter().Limits().Grace {
		return v
	}
	return vouchedFor{roster: roster.Number}
}

// noteVouchedFor is called in the batch that answers a question about a shard's present roster.
func (n *Node) noteVouchedFor(from charter.ID, asker chain.Incarnation, r *frame.RosterNumber) {
	roster := n.charter().Roster(r.Shard)
	seat := slices.Index(roster.Seats[:], from)
	if seat < 0 || n.charter().Arbiter(r.Shard, roster) != n.signer.Member {
		return
	}
	was := n.vouchedIn(r.Shard, roster)
	v := was
	if r.InDoubt {
		v.askers[seat] = asker
	}
	for _, signed := range r.Doubted {
		other := slices.Index(roster.Seats[:], signed.Stream.Server)
		if other >= 0 && signed.Stream.Shard == r.Shard && signed.Stream.Number > v.heard[seat][other].Number && signed.Check(n.Checker) == nil {
			v.heard[seat][other] = signed.Stream.ID()
		}
	}
	if v != was {
		v.notedAt = n.Host.Now()
		n.vouchedFor[r.Shard] = v
		n.Disk.Set(storage.Row(storage.RowVouchedFor, r.Shard), v.append(nil))
	}
}

// processOf returns what this arbiter knows of the last process in a stayer's seat.
func (n *Node) processOf(id charter.Shard, roster charter.Roster, stayer, leaver int) frame.Process {
	v := n.vouchedIn(id, roster)
	p := frame.Process{Asker: v.askers[stayer], Stream: v.heard[leaver][stayer]}
	if announced := n.announced(roster.Seats[stayer], id); announced.Number > p.Stream.Number {
		p.Stream = announced
	}
	return p
}

// notedOf returns what a former arbiter would name to a holder, in any move. The next arbiter has none of its notes.
func (n *Node) notedOf(holder charter.ID, id charter.Shard) (noted []frame.Process) {
	roster := n.charter().Roster(id)
	if seat := slices.Index(roster.Seats[:], holder); seat >= 0 && n.charter().Arbiter(id, roster) != n.signer.Member {
		for leaver := range charter.Seats {
			if p := n.processOf(id, roster, seat, leaver); p != (frame.Process{}) {
				noted = append(noted, p)
			}
		}
	}
	return noted
}

func (s *shard) ownHandoverRow(former charter.ID) []byte {
	return wire.AppendUint(storage.Row(storage.RowForgot, s.id, 'h'), former)
}

// noteOwnHandover notes that a former arbiter has itself handed over, if this disk has lived through all that it names.
func (s *shard) noteOwnHandover(from charter.ID, r *frame.RosterNumber) {
	displaced := func(noted frame.Process) bool { return s.isDisplaced(from, noted) }
	for _, f := range append(s.formerArbiters(), s.doubt.prospects...) {
		if f.ID == from && len(r.Awaits) == 0 && !slices.ContainsFunc(r.Noted, displaced) {
			s.n.Disk.Set(s.ownHandoverRow(from), wire.AppendCount(nil, f.Until))
		}
	}
}

func (s *shard) hasOwnHandover(f charter.Former) bool {
	row, err := s.n.Disk.Get(s.ownHandoverRow(f.ID))
	s.n.fail(err)
	return int(wire.NewReader(row).Uint32()) >= f.Until
}

// formerArbiters returns the former arbiters since the last waiver.
func (s *shard) formerArbiters() []charter.Former {
	return slices.DeleteFunc(s.formers(), func(f charter.Former) bool { return f.Waived })
}

// handedOverHere is like handedOver, but takes no peer's word for an arbiter, since that says nothing of its notes.
func (s *shard) handedOverHere() int {
	version := s.handedOver()
	for _, f := range s.formerArbiters() {
		if !s.hasOwnHandover(f) {
			version = min(version, f.Until-1)
		}
	}
	return version
}

// askOfStayer returns an approver's question to a stayer. The leaver names the stream that it hears, and an arbiter what it has noted.
func (n *Node) askOfStayer(stayer charter.ID, a *affirmation) *frame.MoveAsk {
	move := &a.move
	seat := slices.Index(move.From.Seats[:], stayer)
	ask := &frame.MoveAsk{Shard: move.Shard, Move: move.Digest(), Token: a.token, Process: n.processOf(move.Shard, move.From, seat, move.Seat)}
	if n.signer.Member == move.Leaver() {
		ask.Stream = n.streamHeardOf(stayer, move.Shard)
	}
	return ask
}

// maxAskers bounds how many of its own incarnations a holder remembers to have asked in doubt. An arbiter names the last that it has heard.
const maxAskers = 16

func (s *shard) askersRow() []byte { return storage.Row(storage.RowForgot, s.id, 'a') }

func (s *shard) loadAskers() error {
	row, err := s.n.Disk.Get(s.askersRow())
	for incarnation := range slices.Chunk(row, len(chain.Incarnation{})) {
		s.askers = append(s.askers, chain.Incarnation{})
		copy(s.askers[len(s.askers)-1][:], incarnation)
	}
	return err
}

func (s *shard) askedRow(arbiter charter.ID) []byte {
	return wire.AppendUint(storage.Row(storage.RowForgot, s.id, 'q'), arbiter)
}

// hasAskedInDoubt reports whether this disk has done so of an arbiter, under the present roster.
func (s *shard) hasAskedInDoubt(arbiter charter.ID) bool {
	row, err := s.n.Disk.Get(s.askedRow(arbiter))
	s.n.fail(err)
	return row != nil && wire.NewReader(row).Uint() == s.roster.Number
}

// outdatesNoteOf reports whether this disk has asked a later arbiter in doubt. Had the earlier still been in office, that would have replaced its note.
func (s *shard) outdatesNoteOf(arbiter charter.ID) bool {
	arbiters := s.n.charter().Arbiters(s.id, s.roster)
	i := slices.Index(arbiters, arbiter)
	return i >= 0 && slices.ContainsFunc(arbiters[i+1:], s.hasAskedInDoubt)
}

// nameDoubts adds to a question to the arbiter whose doubts the answer may end. A loss in another shard makes this replica ask too,
// but puts it in no doubt. A first process must not then take the second's place in the note.
func (s *shard) nameDoubts(r *frame.RosterNumber) {
	if r.InDoubt = !s.forgotNothing(s.roster) && (s.doubt.begun || s.empty()); r.InDoubt && !slices.Contains(s.askers, s.n.incarnation) {
		s.askers = append(s.askers[max(0, len(s.askers)+1-maxAskers):], s.n.incarnation)
		var row []byte
		for _, incarnation := range s.askers {
			row = append(row, incarnation[:]...)
		}
		s.n.Disk.Set(s.askersRow(), row)
	}
	if arbiter := s.n.charter().Arbiter(s.id, s.roster); r.InDoubt && !s.hasAskedInDoubt(arbiter) {
		s.n.Disk.Set(s.askedRow(arbiter), wire.AppendUint(nil, s.roster.Number))
	}
	for i := range s.peers {
		peer := &s.peers[i]
		heard := chain.StreamOf(peer.server.id, s.id, s.replica.Hears(peer.seat))
		if signed := s.n.witness.LatestIn(heard); signed != nil && s.doubtsPeer(peer) {
			r.Doubted = append(r.Doubted, *signed)
		}
	}
}

// isDisplaced reports whether an approver names a process of this server's that this disk has neither lived through nor superseded.
func (s *shard) isDisplaced(approver charter.ID, ask frame.Process) bool {
	_, _, known := s.log.Span(ask.Stream)
	superseded := ask.Stream.Number < max(s.replica.Line().Start, s.numbersFrom(), s.log.Openings[0].Stream.Number)
	if (known || superseded) && (ask.Asker == chain.Incarnation{} || slices.Contains(s.askers, ask.Asker) || s.outdatesNoteOf(approver)) {
		return false
	}
	if !s.warnedOfRival {
		s.warnedOfRival = true
		s.n.Logger.Warn("an approver says that another process has run with this server's key, so this one does not speak for a move; "+
			"if there are two, switch this one off, and if the move still waits, start its leaver or sign a waive-grant amendment", "shard", s.id)
	}
	return true
}
