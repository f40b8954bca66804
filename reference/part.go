package reference

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// A Part is what a version shows of the transaction that left it: its own action, and nothing of the other keys but their shards.
type Part struct {
	Action Action
	Path   merkle.Path     // from the action to the transaction's id
	Shards []charter.Shard // the participants
	// Ops say what it did on each: Put if it surely left a version there, Delete if it may have, and otherwise Get.
	Ops []Op
}

// ops returns [Part.Ops] for a transaction that is committed.
func (t *turn) ops(c *charter.Charter) []Op {
	ops := slices.Repeat([]Op{Get}, len(t.shards))
	for i := range t.Txn.Actions {
		a := &t.Txn.Actions[i]
		switch at, _ := slices.BinarySearch(t.shards, t.Txn.shardOf(c, a.Key)); {
		case !t.Takes(a) || a.Op == Get || ops[at] == Put:
		case a.Op == Delete:
			ops[at] = Delete
		default:
			ops[at] = Put
		}
	}
	return ops
}

func newPart(t *Txn, action int, shards []charter.Shard, ops []Op, revision uint64) Version {
	v := Version{Revision: revision, Part: &Part{t.Actions[action], t.tree.Path(1 + action), shards, ops}}
	v.Write = Request{Client: t.Client, Time: t.Time, Nonce: t.nonceOf(action), Signature: t.Signature}
	v.showAction()
	return v
}

func (v *Version) showAction() {
	a, w := &v.Part.Action, &v.Write
	if w.Op, w.Key, w.Value, w.Size = a.Op, a.Key, a.Value, a.Size; a.Op == Add {
		w.Op = Put
	}
}

func (v *Version) actionLeaf() wire.Hash {
	return v.Part.Action.leaf(v.Write.Client, v.Write.Time, v.Write.Nonce)
}

func (v *Version) appendPart(b []byte) []byte {
	w, p := &v.Write, v.Part
	b = p.Action.appendSigned(b, w.Client, w.Time, w.Nonce)
	b = appendShards(wire.AppendBytes(p.Path.Append(b), w.Signature), p.Shards)
	for _, op := range p.Ops {
		b = append(b, byte(op))
	}
	if p.Action.Op != Add {
		return b
	}
	return wire.AppendUint(append(b, w.Value[:]...), w.Size)
}

func (v *Version) readPart(r *wire.Reader) {
	w, p := &v.Write, new(Part)
	r.Byte() // actionTag
	v.Part, *w = p, Request{Client: charter.ID(r.Uint32()), Time: Time(r.UintBelow(EndOfTime))}
	r.Fill(w.Nonce[:])
	p.Action.read(r)
	p.Path.Read(r)
	w.Signature, p.Shards = r.Bytes(maxSignature), readShards(r)
	for range p.Shards {
		p.Ops = append(p.Ops, Op(r.Byte()))
	}
	if v.showAction(); p.Action.Op == Add {
		w.Value, w.Size = r.Hash(), uint32(r.UintBelow(MaxValue+1))
	}
}

func appendShards(b []byte, shards []charter.Shard) []byte {
	b = wire.AppendCount(b, len(shards))
	for _, s := range shards {
		b = wire.AppendUint(b, s)
	}
	return b
}

func readShards(r *wire.Reader) []charter.Shard {
	return wire.ReadList(r, MaxTxnKeys, func(s *charter.Shard, r *wire.Reader) { *s = readShard(r) })
}
