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
// It waits behind no full form, as it costs a tenth of one.
func (n *Node) retrace(to transport.Peer, ask *frame.RetraceAsk) {
	s, none, asker := n.byShard[ask.Stream.Shard], &frame.Retrace{RetraceAsk: *ask}, n.charter().Member(to.Member)
	if s == nil || ask.Stream.Server != n.signer.Member || !asker.Server || n.docket.Shunned(to.Member) {
		return
	}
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
		return
	}
	f := &frame.Retrace{RetraceAsk: *ask, Stamps: stamps}
	f.Segment, f.Handover = s.frameSegment(ask.Stream.Incarnation, start, end)
	n.retraces[asker.Firm].add(func(done func()) {
		view := n.Disk.View() // a witness has seen the segment's end, so that is committed
		n.Host.Go(func() func() {
			defer view.Close()
			var err error
			if f.Segment.Entries, _, err = storage.ReadSegment(view, s.id, start, end.Position); err != nil {
				f = none // as when it was dropped meanwhile
			}
			return func() {
				n.send(to, f)
				done()
			}
		})
	})
}

// maxReading is how many of one firm's segments are read at once. Each waits for a worker
// behind the parts of that firm's snapshots, so one at a time would make a move take longer.
const maxReading = 4

// A retraceLine holds one firm's requests.
type retraceLine struct {
	waiting []func(done func())
	reading int
}

func (l *retraceLine) add(job func(done func())) {
	if l.reading < maxReading {
		l.reading++
		job(l.next)
	} else if len(l.waiting) < witness.MaxDelivered {
		l.waiting = append(l.waiting, job)
	}
}

func (l *retraceLine) next() {
	if l.reading--; len(l.waiting) > 0 {
		job := l.waiting[0]
		l.waiting = slices.Delete(l.waiting, 0, 1)
		l.add(job)
	}
}
