package frame

import (
	"math"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A Ping tells a server that shares a shard that the sender is alive. It is not
// logged, and only ever leads to a local event. One with no incarnation says the opposite:
// the receiver makes it up when the sender's port is found closed.
type Ping struct {
	Incarnation chain.Incarnation
	Hears       bool   // the sender hears the receiver, so the link works both ways
	Behind      bool   // the sender cannot keep up with what it is sent
	Leaving     bool   // it is about to stop
	Active      bool   // it has work, and will go on pinging often
	Recovering  bool   // it is catching up with some shard, and had better be given no more to lead
	Full        bool   // its machine has no processors to spare
	Charter     uint64 // the digest of the amendments and moves that it knows
	// Doubts are the shards in which it may have forgotten a move. Its replies there are not to be confirmed yet.
	Doubts []charter.Shard
}

// Refused reports whether the ping only stands for a connection that the peer's machine has refused.
func (f *Ping) Refused() bool { return f.Incarnation == chain.Incarnation{} }

func (*Ping) kind() kind { return kindPing }

func (f *Ping) append(b []byte, _ *coder) []byte {
	b = wire.AppendBool(wire.AppendBool(append(b, f.Incarnation[:]...), f.Hears), f.Behind)
	b = wire.AppendBool(wire.AppendBool(wire.AppendBool(b, f.Leaving), f.Active), f.Recovering)
	return appendShards(wire.AppendUint(wire.AppendBool(b, f.Full), f.Charter), f.Doubts)
}

func (f *Ping) read(r *wire.Reader, c *coder) {
	r.Fill(f.Incarnation[:])
	f.Hears, f.Behind, f.Leaving, f.Active, f.Recovering = r.Bool(), r.Bool(), r.Bool(), r.Bool(), r.Bool()
	f.Full, f.Charter, f.Doubts = r.Bool(), r.Uint(), readShards(r, c)
}

func appendShards(b []byte, shards []charter.Shard) []byte {
	return wire.AppendList(b, shards, func(s *charter.Shard, b []byte) []byte { return wire.AppendUint(b, *s) })
}

func readShards(r *wire.Reader, c *coder) []charter.Shard {
	return wire.ReadList(r, c.checker.Charter().Shards(), func(s *charter.Shard, r *wire.Reader) { *s = readShard(r, c) })
}

// A StatusAsk asks a server for its Status.
type StatusAsk struct{ Round uint64 }

func (*StatusAsk) kind() kind                         { return kindStatusAsk }
func (f *StatusAsk) append(b []byte, _ *coder) []byte { return wire.AppendUint(b, f.Round) }
func (f *StatusAsk) read(r *wire.Reader, _ *coder)    { f.Round = r.Uint() }

// A Status is a server's account of itself. It is for people, and nothing but its
// Summary is ever checked.
type Status struct {
	Round                    uint64
	Leads, Waiting, LogBytes uint64
	Recovering               uint64
	AuditLag, CPU            time.Duration
	Sent                     transport.Tally
	Served                   uint64 // successful replies, in this incarnation
	DiskFree, DiskSize       uint64
	PeakMemory               uint64 // resident, in this incarnation
	// Waits are for join grants, and Moves for servers that are to take a seat. Each
	// has the first MaxWaits.
	Waits, Moves []Wait
	Arbiters     []Wait          // the first MaxWaits, for an approval or for word that no move was forgotten
	Empty        []EmptyLog      // the first MaxWaits
	Whole        []charter.Shard // on which it has caught up, and has a leader
	Sound        []charter.Shard // in which it has a seat, and a log that is not known to lack anything
	Intact       []charter.Shard // in which it has a seat, has all that it has helped to confirm, and awaits the writes of nobody who was left out
	Stalls       []Stall         // the first MaxWaits
	Kept         []charter.Shard // in which it has no seat, but still a log
	Spares       []charter.Shard // of which it keeps versions from before it was refilled or left
	Gaps         []charter.Shard // in which it has a seat, and is missing versions
	Behind       []charter.Shard // in which it has a seat, and a log that ends before the last move
	Charter      wire.Hash       // of its newest version
	Summary      Summary
}

// A Wait says that a server's replica of a shard waits for another server, which
// the receiver's charter may lack.
type Wait struct {
	Shard charter.Shard
	For   charter.ID
	// Lost says that waiting will not help, as too many of the shard's replicas have lost data.
	// It takes a waive-grant amendment. Among Arbiters it says that the replica has stopped, as a waiver has missed a move that seated the other.
	Lost bool
}

// An EmptyLog says that a server has a seat in a shard, and no entry of its Raft log.
type EmptyLog struct {
	Shard   charter.Shard
	Founder bool // `ledgerwatch init` lets it start the shard
}

// A Stall says that a server's replica of a shard has had no leader that commits, for how long, and why.
type Stall struct {
	Shard charter.Shard
	For   time.Duration
	Cause StallCause
	// Damaged says that the replica itself has lost data, or has a disk that is shown to be old; or that its replays show both peers short of data.
	Damaged bool
	// Waived says that the shard has yet to go on under its last waiver.
	Waived bool
	// OldBranch is a peer that has gone back to a disk which is shown to lack writes that are committed here, or 0.
	OldBranch charter.ID
}

// A StallCause is what one replica can see of the reason. If the replicas see several, the lowest is to be mended first.
type StallCause byte

// The causes.
const (
	PeerUnreachable StallCause = iota
	EntriesLost                // no replica's log reaches this one's floor
	Comparing                  // it is still following a peer's versions back to its own, and the third may take that for LogsDiffer
	LogsDiffer                 // it has committed what its leader lacks
	Stranded                   // it needs a peer that is exposed or evicted, to finish a move, to join or to be elected
	NotJoined
	Refilling // there is a leader, but no follower has its log yet
	NoMajority
)

// MaxWaits bounds the waits in a Status.
const MaxWaits = 512

func (*Status) kind() kind { return kindStatus }

func (f *Status) numbers() []*uint64 {
	return []*uint64{
		&f.Round, &f.Leads, &f.Waiting, &f.LogBytes, &f.Sent.Data, &f.Sent.Commitment, &f.Sent.Audit, &f.Sent.Ping,
		&f.Served, &f.DiskFree, &f.DiskSize, &f.Recovering, &f.PeakMemory,
	}
}

func (f *Status) append(b []byte, c *coder) []byte {
	for _, v := range f.numbers() {
		b = wire.AppendUint(b, *v)
	}
	b = wire.AppendUint(wire.AppendUint(b, uint64(f.AuditLag)), uint64(f.CPU))
	for _, waits := range [][]Wait{f.Waits, f.Moves, f.Arbiters} {
		b = wire.AppendList(b, waits, func(w *Wait, b []byte) []byte {
			return wire.AppendBool(wire.AppendUint(wire.AppendUint(b, w.Shard), w.For), w.Lost)
		})
	}
	b = wire.AppendList(b, f.Empty, func(e *EmptyLog, b []byte) []byte { return wire.AppendBool(wire.AppendUint(b, e.Shard), e.Founder) })
	b = wire.AppendList(b, f.Stalls, func(s *Stall, b []byte) []byte {
		b = append(wire.AppendUint(wire.AppendUint(b, s.Shard), uint64(s.For)), byte(s.Cause))
		return wire.AppendUint(wire.AppendBool(wire.AppendBool(b, s.Damaged), s.Waived), s.OldBranch)
	})
	for _, shards := range [][]charter.Shard{f.Whole, f.Kept, f.Behind, f.Spares, f.Gaps, f.Sound, f.Intact} {
		b = appendShards(b, shards)
	}
	return f.Summary.append(append(b, f.Charter[:]...), c)
}

func (f *Status) read(r *wire.Reader, c *coder) {
	for _, v := range f.numbers() {
		*v = r.Uint()
	}
	f.AuditLag, f.CPU = time.Duration(r.UintBelow(math.MaxInt64)), time.Duration(r.UintBelow(math.MaxInt64))
	for _, waits := range []*[]Wait{&f.Waits, &f.Moves, &f.Arbiters} {
		*waits = wire.ReadList(r, MaxWaits, func(w *Wait, r *wire.Reader) { *w = Wait{readShard(r, c), charter.ID(r.Uint32()), r.Bool()} })
	}
	f.Empty = wire.ReadList(r, MaxWaits, func(e *EmptyLog, r *wire.Reader) { *e = EmptyLog{readShard(r, c), r.Bool()} })
	f.Stalls = wire.ReadList(r, MaxWaits, func(s *Stall, r *wire.Reader) {
		*s = Stall{readShard(r, c), time.Duration(r.UintBelow(math.MaxInt64)), StallCause(r.UintBelow(uint64(NoMajority) + 1)), r.Bool(), r.Bool(), charter.ID(r.Uint32())}
	})
	for _, shards := range []*[]charter.Shard{&f.Whole, &f.Kept, &f.Behind, &f.Spares, &f.Gaps, &f.Sound, &f.Intact} {
		*shards = readShards(r, c)
	}
	f.Charter = r.Hash()
	f.Summary.read(r, c)
}
