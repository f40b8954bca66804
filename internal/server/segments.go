package server

import (
	"errors"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A self-contained segment has its senders' signatures and the trie nodes that it reads, so anyone
// can replay it with nothing else. It answers audit challenges, and witnesses that are catching up.

// segmentAt returns the ends of the segment that holds a position, cut short at last. It is false if that is dropped.
func (s *shard) segmentAt(position uint64, last chain.Point) (start storage.Checkpoint, end chain.Point, ok bool) {
	if start, end, ok = s.log.SegmentAt(position); end.Position >= last.Position {
		end = last
	}
	return start, end, ok
}

// askedForSegment queues a witness's request.
func (n *Node) askedForSegment(from transport.Peer, ask *frame.SegmentAsk) {
	s := n.shardOf(ask.Stream)
	if s == nil || !n.charter().MayRelease(s.id, from.Member) || n.disputes.Ended(from.Member) {
		return
	}
	if peer := s.peerOf(from.Member); peer != nil && s.holdBack(peer, ask) {
		return
	}
	n.queueDemand(demand{from, wire.Sum(ask.Stream.Append(nil)), s, func(done func()) {
		f, start, end := s.chooseSegment(ask)
		if f == nil {
			done()
			return
		}
		s.buildSegment(start, end, f.After, func(segment *evidence.Segment) {
			if f.Segment = segment; segment != nil {
				n.send(from, f)
			}
			done()
		})
	}})
}

// chooseSegment returns the answer to a request but for its segment, and that segment's ends; or nil.
func (s *shard) chooseSegment(ask *frame.SegmentAsk) (f *frame.Segment, start storage.Checkpoint, end chain.Point) {
	openings := s.log.Openings
	wanted, known := s.log.Find(ask.Stream.ID())
	if !known {
		return nil, start, end
	}
	blank := wanted
	for !openings[blank].Blank {
		blank--
	}
	from, last := openings[blank].Position(), s.log.LastOf(wanted)
	have, onLine := s.log.Find(ask.HaveStream)
	onLine = onLine && have >= blank && have <= wanted && ask.Have >= openings[have].Position() && ask.Have <= s.log.LastOf(have).Position
	if onLine {
		from = ask.Have
	}
	f = new(frame.Segment)
	near := onLine && from >= s.log.Checkpoints[0].Position && ask.Need < from+frame.FarBehind && s.replica.View().Commit < ask.Reach
	if near {
		f.After = from
	} else {
		f.Certificate = s.certificateBeyond(from, last.Position, ask)
	}
	if f.Certificate != nil {
		from = f.Certificate.Checkpoint.Position
		for i := have + 1; onLine && i <= min(wanted, have+frame.MaxOpenings) && openings[i].Position() <= from; i++ {
			f.Openings = append(f.Openings, frame.Opening{Handover: openings[i].Before.Position, Stream: openings[i].Stream})
		}
	}
	start, end, retained := s.segmentAt(from, last)
	if !retained {
		return nil, start, end
	}
	if near && have == wanted { // it needs only its replay back, and then the compact feed
		end = chain.Point{Shard: s.id, Position: from}
	}
	return f, start, end
}

// certificateBeyond returns the best one for a witness to skip to from a position, or nil.
func (s *shard) certificateBeyond(from, last uint64, ask *frame.SegmentAsk) *evidence.Certificate {
	oldest, residents := s.log.Checkpoints[0].Position, s.n.charter().Residents(s.id, s.n.signer.Member)
	dropped := from < oldest
	found := s.certificates.nearest(max(from+1, oldest), ask.Need, dropped, func(t *evidence.Certificate) bool {
		return t.Checkpoint.Position <= last && (ask.AnyCertificate || !t.Release && slices.Contains(residents[:], t.Member))
	})
	if found == nil && dropped { // the witness may come to accept any
		return s.certificates.nearest(oldest, ask.Need, true, func(t *evidence.Certificate) bool { return t.Checkpoint.Position <= last })
	}
	return found
}

// After a restart both witnesses ask for the same segments, so those are kept a while.
const maxBuiltBytes = 16 << 20

// builtSegments are those that are being built, or lately were, oldest first.
type builtSegments struct {
	list  []*builtSegment
	bytes int
}

// A segmentKey is what a segment is built from.
type segmentKey struct {
	shard             charter.Shard
	resumptions       int
	start, end, after uint64
}

type builtSegment struct {
	key     segmentKey
	waiting []func(*evidence.Segment)
	segment *evidence.Segment // nil until it is built
	bytes   int
	at      time.Duration
}

// buildSegment makes a segment self-contained, on another goroutine once all of it is committed, and
// then calls done, with nil if it could not. With after, it leaves out what a witness that has verified
// that far can do without, and so need not replay it.
func (s *shard) buildSegment(start storage.Checkpoint, end chain.Point, after uint64, done func(*evidence.Segment)) {
	n, cache, key := s.n, &s.n.defence.built, segmentKey{s.id, s.resumptions, start.Position, end.Position, after}
	if i := slices.IndexFunc(cache.list, func(b *builtSegment) bool { return b.key == key }); i >= 0 {
		if b := cache.list[i]; b.segment == nil {
			b.waiting = append(b.waiting, done)
		} else {
			n.nextBatch(func() { done(b.segment) })
		}
		return
	}
	b := &builtSegment{key: key, waiting: []func(*evidence.Segment){done}}
	cache.list = append(cache.list, b)
	s.log.Flush()
	n.afterCommit = append(n.afterCommit, func() {
		if s.log.Checkpoints[0].Position > start.Position || s.resumptions != key.resumptions {
			cache.finish(b, nil, n.Host.Now()) // dropped or cut off meanwhile
			return
		}
		segment := s.signSegment(start, end, after)
		n.inBackground(loop.Defence, func(view storage.Reader) func() {
			if err := n.fill(segment, view, start, after); err != nil {
				n.Logger.Error("cannot show a segment of the log", "shard", s.id, "position", start.Position, "error", err)
				segment = nil
			}
			return func() { cache.finish(b, segment, n.Host.Now()) }
		})
	})
}

// signSegment signs a segment's end, and that of any stream that ends within it. What is signed comes
// from the log's index, never from the entries read back.
func (s *shard) signSegment(start storage.Checkpoint, end chain.Point, after uint64) *evidence.Segment {
	if end.Position == after && end.Digest == (wire.Hash{}) { // the witness has its own authenticator for that
		return &evidence.Segment{Prev: start.Prev, End: chain.Authenticator{Stream: s.streamAt(after), Position: after}, Full: new(evidence.Full)}
	}
	segment := &evidence.Segment{Prev: start.Prev, End: s.authenticate(end), Full: new(evidence.Full)}
	if o := s.log.OpeningAt(end.Position); o.Position() > start.Position {
		segment.Full.Handover = new(s.authenticate(o.Before))
	}
	return segment
}

// finish hands a segment, or nil, to those who wait for it.
func (c *builtSegments) finish(b *builtSegment, segment *evidence.Segment, now time.Duration) {
	waiting := b.waiting
	b.waiting, b.segment, b.at = nil, segment, now
	if segment == nil {
		c.list = slices.DeleteFunc(c.list, func(o *builtSegment) bool { return o == b })
	} else {
		b.bytes = frame.Size(&frame.Segment{Segment: segment})
		c.bytes += b.bytes
	}
	c.forget(now)
	for _, done := range waiting {
		done(segment)
	}
}

func (c *builtSegments) forget(now time.Duration) {
	c.list = slices.DeleteFunc(c.list, func(b *builtSegment) bool {
		old := b.segment != nil && (c.bytes > maxBuiltBytes || now-b.at > builtFor)
		if old {
			c.bytes -= b.bytes
		}
		return old
	})
}

// fill reads a segment's entries and senders, and judges it as the verifier will,
// which also shows what proof nodes it needs. It touches nothing that changes.
func (n *Node) fill(segment *evidence.Segment, view storage.Reader, start storage.Checkpoint, after uint64) error {
	shard := segment.End.Stream.Shard
	entries, beside, err := storage.ReadSegment(view, shard, start, segment.End.Position)
	if err != nil {
		return err
	}
	segment.Entries = entries
	if after != 0 {
		beside = beside[after+1-start.Position:]
	}
	if segment.Full.Senders, err = storage.ReadSenders(view, beside); err != nil || after != 0 {
		return err
	}
	recorder := storage.Recorder(view, shard)
	segment.SignFull(n.signer)
	replay, err := segment.ReplayOn(n.Checker, recorder)
	if err != nil {
		return err
	}
	if replay.Guilt != nil && n.Step == nil {
		return errors.New("the disk has damaged a sender's signature, so the self-contained segment is withheld")
	}
	segment.ProofNodes = recorder.ProofNodes()
	return nil
}

// showHead gives a member an authenticator from which to start an audit.
func (n *Node) showHead(to transport.Peer, ask *frame.HeadAsk) {
	s := n.byShard[ask.Shard]
	if s == nil {
		return
	}
	if ask.Server == n.signer.Member {
		n.send(to, &frame.Tip{Authenticator: s.authenticate(s.log.Last)})
	} else if a := n.witness.Latest(ask.Server, ask.Shard); a != nil {
		n.send(to, &frame.Tip{Authenticator: *a})
	}
}
