package server

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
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

// retraceBytes is where a Retrace takes no further segment.
const retraceBytes = 2 << 20

// retrace sends the stamped segments that are asked for, which may be none. They wait
// behind no full form, as each costs a tenth of one.
func (n *Node) retrace(to transport.Peer, ask *frame.RetraceAsk) {
	s, asker := n.byShard[ask.Stream.Shard], n.charter().Member(to.Member)
	if s == nil || ask.Stream.Server != n.signer.Member || !asker.Server || n.docket.Shunned(to.Member) {
		return
	}
	if _, _, stamps := s.stampedAfter(ask.Stream, ask.From, to.Member); stamps == nil {
		n.send(to, &frame.Retrace{Stream: ask.Stream})
		return
	}
	n.retraces[asker.Firm].add(func(done func()) {
		f, starts := s.frameRetrace(ask, to.Member)
		view := n.Disk.View() // a witness has seen each segment's end, so that is committed
		n.Host.Go(func() func() {
			defer view.Close()
			fillRetrace(f, view, starts)
			return func() {
				n.send(to, f)
				done()
			}
		})
	})
}

// stampedAfter is segmentAfter with the stamps that a witness can go by, or nil if there are none.
func (s *shard) stampedAfter(stream chain.Stream, from uint64, asker charter.ID) (start storage.Checkpoint, end chain.Point, _ []evidence.Word) {
	start, end, ok := s.segmentAfter(stream.Incarnation, from)
	if !ok {
		return start, end, nil
	}
	stamps, err := s.log.Stamps(end.Position)
	if err != nil {
		s.n.fail(err)
	}
	if own := slices.IndexFunc(stamps, func(w evidence.Word) bool { return w.Member == asker }); own >= 0 {
		stamps = stamps[own : own+1]
	}
	if stamps = stamps[:min(len(stamps), frame.MaxStampedBy)]; !witness.Stamped(s.n.charter(), stream, asker, stamps) {
		stamps = nil
	}
	return start, end, stamps
}

// frameRetrace returns an answer that lacks only its entries, and where each segment starts.
func (s *shard) frameRetrace(ask *frame.RetraceAsk, asker charter.ID) (f *frame.Retrace, starts []storage.Checkpoint) {
	f = &frame.Retrace{Stream: ask.Stream, More: true}
	for from := ask.From; len(starts) == 0 || len(starts) < frame.MaxRetraced && from < ask.To; {
		start, end, stamps := s.stampedAfter(ask.Stream, from, asker)
		if stamps == nil {
			f.More = false
			break
		}
		segment, handover := s.frameSegment(ask.Stream.Incarnation, start, end)
		f.Segments = append(f.Segments, frame.Stamped{Stamps: stamps, Segment: segment, Handover: handover})
		starts, from = append(starts, start), end.Position
	}
	return f, starts
}

// fillRetrace reads the entries, and leaves out the segments that there is no room for.
func fillRetrace(f *frame.Retrace, view storage.Reader, starts []storage.Checkpoint) {
	size := 0
	for i := range f.Segments {
		s := f.Segments[i].Segment
		var err error
		if size < retraceBytes {
			s.Entries, _, err = storage.ReadSegment(view, f.Stream.Shard, starts[i], s.End.Position)
		}
		if err != nil || size >= retraceBytes {
			f.Segments, f.More = f.Segments[:i], err == nil
			return
		}
		size += f.Segments[i].Size()
	}
}

// maxReading is how many of one firm's requests are served at once. Each waits for a worker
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
	} else if len(l.waiting) < dispute.MaxDelivered {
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
