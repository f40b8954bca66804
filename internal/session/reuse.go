package session

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A revision is an index in a shard's log. If a fork or a waiver cuts that log short, its indexes are used again,
// and a key can come back to a revision with another value. A condition names only the revision.
//
// Attack: a rogue shows a caller one value at a revision, and has another confirmed at the same revision on a second
// branch. The caller's conditional write then replaces a value that it has never seen.
//
// Defence: the client notes the span of the revisions that it has shown and that may have been undone.
// It sends no condition on one of those, until a caller has been shown the key's value at that revision again.
//
// Limits: it cannot recall a write that left before it knew (W170, but see premise.go), tell one caller from
// another (W171), or know what other clients have shown (W172). See journal/bug-w170-revisions-that-repeat.md.

// ErrReadAgain is an ErrRefused that only a new read will mend.
var ErrReadAgain = fmt.Errorf("%w: a waiver or a fork may have given the revision in its condition to another value; "+
	"do not send it again, but read the key through this same client or gateway, and decide anew", ErrRefused)

var errMayHaveReplaced = fmt.Errorf("%w (a waiver or a fork may have given the revision in its condition to another value, "+
	"which it may have replaced: see the key's history)", ErrUnknown)

// reusable is the span of a shard's revisions that the client may have shown with values which are now undone. It never shrinks.
type reusable struct {
	from, through uint64 // both 0 if there are none
	since         uint64 // no reading counts that has a number up to this
	era           uint64 // rises whenever the readings so far stop counting
}

func (r *reusable) holds(revision uint64) bool {
	return revision != 0 && r.from <= revision && revision <= r.through
}

// maxReadings is how many later ones a reading is sure to outlast. To forget one costs a caller another read.
const maxReadings = 1 << 17

// A reading says that a caller has been shown the value of a key that has, or was created at, a reusable revision. Readings are kept in memory only.
type reading struct {
	key      [16]byte // of its hash
	revision uint64
}

func readingOf(key []byte, revision uint64) reading {
	hash := wire.Sum(key)
	return reading{[16]byte(hash[:]), revision}
}

// readings are numbered as they come. When the newer ones are too many, the older ones are dropped.
type readings struct {
	newer, older map[reading]uint64
	last         uint64
}

// number returns a reading's, or 0 if there is no such reading.
func (r *readings) number(of reading) uint64 { return max(r.newer[of], r.older[of]) }

// note keeps the number of a reading that still counts, since a write may be under way that rests on it.
func (r *readings) note(of reading, since uint64) {
	number := r.number(of)
	if number <= since {
		r.last++
		number = r.last
	}
	if r.newer == nil || len(r.newer) >= maxReadings {
		r.newer, r.older = map[reading]uint64{}, r.newer
	}
	r.newer[of] = number
}

func (r *readings) forget(of reading) {
	delete(r.newer, of)
	delete(r.older, of)
}

// revisionShown returns the revision at which a result leaves its key.
func revisionShown(reply *replica.Reply) uint64 {
	switch {
	case reply.Heads != nil:
		return reply.Heads.OfKey.Revision
	case reply.Changed():
		return reply.Index
	}
	return reply.Record.Revision
}

func (s *Session) noteReusable(h *shard, from, through uint64) {
	r := &h.water.reusable
	if from = max(from, 1); from > through || r.holds(from) && r.holds(through) {
		return
	}
	if r.through != 0 {
		from, through = min(from, r.from), max(through, r.through)
	}
	r.from, r.through = from, through
	s.revise(h)
}

// noteExcused notes what may be undone, if a shard need no longer have the highest point that the client was shown.
// After a proof, which may hide a fork, that is all which was not confirmed. A waiver can give up confirmed writes too.
func (s *Session) noteExcused(h *shard) {
	w := &h.water
	waiver := max(w.toldOfWaiver, s.charter().Roster(h.id).Waiver())
	if w.reached == nil || w.reached.excused > waiver {
		return
	}
	waived := waiver > w.reached.waiver
	if !waived && s.binds(w.reached) {
		return
	}
	var kept uint64
	if !waived && s.binds(w.confirmed) {
		kept = w.confirmed.revision
	}
	w.reached.excused = waiver + 1
	w.reusable.voidReadings(s.readings.last)
	s.noteReusable(h, kept+1, w.reached.revision)
}

func (r *reusable) voidReadings(through uint64) { r.since, r.era = max(r.since, through), r.era+1 }

func (s *Session) highestShown(id charter.Shard) uint64 {
	if int(id) >= len(s.shards) || s.shards[id] == nil || s.shards[id].water.reached == nil {
		return 0
	}
	return s.shards[id].water.reached.revision
}

// noteBundleGivenUp is told that results are given up unread. They may have shown any revision that their shard had reached.
// What was shown after they were shelved is not among them.
func (s *Session) noteBundleGivenUp(b *bundle) {
	for _, h := range s.shards {
		if h == nil || !b.mayBeOf(s.charter(), h.id) {
			continue
		}
		through, known := b.reached[h.id]
		if !known {
			through = s.highestShown(h.id)
		}
		h.water.reusable.voidReadings(b.lastReading)
		s.noteReusable(h, 1, through)
	}
}

// noteGivenUp is told of an accepted result that will never be confirmed. Its branch may be one that the highest point has left since.
func (s *Session) noteGivenUp(stream chain.Stream, reply *replica.Reply) {
	if revision := revisionShown(reply); !s.Credulous {
		s.noteReusable(s.shard(stream.Shard), revision, revision)
		s.readings.forget(readingOf(reply.Request.Key, revision))
	}
}

// A doubt goes with the result of a get that found its key at a reusable revision, or created at one.
type doubt struct {
	shard    *shard
	era      uint64
	readings []reading // that it gives, if its value is shown
	unread   []uint64  // the revisions of those that did not count yet when the get began
}

// doubtOf returns an accepted result's, or nil.
func (s *Session) doubtOf(c *call, reply *replica.Reply) *doubt {
	r, record := &c.shard.water.reusable, &reply.Record
	if !c.request.IsPlainGet() || !r.holds(record.Revision) && !r.holds(record.Created) {
		return nil
	}
	d := &doubt{shard: c.shard, era: r.era}
	for _, revision := range [...]uint64{record.Revision, record.Created} {
		if !r.holds(revision) {
			continue
		}
		if d.readings = append(d.readings, readingOf(c.request.Key, revision)); !s.wasRead(c, revision) {
			d.unread = append(d.unread, revision)
		}
	}
	return d
}

// settlesDoubt reports whether a result has a doubt, and nothing is known since that may have undone the result itself.
func (r *Result) settlesDoubt() bool {
	return r.doubt != nil && r.doubt.era == r.doubt.shard.water.reusable.era && !r.held.missed
}

// MustReadAgain reports whether a get's Revision, or its Created, may have stood for another value when a caller last saw it.
// Whoever compares that with a number from a caller must then answer [ErrReadAgain].
func (r *Result) MustReadAgain(revision uint64) bool {
	return r.doubt != nil && slices.Contains(r.doubt.unread, revision)
}

// IsNewRead reports whether it can matter that a result is passed to [Session.Shown].
func (r *Result) IsNewRead() bool { return r.doubt != nil }

// Shown notes that a caller has been given the value in a result.
// That gives no reading if its receipt is on the shelf already, since the reading would outlast that bundle.
func (s *Session) Shown(r *Result) {
	if r.settlesDoubt() && !r.held.shelved {
		for _, of := range r.doubt.readings {
			s.readings.note(of, r.doubt.shard.water.reusable.since)
		}
	}
}

// wasRead reports whether a reading of the call's key counts for it. That must be from before the call began.
func (s *Session) wasRead(c *call, revision uint64) bool {
	number := s.readings.number(readingOf(c.request.Key, revision))
	return c.shard.water.reusable.since < number && number <= c.lastReading
}

// hasOnlyHadLiar reports whether a holder of a shard has been exposed, and no fork or waiver is known there. Many true results of that
// server are given up. Only a write that asks for confirmation is refused for those, as no other is safe from a hidden fork in any case (W170).
func (s *Session) hasOnlyHadLiar(h *shard) bool {
	c := s.charter()
	holders := c.Holders(h.id)
	waived := max(h.water.toldOfWaiver, c.Roster(h.id).Waiver()) != 0
	return !waived && slices.ContainsFunc(holders, s.exposed) && !slices.ContainsFunc(holders, s.disputes.Forked)
}

// checkCondition returns why a call must end, if its condition may hold of a value that its caller has not seen.
func (s *Session) checkCondition(c *call) error {
	q := &c.request
	if !q.If {
		return nil
	}
	switch s.noteExcused(c.shard); {
	case !c.shard.water.reusable.holds(q.Expect), !c.awaitsPremises && s.hasOnlyHadLiar(c.shard):
		return nil
	case c.basis != nil && c.basis.settlesDoubt(), c.basis == nil && s.wasRead(c, q.Expect):
		return nil
	case c.inDoubt():
		return errMayHaveReplaced
	}
	return ErrReadAgain
}
