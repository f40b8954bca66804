package witness

import (
	"encoding/binary"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// Rows are a witness's part of the server's disk. They deal with their own failures.
type Rows interface {
	Set(key, value []byte)
	Delete(key []byte)
	// Each visits those whose keys have a prefix, in order, until visit returns false. That may keep what it is given.
	Each(prefix []byte, visit func(key, value []byte) bool)
}

// What a witness keeps of past epochs. Each key goes on with the shard and the epoch, big-endian.
const (
	rowEpoch  = 'e' // → the certified epoch, for an [evidence.Opening], until its first entry is truncated
	rowBranch = 'b' // → the other follower, and an encoded [frame.Branch], until that has judged it
)

func shardKey(row byte, s charter.Shard) []byte {
	return binary.BigEndian.AppendUint32([]byte{row}, uint32(s))
}

func epochKey(row byte, s charter.Shard, number uint64) []byte {
	return binary.BigEndian.AppendUint64(shardKey(row, s), number)
}

func decodeEpoch(row []byte) *epoch.Certified {
	e, r := new(epoch.Certified), wire.NewReader(row)
	if e.Read(r); r.Done() != nil {
		return nil
	}
	return e
}

// keepEpoch stores one in which this process may vouch, and drops those that it can no longer be asked about.
func (w *Witness) keepEpoch(e *epoch.Certified) {
	c := w.cfg.Store.Copy(e.Shard)
	var outdated [][]byte
	w.cfg.Rows.Each(shardKey(rowEpoch, e.Shard), func(key, row []byte) bool {
		old := decodeEpoch(row)
		isOutdated := old == nil || c.IsEmpty() || old.Base.Index < c.Truncated()
		if isOutdated {
			outdated = append(outdated, key)
		}
		return isOutdated
	})
	for _, key := range outdated {
		w.cfg.Rows.Delete(key)
	}
	w.cfg.Rows.Set(epochKey(rowEpoch, e.Shard, e.Number), e.Append(nil))
}

func (w *Witness) keptEpoch(s charter.Shard, number uint64) (e *epoch.Certified) {
	w.cfg.Rows.Each(epochKey(rowEpoch, s, number), func(_, row []byte) bool {
		e = decodeEpoch(row)
		return false
	})
	return e
}

// A branch is what the leader of an epoch had given this follower, beyond the newest receipt, when that ended.
//
// Attack: the leader forks, and one follower is down until the other has truncated its side. Defence: each keeps its branch,
// whatever `retention` says, and sends it until the other has compared it with its own.
type branch struct {
	*frame.Branch
	id            wire.Hash
	to            charter.ID
	sendAt, every time.Duration
}

func (b *branch) key() []byte { return epochKey(rowBranch, b.Vouch.Shard, b.Vouch.Epoch) }

func (w *Witness) loadBranches() {
	var void [][]byte
	w.cfg.Rows.Each([]byte{rowBranch}, func(key, row []byte) bool {
		r := wire.NewReader(row)
		to := charter.ID(r.Uint32())
		decoded, _ := frame.Decode(w.cfg.Checker, w.cfg.Self.Server, r.Rest())
		if f, ok := decoded.(*frame.Branch); ok {
			w.branches = append(w.branches, &branch{Branch: f, id: f.ID(), to: to})
		} else { // it is of a union that this one succeeds
			void = append(void, key)
		}
		return true
	})
	for _, key := range void {
		w.cfg.Rows.Delete(key)
	}
}

// Leave keeps a follower's branch. Call it when a shard's epoch ends, before any entry is set aside.
func (w *Witness) Leave(shard charter.Shard) {
	sittings := w.shards[shard]
	if len(sittings) == 0 || sittings[len(sittings)-1].epoch != w.epochs[shard] {
		return
	}
	s, c := sittings[len(sittings)-1], w.cfg.Store.Copy(shard)
	seat, floor := s.epoch.Seats.Of(w.cfg.Self.Server), max(s.epoch.Base.Index, c.Final().Index)
	if seat == 0 || w.ignores(s.epoch.Leader()) {
		return
	}
	b, waiting := &branch{to: s.epoch.Seats[charter.Seats-seat].Server}, 0
	for _, other := range w.branches {
		if other.to == b.to && other.Vouch.Shard == shard {
			waiting++
		}
	}
	v := w.lastLed(c, &s.records[0], floor)
	if v == nil || waiting >= keptBranches {
		return
	}
	trail, err := proving.NewTrail(store.Bare{Copy: c}, max(floor, v.Point.Index-min(v.Point.Index, epoch.Window)), v.Point)
	if err != nil {
		return
	}
	b.Branch = &frame.Branch{Vouch: *v, Trail: trail}
	encoded, _ := frame.Append(wire.AppendUint(nil, b.to), b.Branch)
	w.cfg.Rows.Set(b.key(), encoded)
	b.id, w.branches = b.ID(), append(w.branches, b)
}

// lastLed returns a leader's vouch for the highest entry of the ledger that it has sent, if that is above an index.
func (w *Witness) lastLed(c *store.Copy, leader *record, floor uint64) *epoch.SignedVouch {
	if leader.highest.Point.Index > floor && isSetAside(c, leader.highest.Point) {
		return new(leader.highest)
	}
	for index := c.Head().Index; index > floor; index-- {
		at, _ := c.PointAt(index)
		if leader.highest.By.Seal != nil && leader.highest.Point == at {
			return new(leader.highest)
		}
		heard := c.Note(index).Heard
		if heard == 0 { // a closer has taken it from a peer
			continue
		}
		for _, v := range w.cfg.Logged(heard, leader.sitting.epoch.Shard, at) {
			if v.By.Seal.Process == leader.process && v.Epoch == leader.sitting.epoch.Number {
				return v
			}
		}
	}
	return nil
}

// sendBranches sends those that are due, each half as often as before.
func (w *Witness) sendBranches(now time.Duration) {
	union := w.cfg.Checker.Charter()
	w.dropBranches(func(b *branch) bool {
		return w.ignores(b.Vouch.By.Seal.Server) || w.ignores(b.to) || union.Member(b.to).Standing == charter.Evicted
	})
	for _, b := range w.branches {
		if now < b.sendAt {
			continue
		}
		b.every = min(max(2*b.every, swapEvery), branchLast)
		b.sendAt = now + b.every
		w.cfg.Send(transport.Peer{Member: b.to}, b.Branch)
	}
}

func (w *Witness) dropBranches(isDone func(*branch) bool) {
	w.branches = slices.DeleteFunc(w.branches, func(b *branch) bool {
		if !isDone(b) {
			return false
		}
		w.cfg.Rows.Delete(b.key())
		return true
	})
}

// Judged takes a peer's word that it has compared some branches with its own.
func (w *Witness) Judged(by charter.ID, f *frame.Judged) {
	w.dropBranches(func(b *branch) bool { return b.to == by && slices.Contains(f.IDs, b.id) })
}

// Branched compares another follower's branch with this server's own. It says nothing until the epoch has ended here too.
func (w *Witness) Branched(from transport.Peer, f *frame.Branch) {
	v := &f.Vouch
	if e := w.epochs[v.Shard]; e != nil && e.Number == v.Epoch {
		return
	}
	judged := func() { w.cfg.Send(from, &frame.Judged{IDs: []wire.Hash{f.ID()}}) }
	i := slices.IndexFunc(w.branches, func(b *branch) bool {
		return b.to == from.Member && b.Vouch.Shard == v.Shard && b.Vouch.Epoch == v.Epoch
	})
	if i < 0 {
		judged()
		return
	}
	own := w.branches[i].Branch
	w.work.add(lane{member: from.Member, cause: sighting}, task{id: f.ID(), do: func() {
		if p := forkBetween(own, f); p != nil {
			w.submit(p, judged) // a proof ends the branch at its sender too
		} else {
			judged()
		}
	}})
}

// forkBetween returns what looks like a proof that two branches are rivals, or nil.
func forkBetween(shorter, longer *frame.Branch) *evidence.LedgerFork {
	if shorter.Vouch.Point.Index > longer.Vouch.Point.Index {
		shorter, longer = longer, shorter
	}
	end, t := shorter.Vouch.Point, longer.Trail
	for t.From.Index < end.Index && len(t.Digests) > 0 {
		t.From, t.Digests = t.From.Next(t.Digests[0]), t.Digests[1:]
	}
	if t.From.Index != end.Index || t.From == end {
		return nil
	}
	return &evidence.LedgerFork{Shorter: shorter.Vouch, Longer: longer.Vouch, Trail: t}
}
