package session

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// A witness that has been away replays what it missed at its own pace, and says so with the verdict Later.
// Reporting in every round all the receipts that wait for it would only slow it down, since it hashes its
// way to each old position. So of the span that it has put off the client reports one receipt, and the
// others a slice at a time as they come out of that span.

// oldEntriesEach is how many entries of its verified log a witness is made to hash in one round, for all its streams.
const oldEntriesEach = 1 << 17

// postponed is the state of a queue from the verdict Later until its old receipts are settled.
type postponed struct {
	draining bool
	frame.Span
	probe    *heldReceipt  // whose verdict says when the span is done
	reported uint64        // the position at which the last slice ended
	since    time.Duration // when the oldest receipt came that the witness has not found
}

// uncheckedSince returns when the oldest receipt came that the witness has yet to check.
func (q *queue) uncheckedSince() time.Duration {
	if q.later.draining {
		return max(q.oldest, q.later.since)
	}
	return q.oldest
}

func (q *queue) noteUnchecked(now time.Duration) {
	q.later.since = now
	for _, h := range q.held {
		if !h.foundBy(q.which) {
			q.later.since = min(q.later.since, h.at)
		}
	}
}

// sliceSizes divides oldEntriesEach among a witness's queues. Most goes by their backlogs, so that a busy shard
// drains as soon as the others. Some goes evenly, since a server chooses its positions and so its backlog.
func (v *server) sliceSizes(now time.Duration) []uint64 {
	const evenly = oldEntriesEach / 4
	sizes, total, draining := make([]uint64, len(v.queues)), uint64(1), uint64(0)
	for i, q := range v.queues {
		if q.later.draining {
			sizes[i] = min(q.backlog(now), 1<<32)
			total, draining = total+sizes[i], draining+1
		}
	}
	for i := range sizes {
		sizes[i] = evenly/max(draining, 1) + (oldEntriesEach-evenly)*sizes[i]/total
	}
	return sizes
}

// backlog returns over how many entries the old receipts lie that may be reported now.
func (q *queue) backlog(now time.Duration) uint64 {
	var first, last uint64
	for _, h := range q.held {
		if now-h.at > freshFor && !q.later.Holds(h.position) && q.mayLearnMore(h) {
			first, last = cmp.Or(first, h.position), h.position
		}
	}
	return last - first
}

// mayLearnMore is false for a receipt that was found, and cannot be confirmed before the span is done.
func (q *queue) mayLearnMore(h *heldReceipt) bool {
	return !h.foundBy(q.which) || h.position > q.later.Through
}

// takeSightings begins a round of reports, and returns the receipts that are due, in sightings. The old ones
// of a queue that is draining lie within so many entries.
func (q *queue) takeSightings(now time.Duration, entries uint64) (list [][]*heldReceipt) {
	later := &q.later
	later.probe = nil
	q.noteUnchecked(now)
	var due, old, rechecked, alone, lastWord []*heldReceipt
	for _, h := range q.held {
		switch {
		case now-h.at < reportAfter && h.at > q.witness.hurriedAt:
		case h.by[q.which].rechecked:
			rechecked = append(rechecked, h)
		case h.by[q.which].unreplayed:
		case h.by[q.which].alone:
			alone = append(alone, h)
		case h.by[q.which].lastWord:
			lastWord = append(lastWord, h)
		case !later.draining:
			due = append(due, h)
		case later.Holds(h.position):
			later.probe = h
			h.prolongTurn(now)
		case now-h.at <= freshFor:
			due = append(due, h)
		case q.mayLearnMore(h):
			old = append(old, h)
		}
	}
	list = slices.Collect(slices.Chunk(append(byKey(rechecked), alone...), 1))
	list = slices.AppendSeq(list, slices.Chunk(lastWord, frame.MaxOldPositions))
	if later.probe != nil {
		list = append(list, []*heldReceipt{later.probe})
	} else {
		later.Span, later.draining = frame.Span{}, len(old) > 0 || later.Through != 0
	}
	list = slices.AppendSeq(list, slices.Chunk(later.takeSlice(old, entries), frame.MaxOldPositions))
	return append(list, q.sightings(due, now)...)
}

// byKey puts the receipts of each key together. To look one up a witness reads back through its key's versions, and
// the rest of that key's then cost little. Mixed, a report would spend its budget on one receipt of each of a few busy keys.
func byKey(receipts []*heldReceipt) []*heldReceipt {
	var keys []string // in the order of their first receipts
	groups := map[string][]*heldReceipt{}
	for _, h := range receipts {
		var key string
		if reply, err := replica.ParseReply(h.entry); err == nil {
			key = string(reply.Request.Key)
		}
		if groups[key] = append(groups[key], h); len(groups[key]) == 1 {
			keys = append(keys, key)
		}
	}
	grouped := receipts[:0]
	for _, key := range keys {
		grouped = append(grouped, groups[key]...)
	}
	return grouped
}

// takeSlice returns the old receipts whose turn it is. They take turns so that a server cannot
// hold them all up with one that is never settled.
func (p *postponed) takeSlice(old []*heldReceipt, entries uint64) []*heldReceipt {
	if len(old) == 0 {
		return nil
	}
	old = old[max(0, slices.IndexFunc(old, func(h *heldReceipt) bool { return h.position > p.reported })):]
	if n := slices.IndexFunc(old, func(h *heldReceipt) bool { return h.position-old[0].position > entries }); n >= 0 {
		old = old[:n]
	}
	p.reported = old[len(old)-1].position
	return old
}
