package rogue

import (
	"bytes"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// maxBranch bounds a branch. Beyond it everyone is shown the trunk again.
const maxBranch = 1 << 18

// A branch is a second history of one stream. It differs from the trunk, which
// the Node logs, in a single local event that does nothing in either. So both replay
// cleanly for ever, and only a comparison of hashes can tell them apart.
type branch struct {
	*seat
	stream      chain.Stream
	trunk, twig []byte // the two local events' entries

	digests []wire.Hash  // of the entries that heads does not cover yet
	heads   []chain.Head // from the last position that the two share
	shown   []wire.Hash  // the latest challenges that are about the branch
}

func (s *seat) sprout() *branch {
	twig := replica.Input{Kind: replica.KindLocalEvent, Event: replica.Rejoin, Seat: s.number}
	return &branch{seat: s, stream: s.stream(), trunk: s.idle().Append(nil), twig: twig.Append(nil)}
}

// step is the step hook that follows the trunk. b may be nil.
func (b *branch) step(s *seat, in *replica.Input) []replica.Output {
	outputs := s.run(in)
	if b == nil || s != b.seat || len(b.heads) >= maxBranch {
		return outputs
	}
	entry := in.Append(nil)
	if len(b.heads)+len(b.digests) == 0 {
		if !bytes.Equal(entry, b.trunk) {
			return outputs
		}
		entry = b.twig
	}
	b.digests = append(b.digests, wire.Sum(entry))
	for _, out := range outputs {
		b.digests = append(b.digests, wire.Sum(out.Entry))
	}
	return outputs
}

// grow extends the branch over a batch, and reports whether it has begun. The
// Node's answer to the dictated local event says where that is.
func (b *branch) grow(frames []frame.Outgoing) bool {
	if b == nil {
		return false
	}
	for _, out := range frames {
		if a := carried[evidence.Answer](out.Frame); b.heads == nil && a != nil && a.Logged != nil && a.Logged.Stream == b.stream && a.Logged.Digest == wire.Sum(b.trunk) {
			b.heads = []chain.Head{{Position: a.Logged.Position - 1, Hash: a.Logged.Prev}}
		}
	}
	if b.heads == nil {
		return false
	}
	for _, digest := range b.digests {
		b.heads = append(b.heads, b.heads[len(b.heads)-1].Next(digest))
	}
	b.digests = b.digests[:0]
	return true
}

// before returns the branch's hash before a position, if that is on the branch
// and beyond the local event.
func (b *branch) before(position uint64) (hash wire.Hash, ok bool) {
	if b == nil || b.heads == nil || position <= b.heads[0].Position+1 || position > b.heads[len(b.heads)-1].Position {
		return hash, false
	}
	return b.heads[position-1-b.heads[0].Position].Hash, true
}

// graft returns a parcel as the branch has it, and whether that signs the branch.
func (b *branch) graft(p *frame.Parcel) (*frame.Parcel, bool) {
	grafted, signed := reseal(p), false
	for i := range grafted.Seal.Points {
		point := &grafted.Seal.Points[i]
		if prev, ok := b.before(point.Position); ok && point.Shard == b.shard {
			point.Prev, signed = prev, true
		}
	}
	for i, feed := range p.Feeds {
		if trunk := wire.AppendBytes(nil, b.trunk); feed.Shard == b.shard {
			grafted.Feeds[i].Run = bytes.Replace(feed.Run, trunk, wire.AppendBytes(nil, b.twig), 1)
		}
	}
	return b.r.sealed(grafted), signed
}

// challenged notes a challenge that carries one of the branch's authenticators.
func (b *branch) challenged(f frame.Frame) {
	if ch := carried[evidence.Challenge](f); ch != nil && ch.Audit != nil {
		if prev, ok := b.before(ch.Audit.Target.Position); ok && prev == ch.Audit.Target.Prev {
			b.shown = append(b.shown[max(0, len(b.shown)-255):], ch.ID())
		}
	}
}

// answer shows the branch to whoever asked about the branch.
func (b *branch) answer(out *frame.Outgoing) {
	a := carried[evidence.Answer](out.Frame)
	if a == nil || a.Segment == nil || !slices.Contains(b.shown, a.Challenge) {
		return
	}
	answer := *a
	answer.Segment = b.segment(a.Segment)
	out.Frame = &frame.Evidence{Item: &answer}
}

// segment returns a segment of the trunk as the branch has it, and any other as it is.
func (b *branch) segment(trunk *evidence.Segment) *evidence.Segment {
	s := *trunk
	prev, ok := b.before(s.End.Position)
	if !ok || s.End.Stream != b.stream {
		return trunk
	}
	if start, ok := b.before(s.First()); ok {
		s.Prev = start
	} else {
		s.Entries = slices.Clone(s.Entries)
		s.Entries[b.heads[1].Position-s.First()] = b.twig
	}
	s.End, s.Full = b.r.signer.Authenticate(b.stream, s.End.Position, prev, s.End.Digest), new(*s.Full)
	s.SignFull(b.r.signer)
	return &s
}
