package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/wire"
)

// An ExcerptAsk asks a member for a segment of its ledger.
type ExcerptAsk struct {
	ID    uint64
	Shard charter.Shard
	// The segment is to end with the entry of Target. If that is nil, it ends with the first receipt that the member keeps above the index After.
	Target *epoch.Vouch
	After  uint64
}

func (*ExcerptAsk) kind() kind { return kindExcerptAsk }

func (f *ExcerptAsk) append(b []byte, _ *coder) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, f.ID), f.Shard), f.After)
	return wire.AppendOptional(b, f.Target, (*epoch.Vouch).Append)
}

func (f *ExcerptAsk) read(r *wire.Reader, c *coder) {
	f.ID, f.Shard, f.After = r.Uint(), c.readShard(r), r.Uint()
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
type Spot struct{ Vouches epoch.Vouches }

func (*Spot) kind() kind                         { return kindSpot }
func (f *Spot) append(b []byte, _ *coder) []byte { return f.Vouches.Append(b, nil) }

func (f *Spot) read(r *wire.Reader, c *coder) {
	f.Vouches.Read(r, nil)
	c.checkShard(r, f.Vouches[0].Shard)
	c.must(r, func() error { return f.Vouches.Check(c.checker) })
}
