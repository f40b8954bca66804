package member

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Remains are what a disk can show of one shard after a disaster. They hold nothing secret.
type Remains struct {
	// Receipt is the proof, for [ranking.OpenRank], of the newest final point at which the disk can work out the records.
	Receipt []byte `json:"receipt,omitempty"`
	Vouched
	// Clock is about how far the shard's revisions have got. It is only this server's word.
	Clock reference.Time `json:"clock,string,omitempty"`
	// Beyond is its newest receipt, if it lacks the records there. Another disk may have those from which its ledger leads on.
	Beyond []byte `json:"beyond,omitempty"`
	// Stretches are the parts of its ledger that have no gap, in order. Each is the point before its first entry, and then a trail:
	// the last point of it that is known to be final, and the digests of the entries after that.
	Stretches [][]byte `json:"stretches,omitempty"`
	// FrozenStretches take their place if a later era has frozen the copy. They count only if that never served.
	FrozenStretches [][]byte `json:"frozen_stretches,omitempty"`
	// RewindsTo is the lowest index from which it could supply the records and the ledger, or 0.
	RewindsTo uint64 `json:"rewinds_to,omitempty"`
	// Trails are those that the server keeps to its last few epochs, if it lacks the records itself. Each is a [frame.Trail].
	Trails [][]byte `json:"trails,omitempty"`
}

// Vouched is the part of [Remains] that shows how far a server has vouched. It is still that of a predecessor until the disk has an epoch in a successor.
type Vouched struct {
	Epoch []byte `json:"epoch,omitempty"` // the newest [epoch.Certified] that it knows
	Tail  []byte `json:"tail,omitempty"`  // a [ranking.Tail] of that epoch, unless the disk is known to be old
	// Served is the epoch of its newest receipt, if that is of the same era or the copy is frozen, and ServedTail its tail there.
	Served     []byte `json:"served,omitempty"`
	ServedTail []byte `json:"served_tail,omitempty"`
	Stranded   bool   `json:"stranded,omitempty"` // it is a member's own disk, and lacks the base of Epoch
}

// MaxTrail bounds the digests of a trail. A stored receipt may be a segment of reads behind, and a window follows that.
const MaxTrail = reference.MaxSegment + epoch.Window

// A Past is what a server's disk knows of its earlier processes. Its methods are those of a [Host].
type Past interface {
	IsHeirOf(chain.Incarnation) bool
	Logged(batch uint64, e *epoch.Epoch, seat int, entry reference.Point) *epoch.SignedVouch
}

// Survey returns the remains of a stopped server's copy, given each ID under which it has run on that disk.
func Survey(owners []charter.ID, past Past, s charter.Shard, c *store.Copy, saved []byte) (r Remains, err error) {
	w, err := decodeRow(s, saved)
	if err != nil {
		return r, err
	}
	r.Receipt, r.Clock = held(c, w.epoch), c.LastDated()
	if w.epoch.Number > 0 {
		r.Epoch = w.epoch.Append(nil)
	}
	seatIn := func(e *epoch.Certified) int {
		return slices.IndexFunc(e.Seats[:], func(p chain.Process) bool { return slices.Contains(owners, p.Server) && past.IsHeirOf(p.Incarnation) })
	}
	isFrozenByRecover := w.epoch.Number > 0 && eraOf(c.Final()) < w.epoch.Era
	if r.RewindsTo = rewindsTo(c); w.isFrozen && !isFrozenByRecover || c.Diverged() {
		return r, nil
	}
	tailOf := func(e *epoch.Certified) (encoded []byte, isHeir bool) {
		seat := seatIn(e)
		if seat < 0 {
			return nil, false
		}
		if t := tail(past, c, e, seat); t != nil {
			encoded = t.Append(nil)
		}
		return encoded, true
	}
	if !w.isFrozen {
		var isMember bool
		r.Tail, isMember = tailOf(w.epoch)
		r.Stranded = isMember && c.Final().Index < w.epoch.Base.Index && !c.Has(w.epoch.Base)
	}
	served, in := new(epoch.Final), wire.NewReader(c.Final().Proof)
	if served.Read(in); in.Done() == nil && (w.isFrozen || served.Epoch.Era == w.epoch.Era) {
		r.Served = served.Epoch.Append(nil)
		r.ServedTail, _ = tailOf(served.Epoch)
	}
	if _, _, hasGap := c.Gap(); hasGap {
		r.Beyond = c.Final().Proof
	}
	for after, final := range c.Stretches {
		eachTrail(c, final, nil, func(digests []wire.Hash) {
			r.Stretches = append(r.Stretches, wire.AppendHashes(final.Append(after.Append(nil)), digests))
		})
	}
	if w.isFrozen {
		r.FrozenStretches, r.Stretches = r.Stretches, nil
	}
	return r, nil
}

// eachTrail visits each way in which a trail goes on from a point. What a stand-in has set aside may be all that joins it to the next.
func eachTrail(c *store.Copy, p reference.Point, digests []wire.Hash, visit func([]wire.Hash)) {
	next := c.After(p)
	if len(next) == 0 || len(digests) == MaxTrail {
		visit(digests)
		return
	}
	for _, e := range next {
		eachTrail(c, e.Point(), append(digests, e.Digest()), visit)
	}
}

// tail returns the vouches for the last entry that the member in a seat has vouched for in an epoch, unless a later one has a receipt.
// After it may come the empty entries that have opened epochs which never served.
func tail(past Past, c *store.Copy, e *epoch.Certified, seat int) ranking.Tail {
	for index := c.Head().Index; index > max(e.Base.Index, c.Floor().Index) && index >= c.Final().Index; index-- {
		if entry := c.Entry(index); entry != nil && c.Note(index).Said != 0 {
			if t := stored(past, c, e, seat, entry.Point()); t != nil || len(entry.Requests) > 0 {
				return t
			}
		}
	}
	return nil
}

// stored returns the vouches that the member in a seat has stored with an entry, or nil unless they are all there.
func stored(past Past, c *store.Copy, e *epoch.Certified, seat int, p reference.Point) (t ranking.Tail) {
	note := c.Note(p.Index)
	vouches := []*epoch.SignedVouch{past.Logged(note.Said, &e.Epoch, seat, p)}
	if seat > 0 {
		vouches = append(vouches, past.Logged(note.Heard, &e.Epoch, 0, p))
	}
	for _, v := range slices.Backward(vouches) {
		if v == nil {
			return nil
		}
		t = append(t, *v)
	}
	return t
}

// IsCurrent reports whether the copy is known to have every write that was acknowledged before it had an entry after that index.
// Only a receipt that the server has helped to make since shows that: one that is cut off or catching up does not know what it lacks.
func (m *Member) IsCurrent(since uint64) bool {
	f := m.copy.Final()
	isFresh := m.state == Open && f.Index > max(since, m.epoch.Base.Index)
	return isFresh && (m.copy.Held().Index == f.Index || !m.IsHome() && m.copy.Ran().Index == 0)
}

// Undecided returns a revision that the shard must settle before the copy has the outcome of each transaction that it has prepared by now.
// A payment is acknowledged before all its shards have that, and its decider may have forgotten it by the time of a restore.
func (m *Member) Undecided() uint64 {
	if m.copy.Ran().Index == 0 || m.hasNoFinalLock() {
		return 0
	}
	return uint64(m.copy.Clock())
}

// AskForEntry has the leader make one soon, though the shard may be asleep. Its receipt is what [Member.IsCurrent] waits for.
func (m *Member) AskForEntry() {
	if m.leader != nil {
		m.leader.wake()
	} else if m.state == Open {
		m.srv.Send(transport.Peer{Member: m.epoch.Seats[0].Server}, &frame.Want{Shard: m.shard, Urgent: true, Need: frame.NeedNewest, After: 1})
	}
}

// IsReliedOn reports whether a restore may count on a copy: its server has a seat, or records of the shard.
func IsReliedOn(self charter.ID, s charter.Shard, c *store.Copy, saved []byte) (bool, error) {
	w, err := decodeRow(s, saved)
	return err == nil && (w.epoch.Seats.Has(self) || c.Held().Index > 0), err
}
