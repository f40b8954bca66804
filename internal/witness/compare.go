package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// Every authenticator is compared, and none is sampled (R9).

// expect takes on a claim, and reports whether it will be compared. One at a
// released position cannot be (R15), nor can one too many.
func (t *track) expect(c claim) bool {
	if _, inMemory := t.hashAt(c.position); !inMemory && c.position <= t.releasedTo() {
		return false
	} else if !inMemory && c.position <= t.head.Position {
		if limit := maxOld; len(t.old) >= 8*limit || len(t.old) >= limit && !c.weighty() || t.room.behind >= maxBacklog {
			return false
		}
	} else if len(t.claims)+len(t.disputed) >= maxClaims || !t.hasRoomFor(&c) {
		return false
	}
	if c.position <= t.head.Position {
		t.compare(c)
	} else {
		t.file(&t.claims, c)
	}
	if t.shard != nil {
		t.w.wake(t)
	}
	return true
}

// file adds a claim to a list. Two for one position agree or are a fork.
func (t *track) file(list *[]claim, c claim) {
	i := findClaim(*list, c.position)
	if i == len(*list) || (*list)[i].position != c.position {
		if list == &t.claims && i < len(*list) {
			// The audit has been waiting for its position as long. Were it to count as new, a
			// server could put off every challenge by signing ever lower ones.
			c.at = min(c.at, (*list)[i].at+1)
		}
		if *list = slices.Insert(*list, i, c); list == &t.old {
			t.occupy(backlog{behind: c.weight()})
		} else {
			t.occupy(backlog{ahead: c.weight()})
		}
	} else if other := &(*list)[i]; other.hash != c.hash {
		t.w.Docket.Accuse(&evidence.Fork{A: evidence.TrailOf(c.authenticator()), B: evidence.TrailOf(other.authenticator())})
	} else {
		if other.entry == nil {
			other.entry, other.message = c.entry, c.message
		}
		if c.weighty() {
			other.at = min(other.at, c.at)
		}
		other.shown, other.handover, c.entry, c.handover = other.shown || c.shown, other.handover || c.handover, nil, false
		other.carry(c)
	}
}

// compareReached compares the claims that the chain has grown up to.
func (t *track) compareReached() {
	n := findClaim(t.claims, t.head.Position+1)
	for _, c := range t.claims[:n] {
		t.compare(c)
	}
	t.claims = dropFirst(t.claims, n)
}

// compare compares a claim at or before the head.
func (t *track) compare(c claim) {
	hash, inMemory := t.hashAt(c.position)
	switch {
	case !inMemory:
		if p, ok := t.printAt(c.position); !ok || p != frame.PrintOf(c.hash) {
			t.file(&t.old, c)
		} else {
			t.met(c)
		}
	case hash == c.hash:
		if i := t.index(c.position); c.handover && i >= 0 && c.position > t.pieces[i].before.Position+1 {
			t.stamp(t.pieces[i], c.position) // the stream ends there, short of a checkpoint
		}
		if t.met(c); c.position > t.confirmed.position {
			t.confirm(c)
		}
	case c.position > t.confirmed.position:
		// Either the feed was false or the server has deviated or forked. Only
		// something signed can say which.
		t.file(&t.disputed, c)
	case c.position == t.confirmed.position:
		t.w.Docket.Accuse(&evidence.Fork{A: evidence.TrailOf(c.authenticator()), B: evidence.TrailOf(t.confirmed.authenticator())})
	default:
		if trail, ok := t.trail(c.position); ok {
			t.w.Docket.Accuse(&evidence.Fork{A: evidence.TrailOf(c.authenticator()), B: trail})
		} else {
			t.file(&t.old, c)
		}
	}
}

// confirm records that the server signed the chain as replayed, up to c.
func (t *track) confirm(c claim) {
	c.entry, c.message, c.riders = nil, nil, nil
	t.confirmed, t.ahead = c, t.w.World.Now()
	t.pieces[t.index(c.position)].seal = c
	if n := findClaim(t.disputed, c.position+1); n > 0 {
		forked := t.disputed[:n]
		t.disputed = t.disputed[n:]
		for _, d := range forked {
			t.compare(d)
		}
	}
	t.settle()
	t.noteFulfilled()
	t.foundByAgreement()
}

// suspectSegment returns a signed segment that ought to be a deviation, put
// together with no help from the accused (R8), or nil.
func (t *track) suspectSegment() *evidence.Segment {
	if t.refused != 0 && t.confirmed.position >= t.refused {
		if trail, ok := t.trail(t.refused); ok {
			if s := t.segment(t.refused, trail.To.Position); s != nil {
				s.End = trail.To
				return s
			}
		}
	}
	// An entry that follows the replayed chain, but is not what the replay put there.
	offends := func(c *claim) *evidence.Segment {
		hash, ok := t.hashAt(c.position - 1)
		if c.entry == nil || !ok || hash != c.prev() {
			return nil
		}
		s := t.segment(c.position-1, c.position-1)
		if s != nil {
			s.Entries, s.End = append(s.Entries, c.entry), c.authenticator()
		}
		return s
	}
	for i := range t.disputed {
		if s := offends(&t.disputed[i]); s != nil {
			return s
		}
	}
	// The replay stops only between steps, where no output is due.
	if len(t.claims) > 0 && t.claims[0].position == t.head.Position+1 && t.replica != nil && !replica.KindOf(t.claims[0].entry).IsInput() {
		return offends(&t.claims[0])
	}
	return nil
}

// accuse tries to prove a deviation from what the witness itself holds. It is
// tried again, since this server's store may not yet have the segment's root.
func (t *track) accuse(now time.Duration) {
	if now < t.accuseAt || t.shard == nil {
		return
	}
	s := t.suspectSegment()
	if s == nil {
		return
	}
	t.accuseAt = now + time.Second
	w, gate, view := t.w, t.gate, t.w.Disk.View()
	w.World.Go(func() func() {
		defer view.Close()
		recorder := storage.Recorder(view, s.End.Stream.Shard)
		if fillOutputs(s, gate, recorder) != nil {
			return nil
		}
		if replay, err := s.ReplayOn(w.Checker, recorder); err != nil || replay.Guilt == nil {
			return nil
		}
		s.Exhibits = recorder.Exhibits()
		return func() { w.Docket.Accuse(s) }
	})
}
