package server

import (
	"errors"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
)

// buildFullForm adds a committed segment to an answer, on another goroutine, and
// then calls done, with nil if it could not.
func (s *shard) buildFullForm(stream chain.Stream, start storage.Checkpoint, end chain.Point, answer *evidence.Answer, done func(*evidence.Answer)) {
	n := s.n
	if s.log.Checkpoints[0].Position > start.Position {
		done(nil) // dropped meanwhile: the releases will answer the retry
		return
	}
	// What is signed comes from the log's index, never from the entries read back.
	segment := &evidence.Segment{Prev: start.Prev, End: s.authenticate(stream.Incarnation, end), Full: new(evidence.Full)}
	for i, o := range s.log.Openings {
		if i > 0 && o.Position() > start.Position && o.Position() <= end.Position {
			segment.Full.Handover = new(s.authenticate(s.log.Openings[i-1].Incarnation, o.Before))
		}
	}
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
