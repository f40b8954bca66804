package server

import (
	"errors"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
)

// segmentAfter returns the ends of the segment that an incarnation's audit goes on with
// from a position. It is false if that is dropped, or was never here.
func (s *shard) segmentAfter(incarnation chain.Incarnation, from uint64) (start storage.Checkpoint, end chain.Point, ok bool) {
	first, last, known := s.log.Span(incarnation)
	if !known || from >= last.Position {
		return start, end, false
	}
	if start, end, ok = s.log.SegmentAt(max(from, first-1, 1)); end.Position >= last.Position {
		end = last
	}
	return start, end, ok
}

// frameSegment signs a segment's end, and its handover if it has one. What is signed comes
// from the log's index, never from the entries read back.
func (s *shard) frameSegment(incarnation chain.Incarnation, start storage.Checkpoint, end chain.Point) (_ *evidence.Segment, handover *chain.Authenticator) {
	for i, o := range s.log.Openings {
		if i > 0 && o.Position() > start.Position && o.Position() <= end.Position {
			handover = new(s.authenticate(s.log.Openings[i-1].Incarnation, o.Before))
		}
	}
	return &evidence.Segment{Prev: start.Prev, End: s.authenticate(incarnation, end)}, handover
}

// buildFullForm adds a committed segment to an answer, on another goroutine, and
// then calls done, with nil if it could not.
func (s *shard) buildFullForm(stream chain.Stream, start storage.Checkpoint, end chain.Point, answer *evidence.Answer, done func(*evidence.Answer)) {
	n := s.n
	if s.log.Checkpoints[0].Position > start.Position {
		done(nil) // dropped meanwhile: the releases will answer the retry
		return
	}
	segment, handover := s.frameSegment(stream.Incarnation, start, end)
	segment.Full = &evidence.Full{Handover: handover}
	view := n.Disk.View()
	n.Host.Go(func() func() {
		defer view.Close()
		if err := n.fill(segment, view, start); err != nil {
			n.Logger.Error("cannot answer a challenge", "shard", stream.Shard, "position", start.Position, "error", err)
			return func() { done(nil) }
		}
		answer.Segment = segment
		return func() { done(answer) }
	})
}

// fill reads a segment's entries and senders, and judges it as the verifier will,
// which also shows what exhibits it needs. It touches nothing that changes.
func (n *Node) fill(segment *evidence.Segment, view storage.Reader, start storage.Checkpoint) error {
	shard := segment.End.Stream.Shard
	entries, beside, err := storage.ReadSegment(view, shard, start, segment.End.Position)
	if err != nil {
		return err
	}
	segment.Entries = entries
	if segment.Full.Senders, err = storage.ReadSenders(view, beside); err != nil {
		return err
	}
	recorder := storage.Recorder(view, shard)
	segment.SignFull(n.signer)
	replay, err := segment.ReplayOn(n.Checker, recorder)
	if err != nil {
		return err
	}
	if replay.Guilt != nil && n.Step == nil {
		return errors.New("the disk has damaged a sender's signature, so the full form is withheld")
	}
	segment.Exhibits = recorder.Exhibits()
	return nil
}

// showHead gives a member an authenticator from which to start an audit.
func (n *Node) showHead(to transport.Peer, ask *frame.HeadAsk) {
	s := n.byShard[ask.Shard]
	if s == nil {
		return
	}
	if ask.Server == n.signer.Member {
		n.send(to, &frame.Tip{Authenticator: s.authenticate(n.incarnation, s.log.Last)})
	} else if a := n.witness.Latest(ask.Server, ask.Shard); a != nil {
		n.send(to, &frame.Tip{Authenticator: *a})
	}
}
