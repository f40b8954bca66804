package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// Two things must take effect at the same index on every replica, and so go through
// the Raft log like writes: which access rules are in force, and which seat is being
// vacated. An order's first byte follows on from those of requests.
const (
	opEnact  = Delete + 1 + iota // an amendment's number
	opVacate                     // a move, with both consents
	opMark                       // the number of a roster, whose move is committed: see [Replica.Marked]
)

type order struct {
	version uint64
	move    *charter.Move
	mark    uint64 // one more than the number of the roster that is marked, or 0
}

func isOrder(entry []byte) bool { return len(entry) > 0 && Op(entry[0]) > Delete }

func parseOrder(entry []byte) (o order, err error) {
	r := wire.NewReader(entry)
	switch Op(r.Byte()) {
	case opEnact:
		o.version = uint64(r.Uint32())
	case opVacate:
		o.move = new(charter.Move)
		o.move.Read(r)
	case opMark:
		o.mark = 1 + r.UintBelow(maxNumber)
	default:
		r.Fail("an unknown order")
	}
	return o, r.Done()
}

// A table is the replicated state other than the records.
type table struct {
	obeyed
	newest  Link      // the shard's newest version
	lastRow wire.Hash // of prints (prints.go)
	sessions
}

// obeyed is what the orders so far have come to.
type obeyed struct {
	order              // the newest of each kind that is applied
	markHash wire.Hash // the log's running hash at that mark
}

// obey applies an order. Of two moves from one roster, the first stands.
func (t *obeyed) obey(entry *logged) {
	o, _ := parseOrder(entry.data) // it came through the gate
	t.version = max(t.version, o.version)
	if t.move != nil && o.mark == t.move.From.Number+1 && o.mark != t.mark {
		t.mark, t.markHash = o.mark, entry.hash
	}
	if o.move != nil && (t.move == nil || o.move.From.Number > t.move.From.Number) {
		t.move = o.move
	}
}

// encode gives the sessions, the newest version and the last row, and then the orders if there have been any.
func (t *table) encode() []byte {
	b := append(t.newest.Append(t.append(nil)), t.lastRow[:]...)
	if t.order == (order{}) {
		return b
	}
	if b = wire.AppendBool(wire.AppendUint(b, t.version), t.move != nil); t.move != nil {
		b = append(wire.AppendUint(t.move.Append(b), t.mark), t.markHash[:]...)
	}
	return b
}

func parseTable(b []byte) (t table, err error) {
	r := wire.NewReader(b)
	t.read(r)
	t.newest.Read(r)
	if t.lastRow = r.Hash(); len(r.Rest()) == 0 {
		return t, r.Err()
	}
	if t.version = uint64(r.Uint32()); r.Bool() {
		t.move = new(charter.Move)
		t.move.Read(r)
		t.mark, t.markHash = r.Uint(), r.Hash()
	} else if t.version == 0 {
		r.Fail("no orders, spelt out")
	}
	return t, r.Done()
}

// orders returns those that a message would bring into its receiver's log or table.
func (m *Message) orders() (list []order) {
	if m.Type == Offer {
		t, _ := parseTable(m.Table) // it has been parsed before
		return []order{t.order}
	}
	for _, e := range m.Entries {
		if isOrder(e.Write) {
			o, _ := parseOrder(e.Write)
			list = append(list, o)
		}
	}
	return list
}

// soundOrders reports whether a message's moves start from rosters that have been.
// One from a roster to come would stand in the way of every real one.
func (r *Replica) soundOrders(m *Message) bool {
	for _, o := range m.orders() {
		if roster := r.edition.Roster; o.move != nil && o.move.From.Number >= roster.Number && o.move.From != roster {
			return false
		}
	}
	return true
}

// Vacating returns the committed move from the present roster, if there is one. The
// other two seats then carry on without the one that it names.
func (r *Replica) Vacating() *charter.Move {
	if m := r.orders.move; m != nil && m.From == r.edition.Roster {
		return m
	}
	return nil
}

// Marked reports whether the mark is committed here: an entry that a leader appends once it
// has committed a move, and that the leaver never helps to commit. A stayer that has committed the
// mark holds all that was ever committed with the leaver's help, and will never vote for the
// leaver again. Only then may it certify the move. For the leaver, see [Replica.StandsAside].
func (r *Replica) Marked() bool { return r.hasMark() && !r.StandsAside() }

// Mark returns the running hash of the log at the last mark that is committed here.
func (r *Replica) Mark() wire.Hash { return r.orders.markHash }

// LastRoster returns the number of the last roster that a move has made, as far as this log shows. A mark
// of a move that never took effect shows only the roster from which that started. So does the leaver's: it may
// have been sent a rogue's side branch, and the next roster has confirmed writes without asking it.
func (r *Replica) LastRoster() uint64 {
	if r.orders.mark == 0 {
		return 0
	}
	if made, ok := r.gate.Checker.Charter().Numbered(r.gate.Shard, r.orders.mark); ok && made.Mark == r.orders.markHash && !r.endsInOwnLeaving() {
		return r.orders.mark
	}
	return r.orders.mark - 1
}

// endsInOwnLeaving reports whether the last mark is that of this server's removal, and the log has not gone on under a waiver that seats it again.
func (r *Replica) endsInOwnLeaving() bool {
	move := r.orders.move
	return move.From.Number+1 == r.orders.mark && move.Leaver() == r.gate.Server && r.log.last().term>>32 == move.From.Waiver()
}

// CommittedUnder returns the number of the last roster that the committed log shows, by a move or by the enactment of a waiver.
// It goes by the newest charter, so it is for the server's decisions alone.
func (r *Replica) CommittedUnder() uint64 {
	enacted := r.gate.Checker.Charter().At(int(r.orders.version))
	if enacted == nil {
		return r.LastRoster()
	}
	return max(r.LastRoster(), enacted.Roster(r.gate.Shard).Waiver()<<32)
}

// NewestVersion returns the shard's last version as of an offer.
func (m *Message) NewestVersion() Link {
	t, _ := parseTable(m.Table) // it has been parsed before
	return t.newest
}

// Usurps reports whether this log could be elected over another which has a later move, with no waiver between the two.
// What that one has committed since may be confirmed, and this one is then of a branch that the move left behind.
// It goes by the newest charter, so it is for the server's decisions alone.
func (r *Replica) Usurps(other *Replica) bool {
	own, theirs := r.log.last(), other.log.point(other.commit) // its tail is in no floor, and so stops no election
	couldWin := own.term>>32 == theirs.term>>32 && !own.behind(theirs)
	return couldWin && r.LastRoster() < other.LastRoster() && !r.log.holds(other.Committed())
}

// parted reports whether another seat is being vacated, and is no longer needed. A
// replica below its floor may need it: the two may have committed what the third lacks.
func (r *Replica) parted(seat Seat) bool {
	m := r.Vacating()
	return m != nil && Seat(m.Seat) == seat && seat != r.seat && !r.belowFloor(r.log.last())
}

// keepOrder ends every step. A leader enacts the amendments that it knows before it
// takes another write, and marks a committed move. Nobody follows a seat that it has parted from.
func (r *Replica) keepOrder() {
	switch {
	case r.lead != NoSeat && r.parted(r.lead):
		r.standDown()
		r.rebuild()
	case r.leads() && r.orders.version < r.edition.Version:
		r.order(wire.AppendUint([]byte{byte(opEnact)}, r.edition.Version), func(o order) bool { return o.version >= r.edition.Version })
	case r.leads() && r.Vacating() != nil && r.parted(Seat(r.Vacating().Seat)) && !r.Marked():
		number := r.edition.Roster.Number
		r.order(wire.AppendUint([]byte{byte(opMark)}, number), func(o order) bool { return o.mark == number+1 })
	}
}

func (r *Replica) vacate(m *charter.Move) {
	if r.leads() && m.From == r.edition.Roster && Seat(m.Seat) != r.seat && r.Vacating() == nil {
		r.order(m.Append([]byte{byte(opVacate)}), func(o order) bool { return o.move != nil && o.move.From == m.From })
	}
}

// order proposes an entry, if there is room and none like it is waiting.
func (r *Replica) order(entry []byte, like func(order) bool) {
	// Room comes first, as it bounds the search. An invented checkpoint can have thousands of orders.
	if r.log.weightOf(r.commit, r.log.lastIndex())+weight(entry, &Request{}) > maxUncommitted {
		return
	}
	for index := r.commit + 1; index <= r.log.lastIndex(); index++ {
		if data := r.log.at(index).data; isOrder(data) {
			if o, _ := parseOrder(data); like(o) {
				return
			}
		}
	}
	r.propose([]*pb.Entry{{Data: entry}})
	r.drain(nil)
}

// propose hands Raft entries, which the next drain puts in the log. Raft takes none while
// leadership is being handed over.
func (r *Replica) propose(entries []*pb.Entry) (taken bool) {
	err := r.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(raftID(r.seat)), Entries: entries})
	if errors.Is(err, raft.ErrProposalDropped) {
		return false
	}
	r.check(err)
	return true
}
