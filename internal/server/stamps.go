package server

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/internal/witness"
)

// A server keeps its witnesses' stamps for as long as their segments, so that a witness
// with an empty disk need not replay those again (see package witness).

// stamped stores one stamp of a holder's for each segment. A false one is of no use to anyone.
func (n *Node) stamped(from charter.ID, f *frame.Stamps) {
	for _, stamp := range f.Stamps {
		s := n.byShard[stamp.Stream.Shard]
		if s == nil || stamp.Stream.Server != n.signer.Member || stamp.End == 0 {
			continue
		}
		_, held := n.charter().Held(s.id, from)
		closed := stamp.Stream.Incarnation != n.incarnation || stamp.End <= s.log.Checkpoints[len(s.log.Checkpoints)-1].Position
		if _, end, ok := s.segmentAfter(stamp.Stream.Incarnation, stamp.End-1); ok && held && closed && end.Position == stamp.End {
			s.log.Stamp(stamp.End, evidence.Word{Member: from, Signature: stamp.Signature})
		}
	}
}

// retrace sends the segment that is asked for with its stamps, or says that it has none.
// It returns nil if that is done, and otherwise a function that will do it, and has no answer to give.
func (n *Node) retrace(to transport.Peer, ask *frame.RetraceAsk) (later func(done func(*evidence.Answer))) {
	s, none := n.byShard[ask.Stream.Shard], &frame.Retrace{RetraceAsk: *ask}
	var stamps []evidence.Word
	start, end, ok := s.segmentAfter(ask.Stream.Incarnation, ask.From)
	if ok {
		var err error
		if stamps, err = s.log.Stamps(end.Position); err != nil {
			n.fail(err)
		}
	}
	if own := slices.IndexFunc(stamps, func(w evidence.Word) bool { return w.Member == to.Member }); own >= 0 {
		stamps = stamps[own : own+1]
	}
	if stamps = stamps[:min(len(stamps), frame.MaxStampedBy)]; !witness.Stamped(n.charter(), ask.Stream, to.Member, stamps) {
		n.send(to, none)
		return nil
	}
	// A witness has seen the segment's end, so it was committed long ago.
	f, view := &frame.Retrace{RetraceAsk: *ask, Stamps: stamps}, n.Disk.View()
	f.Segment, f.Handover = s.frameSegment(ask.Stream.Incarnation, start, end)
	return func(done func(*evidence.Answer)) {
		n.Host.Go(func() func() {
			defer view.Close()
			var err error
			if f.Segment.Entries, _, err = storage.ReadSegment(view, s.id, start, end.Position); err != nil {
				f = none
			}
			return func() {
				n.send(to, f)
				done(nil)
			}
		})
	}
}
