package server

import (
	"errors"
	"slices"
	"time"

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
	give := func(segment *evidence.Segment) {
		if answer.Segment = segment; segment == nil {
			answer = nil
		}
		done(answer)
	}
	for _, f := range n.defence.forms {
		if f.stream != stream || f.end != end.Position {
			continue
		}
		if f.segment == nil {
			f.waiting = append(f.waiting, give)
		} else {
			give(f.segment)
		}
		return
	}
	f := &fullForm{stream: stream, end: end.Position, waiting: []func(*evidence.Segment){give}}
	n.defence.forms = append(n.defence.forms, f)
	segment, handover := s.frameSegment(stream.Incarnation, start, end)
	segment.Full = &evidence.Full{Handover: handover}
	view := n.Disk.View()
	n.Host.Go(func() func() {
		defer view.Close()
		if err := n.fill(segment, view, start); err != nil {
			n.Logger.Error("cannot answer a challenge", "shard", stream.Shard, "position", start.Position, "error", err)
			segment = nil
		}
		return func() { n.built(f, segment) }
	})
}

// After a restart both witnesses ask for the same segments, so those are kept a while.
const (
	formsFor      = 8 * time.Second
	maxFormsBytes = 16 << 20
)

// A fullForm is one that is being built, or lately was.
type fullForm struct {
	stream  chain.Stream
	end     uint64
	waiting []func(*evidence.Segment)

	segment *evidence.Segment
	bytes   int
	at      time.Duration
}

// built hands a full form, or nil, to those who wait for it.
func (n *Node) built(f *fullForm, segment *evidence.Segment) {
	d, waiting := &n.defence, f.waiting
	f.waiting, f.segment, f.at = nil, segment, n.Host.Now()
	if segment == nil {
		d.forms = slices.DeleteFunc(d.forms, func(o *fullForm) bool { return o == f })
	} else {
		f.bytes = frame.Size(&frame.Evidence{Item: &evidence.Answer{Segment: segment}})
		d.formsBytes += f.bytes
	}
	d.forgetForms(f.at)
	for _, give := range waiting {
		give(segment)
	}
}

func (d *defence) forgetForms(now time.Duration) {
	d.forms = slices.DeleteFunc(d.forms, func(f *fullForm) bool {
		old := f.segment != nil && (d.formsBytes > maxFormsBytes || now-f.at > formsFor)
		if old {
			d.formsBytes -= f.bytes
		}
		return old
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
