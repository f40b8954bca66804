package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// An ExcerptAsk asks a member for a segment of its ledger.
type ExcerptAsk struct {
	ID    uint64
	Shard charter.Shard
	// The segment is to end with the entry of Target. If that is nil, it ends with the first receipt that the member keeps above the index After.
	Target *epoch.Vouch
	After  uint64
	Read   *reference.Request // that Target answers, if it is an answer
}

func (*ExcerptAsk) kind() kind { return kindExcerptAsk }

func (f *ExcerptAsk) append(b []byte, _ *coder) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, f.ID), f.Shard), f.After)
	return wire.AppendOptional(wire.AppendOptional(b, f.Read, (*reference.Request).Append), f.Target, (*epoch.Vouch).Append)
}

func (f *ExcerptAsk) read(r *wire.Reader, c *coder) {
	f.ID, f.Shard, f.After, f.Read = r.Uint(), c.readShard(r), r.Uint(), wire.ReadOptional(r, evidence.ReadGet)
	if f.Target = wire.ReadOptional(r, (*epoch.Vouch).Read); f.Target != nil && f.Target.Shard != f.Shard {
		r.Fail("a vouch of another shard")
	}
}

// An Excerpt answers the [ExcerptAsk] with its ID. Nothing in it is checked when it is decoded: see package audit.
type Excerpt struct {
	ID      uint64
	Newest  uint64            // the index of the member's newest receipt
	Start   *epoch.Final      // names the segment's checkpoint; nil for the empty state
	End     *epoch.Final      // nil if the ask had a target, or if there is no later receipt
	Segment *evidence.Segment // nil if the member lacks it
}

func (*Excerpt) kind() kind     { return kindExcerpt }
func (f *Excerpt) isBulk() bool { return f.Segment != nil }

func (f *Excerpt) size() (size int) {
	if f.Segment == nil {
		return 0
	}
	for _, e := range f.Segment.Passed {
		size += e.AbridgedSize()
	}
	for _, node := range f.Segment.Nodes {
		size += len(node)
	}
	return size + f.Segment.Last.AbridgedSize()
}

func (f *Excerpt) append(b []byte, _ *coder) []byte {
	b = wire.AppendUint(wire.AppendUint(b, f.ID), f.Newest)
	b = wire.AppendOptional(wire.AppendOptional(b, f.Start, (*epoch.Final).Append), f.End, (*epoch.Final).Append)
	return wire.AppendOptional(b, f.Segment, (*evidence.Segment).Append)
}

func (f *Excerpt) read(r *wire.Reader, _ *coder) {
	f.ID, f.Newest = r.Uint(), r.Uint()
	f.Start, f.End = wire.ReadOptional(r, (*epoch.Final).Read), wire.ReadOptional(r, (*epoch.Final).Read)
	f.Segment = wire.ReadOptional(r, (*evidence.Segment).Read)
}

// A Spot asks an outside witness to replay the entry that some genuine vouches are for.
type Spot struct {
	Vouches epoch.Vouches
	Read    *reference.Request // if they are answers
}

func (*Spot) kind() kind { return kindSpot }

func (f *Spot) append(b []byte, _ *coder) []byte {
	if b = wire.AppendOptional(b, f.Read, (*reference.Request).Append); f.Read == nil {
		return f.Vouches.Append(b, nil)
	}
	return f.Vouches[2].Append(f.Vouches[1].Append(f.Vouches[0].Append(b)))
}

func (f *Spot) read(r *wire.Reader, c *coder) {
	if f.Read = wire.ReadOptional(r, evidence.ReadGet); f.Read == nil {
		f.Vouches.Read(r, nil)
		c.checkShard(r, f.Vouches[0].Shard)
		c.must(r, func() error { return f.Vouches.Check(c.checker) })
		return
	}
	for i := range f.Vouches {
		v := &f.Vouches[i]
		if v.Read(r); v.Answer == nil || v.HasRun() && !evidence.IsAnswerTo(&v.Vouch, f.Read) {
			r.Fail("an answer to another read")
		}
		c.checkShard(r, v.Shard)
		c.must(r, func() error { return v.Check(c.checker) })
	}
}
