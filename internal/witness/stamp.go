package witness

import (
	"errors"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A witness that has lost its disk, or is about to take a seat, must audit all that is
// retained. Replaying an hour costs about as much as serving it did. But whether a segment
// replays cleanly depends on its entries alone, and others have found that out already.
// So a resident stamps each segment that it has replayed, and the server keeps the stamps.
//
// A segment that bears this witness's own stamp, or those of two other firms, is retraced:
// its entries are hashed, and not replayed. All else is as for a full form. It must join the
// audited chain, agree with every authenticator, and be founded. A false segment thus takes
// three firms, as hiding one always did. The server owes no answer, so the full form remains.

// retraceWindow is how many requests a witness has before one server.
const retraceWindow = 8

// Stamped reports whether stamps by these members are enough for a witness to go by.
func Stamped(c *charter.Charter, stream chain.Stream, witness charter.ID, stamps []evidence.Word) bool {
	firms := []charter.Firm{c.Member(stream.Server).Firm}
	for _, s := range stamps {
		if s.Member == witness {
			return true
		}
		if _, held := c.Held(stream.Shard, s.Member); held && !slices.Contains(firms, c.Member(s.Member).Firm) {
			firms = append(firms, c.Member(s.Member).Firm)
		}
	}
	return len(firms) > 2
}

// stamp signs the segment from the start of a piece up to a position that the server has signed.
func (t *track) stamp(p *piece, end uint64) {
	// What ends before the opening is clean only as part of another stream.
	if t.shard == nil || t.refused != 0 || p.unstampable || end < t.opened {
		return
	}
	hash, _ := t.hashAt(end)
	t.w.stamps = append(t.w.stamps, dueStamp{t, p.before.Position + 1, chain.Head{Position: end, Hash: hash}})
}

// A dueStamp is signed at the next Tick. By then all doubt that its segment brought is noted.
type dueStamp struct {
	track *track
	first uint64
	end   chain.Head
}

func (d dueStamp) sign() frame.Stamp {
	t := d.track
	digest := frame.StampDigest(t.stream, d.first, d.end)
	if t.parent == nil && d.first > t.opened && d.first >= t.agreedAt {
		digest = foundedDigest(digest)
	}
	return frame.Stamp{Stream: t.stream, End: d.end.Position, Signature: t.w.Signer.Sign(keys.ForStamp, digest)}
}

// foundedDigest is what a stamp signs if it also says that the stream was founded before the segment.
func foundedDigest(digest wire.Hash) wire.Hash {
	return wire.Sum(append([]byte("founded"), digest[:]...))
}

func (w *Witness) sendStamps() {
	slices.SortStableFunc(w.stamps, func(a, b dueStamp) int { return int(a.track.stream.Server) - int(b.track.stream.Server) })
	for rest := w.stamps; len(rest) > 0; {
		server, f := rest[0].track.stream.Server, new(frame.Stamps)
		for ; len(rest) > 0 && rest[0].track.stream.Server == server && len(f.Stamps) < frame.MaxStamps; rest = rest[1:] {
			f.Stamps = append(f.Stamps, rest[0].sign())
		}
		w.World.Send(transport.Peer{Member: server}, f)
	}
	w.stamps = nil
}

// foundByStamp founds a stream once the audit is back at a segment that this witness stamped as
// founded. After a return to an old disk it may have skipped released history to get there, and
// need that stream's snapshot before it can agree with anything.
func (t *track) foundByStamp(s *evidence.Segment) {
	if t.parent == nil || t.confirmed.position != s.End.Position || t.confirmed.hash != s.End.Hash() || !t.beyondComparison() {
		return
	}
	t.agree(s.First())
}

// retracing is a track's attempt to go by stamps.
type retracing struct {
	// The request that is out, if retraceAt is not 0: when it left, and on the way to where.
	retraceAt              time.Duration
	retraceFrom, retraceTo uint64
	checking               bool // its answer has come
	unstamped              bool // the segment after retraceFrom takes the full form
	atEnd                  bool // the last full form reached the log's end, where there are no stamps yet
	studied                bool // this server is to become a resident. One that stands in replays all.
}

// retraces asks for the segments after a position by their stamps, and reports whether to wait for that.
func (t *track) retraces(to, from uint64, now time.Duration) bool {
	switch r := t.room; {
	case t.retraceAt != 0:
	case t.unstamped && from == t.retraceFrom || t.lost || t.shard == nil && !t.studied || now < r.unheededUntil:
		return false
	case r.retracing < retraceWindow:
		t.retraceAt, t.retraceFrom, t.retraceTo = now, from, to
		r.retracing++
		t.w.World.Send(transport.Peer{Member: t.stream.Server}, &frame.RetraceAsk{Stream: t.stream, From: from, To: to})
	}
	return true
}

// watchRetrace stops asking a server for a while if it leaves a request unanswered.
func (t *track) watchRetrace(now time.Duration) {
	if t.retraceAt != 0 && !t.checking && now-t.retraceAt > t.w.Docket.Patience() {
		t.room.unheededUntil = now + t.w.Docket.Patience()
		t.endRetrace(false)
	}
}

func (t *track) endRetrace(more bool) {
	t.retraceAt, t.checking, t.unstamped = 0, false, !more
	t.room.retracing--
}

// Retraced takes in a server's answer to a request for stamped segments.
func (w *Witness) Retraced(from charter.ID, f *frame.Retrace) {
	t := w.byName[f.Stream]
	if t == nil || from != f.Stream.Server || t.retraceAt == 0 || t.checking {
		return
	}
	if t.checking = true; len(f.Segments) == 0 {
		t.finishRetrace(nil, false)
		return
	}
	w.World.Go(func() func() {
		var good []traced
		for i := range f.Segments {
			replay, founded, err := w.trace(f.Stream, &f.Segments[i])
			if err != nil {
				break // the full form will show what is wrong, if anything is
			}
			good = append(good, traced{replay, founded})
		}
		return func() { t.finishRetrace(good, f.More && len(good) == len(f.Segments)) }
	})
}

// traced is a segment whose stamps and hashes are good.
type traced struct {
	*evidence.Replay
	founded bool // by this witness's own stamp
}

func (t *track) finishRetrace(segments []traced, more bool) {
	for _, s := range segments {
		before := t.progress()
		if t.askedFor(s.Replay) && len(t.disputed) == 0 && t.refused == 0 {
			if t.examine(s.Replay, false); s.founded {
				t.foundByStamp(s.Segment)
			}
		}
		if t.progress() == before {
			more = false
			break
		}
		t.retraceFrom = s.Segment.End.Position
	}
	t.endRetrace(more)
	// Those that wait for a place in the window get it in turn.
	tracks := t.w.tracks
	next := slices.Index(tracks, t) + 1
	for _, u := range slices.Concat(tracks[next:], tracks[:next]) {
		if u.room == t.room && u.retraceAt == 0 {
			u.pursue(t.w.World.Now())
		}
	}
}

// askedFor reports whether a segment would do in an answer to a challenge. Others could pass for
// progress for ever, and a later opening would be a way round what the server has signed.
func (t *track) askedFor(replay *evidence.Replay) bool {
	s := replay.Segment
	return s.End.Position > t.retraceFrom && (s.First() <= t.retraceFrom || replay.Opened != 0) && replay.Opened <= t.retraceTo
}

// trace checks a stamped segment, and reports whether this witness stamped it as founded. It touches nothing that changes.
func (w *Witness) trace(stream chain.Stream, f *frame.Stamped) (_ *evidence.Replay, founded bool, _ error) {
	s := f.Segment
	if s.End.Stream != stream || len(s.Entries) == 0 {
		return nil, false, errors.New("the segment is of another stream")
	}
	digest := frame.StampDigest(stream, s.First(), chain.Head{Position: s.End.Position, Hash: s.End.Hash()})
	genuine := slices.DeleteFunc(slices.Clone(f.Stamps), func(stamp evidence.Word) bool {
		founds := w.Checker.Signed(stamp.Member, keys.ForStamp, foundedDigest(digest), stamp.Signature)
		founded = founded || founds && stamp.Member == w.Signer.Member
		return !founds && !w.Checker.Signed(stamp.Member, keys.ForStamp, digest, stamp.Signature)
	})
	if !Stamped(w.Checker.Charter(), stream, w.Signer.Member, genuine) {
		return nil, false, errors.New("the segment is not stamped by this witness, nor by two other firms")
	}
	replay, err := s.Trace(w.Checker, f.Handover)
	return replay, founded, err
}
