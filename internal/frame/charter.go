package frame

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A CharterAsk says which amendments and moves the sender knows, and asks for the rest.
type CharterAsk struct {
	Version uint64
	Moves   []MoveCount // by ascending shard
	// Mutual invites an ask in return, if the sender knows what the receiver does not.
	Mutual bool
}

// A MoveCount is how many of a shard's moves a member knows, and the number of its newest roster.
type MoveCount struct {
	Shard  charter.Shard
	Count  uint32
	Newest uint64
}

func (*CharterAsk) kind() kind { return kindCharterAsk }

func (f *CharterAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendList(wire.AppendBool(wire.AppendUint(b, f.Version), f.Mutual), f.Moves, func(m *MoveCount, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, m.Shard), m.Count), m.Newest)
	})
}

func (f *CharterAsk) read(r *wire.Reader, c *coder) {
	f.Version, f.Mutual = uint64(r.Uint32()), r.Bool()
	f.Moves = wire.ReadList(r, c.checker.Charter().Shards(), func(m *MoveCount, r *wire.Reader) { *m = MoveCount{readShard(r, c), r.Uint32(), r.Uint()} })
}

// News brings amendments and moves. Whether they are genuine depends on those
// before them, so they are checked only as they are learnt.
type News struct {
	Amendments [][]byte
	Moves      []charter.Move
}

// Bounds on one frame of news, which keep the checking of it short.
const (
	MaxAmendments = 8
	MaxMoves      = 128
)

func (*News) kind() kind { return kindNews }

func (f *News) size() int { return stringsSize(f.Amendments) + 256*len(f.Moves) }

func (f *News) append(b []byte, _ *coder) []byte {
	return wire.AppendList(wire.AppendStrings(b, f.Amendments), f.Moves, (*charter.Move).Append)
}

func (f *News) read(r *wire.Reader, _ *coder) {
	f.Amendments, f.Moves = r.Strings(MaxAmendments, charter.MaxAmendment), wire.ReadList(r, MaxMoves, (*charter.Move).Read)
}

// An ApprovalAsk brings a move that both stayers have certified to a server that may approve it. The answer is [News].
type ApprovalAsk struct{ Move charter.Move }

func (*ApprovalAsk) kind() kind                         { return kindApprovalAsk }
func (f *ApprovalAsk) append(b []byte, _ *coder) []byte { return f.Move.Append(b) }
func (f *ApprovalAsk) read(r *wire.Reader, _ *coder)    { f.Move.Read(r) }

// A RosterAsk comes from a server that may have missed a move, or forgotten one. It asks whether the receiver knows more of some shards.
type RosterAsk struct {
	Asker   chain.Incarnation
	At      time.Duration  // by the asker's clock
	Rosters []RosterNumber // in order of shard, and none twice
	Settled uint32         // in an answer, the newest version of the charter that its sender knows to be `grace` old
}

// A RosterNumber names a shard's newest roster, and all before it.
type RosterNumber struct {
	Shard  charter.Shard
	Number uint64
	Past   uint64 // see [charter.Charter.PastOf]

	// These are set only in a holder's question to the arbiter.
	InDoubt bool                  // the asker may have forgotten a move
	Doubted []chain.Authenticator // a signature of each peer process that may have. It is not checked on decoding

	// Joined, if set, makes this a holder's notice of the stream in which it has joined, and no question. The answer repeats it once it is noted.
	Joined chain.StreamID

	// These are set only in an answer.
	Certified  bool         // the sender holds the shard, and has certified a move from that roster
	HandedOver uint64       // it holds the shard, and awaits no [charter.Former] up to this version
	Awaits     []charter.ID // it is a former itself, and hands over only if these are exposed
	HasMore    bool         // a waiver has left it out, and the shard lacks a write that it may have helped to confirm
	Noted      []Process    // it is a former arbiter, and would have named these of the asker's in a MoveAsk
	InAdvance  []charter.ID // it holds the shard, and these of [charter.Charter.Prospects] have handed over
}

// A Process names the last processes of a stayer's that an approver knows of. Either field may be zero.
type Process struct {
	Asker  chain.Incarnation
	Stream chain.StreamID
}

func (p *Process) append(b []byte) []byte {
	return append(wire.AppendUint(append(b, p.Asker[:]...), p.Stream.Number), p.Stream.Incarnation[:]...)
}

func (p *Process) read(r *wire.Reader) {
	r.Fill(p.Asker[:])
	p.Stream.Number = r.Uint()
	r.Fill(p.Stream.Incarnation[:])
}

func (*RosterAsk) kind() kind { return kindRosterAsk }

func (f *RosterAsk) append(b []byte, _ *coder) []byte {
	b = wire.AppendUint(wire.AppendUint(append(b, f.Asker[:]...), uint64(f.At)), f.Settled)
	return wire.AppendList(b, f.Rosters, func(n *RosterNumber, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, n.Shard), n.Number), n.Past)
		b = wire.AppendList(wire.AppendBool(b, n.InDoubt), n.Doubted, (*chain.Authenticator).Append)
		b = wire.AppendUint(wire.AppendBool(wire.AppendBool(b, n.Certified), n.HasMore), n.HandedOver)
		b = wire.AppendList(b, n.Noted, (*Process).append)
		if b = wire.AppendUint(b, n.Joined.Number); n.Joined.Number != 0 {
			b = append(b, n.Joined.Incarnation[:]...)
		}
		for _, ids := range [...][]charter.ID{n.Awaits, n.InAdvance} {
			b = wire.AppendList(b, ids, func(id *charter.ID, b []byte) []byte { return wire.AppendUint(b, *id) })
		}
		return b
	})
}

func (f *RosterAsk) read(r *wire.Reader, c *coder) {
	r.Fill(f.Asker[:])
	f.At, f.Settled = time.Duration(r.Uint()), r.Uint32()
	var least charter.Shard
	f.Rosters = wire.ReadList(r, c.checker.Charter().Shards(), func(n *RosterNumber, r *wire.Reader) {
		*n = RosterNumber{Shard: readShard(r, c), Number: r.Uint(), Past: r.Uint(), InDoubt: r.Bool()}
		n.Doubted = wire.ReadList(r, charter.Seats-1, (*chain.Authenticator).Read)
		n.Certified, n.HasMore, n.HandedOver = r.Bool(), r.Bool(), r.Uint()
		n.Noted = wire.ReadList(r, charter.Seats, (*Process).read)
		if n.Joined.Number = r.Uint(); n.Joined.Number != 0 {
			r.Fill(n.Joined.Incarnation[:])
		}
		if n.Shard < least { // each costs a hash of all its shard's moves
			r.Fail("the shards are out of order")
		}
		least = n.Shard + 1
		for _, ids := range [...]*[]charter.ID{&n.Awaits, &n.InAdvance} {
			*ids = wire.ReadList(r, len(c.checker.Charter().Servers()), func(id *charter.ID, r *wire.Reader) { *id = readServer(r, c) })
		}
	})
}

// A RosterAnswer repeats those rosters of a RosterAsk of which its sender knows the same past.
type RosterAnswer RosterAsk

func (*RosterAnswer) kind() kind                         { return kindRosterAnswer }
func (f *RosterAnswer) append(b []byte, c *coder) []byte { return (*RosterAsk)(f).append(b, c) }
func (f *RosterAnswer) read(r *wire.Reader, c *coder)    { (*RosterAsk)(f).read(r, c) }

// An Invite asks a server to fetch a shard's records, so that it can take over a seat.
type Invite struct {
	Shard  charter.Shard
	Roster uint64
	Seat   int
	Leads  bool
	// The sender's newest root, to be fetched.
	Index uint64
	Root  wire.Hash
}

func (*Invite) kind() kind { return kindInvite }

func (f *Invite) append(b []byte, _ *coder) []byte {
	b = wire.AppendBool(wire.AppendCount(wire.AppendUint(wire.AppendUint(b, f.Shard), f.Roster), f.Seat), f.Leads)
	return append(wire.AppendUint(b, f.Index), f.Root[:]...)
}

func (f *Invite) read(r *wire.Reader, c *coder) {
	f.Shard, f.Roster, f.Seat, f.Leads = readShard(r, c), r.Uint(), int(r.UintBelow(charter.Seats)), r.Bool()
	f.Index, f.Root = r.UintBelow(chain.MaxPosition), r.Hash()
}

// Progress answers an Invite. Ready says that the sender holds the shard's records.
// Unseconded says that it has not begun, as no other replica invites it.
type Progress struct {
	Shard             charter.Shard
	Ready, Unseconded bool
}

func (*Progress) kind() kind { return kindProgress }

func (f *Progress) append(b []byte, _ *coder) []byte {
	return wire.AppendBool(wire.AppendBool(wire.AppendUint(b, f.Shard), f.Ready), f.Unseconded)
}

func (f *Progress) read(r *wire.Reader, c *coder) {
	f.Shard, f.Ready, f.Unseconded = readShard(r, c), r.Bool(), r.Bool()
}

// Consent brings a leader a move with the follower's signature alone: its consent at first, and its
// certificate once it has committed the move. A leader that has a later cut answers with that, unsigned.
type Consent struct {
	Move charter.Move
	Cut  *chain.Authenticator // the leaver's signature at the move's cut, if it has one
}

func (*Consent) kind() kind { return kindConsent }

func (f *Consent) append(b []byte, _ *coder) []byte {
	if b = wire.AppendBool(f.Move.Append(b), f.Cut != nil); f.Cut != nil {
		b = f.Cut.Append(b)
	}
	return b
}

func (f *Consent) read(r *wire.Reader, c *coder) {
	if f.Move.Read(r); r.Bool() {
		f.Cut = new(chain.Authenticator)
		f.Cut.Read(r)
		must(r, func() error { return f.Cut.Check(c.checker) })
	}
}

// A MoveAsk asks a stayer whether it still holds the move that has a digest. An approver sends it before it signs.
type MoveAsk struct {
	Shard charter.Shard
	Move  wire.Hash
	Token uint64
	Process
}

func (*MoveAsk) kind() kind { return kindMoveAsk }

func (f *MoveAsk) append(b []byte, _ *coder) []byte {
	return f.Process.append(wire.AppendUint(append(wire.AppendUint(b, f.Shard), f.Move[:]...), f.Token))
}

func (f *MoveAsk) read(r *wire.Reader, c *coder) {
	f.Shard, f.Move, f.Token = readShard(r, c), r.Hash(), r.Uint()
	f.Process.read(r)
}

// A MoveAnswer says yes to the MoveAsk with that token.
type MoveAnswer struct {
	Shard  charter.Shard
	Token  uint64
	Stream uint64 // the number of the stayer's
	// HandedOver is the version up to which every former arbiter has handed over to this very disk.
	HandedOver uint64
}

func (*MoveAnswer) kind() kind { return kindMoveAnswer }

func (f *MoveAnswer) append(b []byte, _ *coder) []byte {
	b = wire.AppendUint(wire.AppendUint(b, f.Shard), f.Token)
	return wire.AppendUint(wire.AppendUint(b, f.Stream), f.HandedOver)
}

func (f *MoveAnswer) read(r *wire.Reader, c *coder) {
	f.Shard, f.Token, f.Stream, f.HandedOver = readShard(r, c), r.Uint(), r.Uint(), r.Uint()
}
