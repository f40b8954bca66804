package witness

import (
	"slices"
	"sort"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/wire"
)

// The disk has only digests, so an old position's hash takes hashing through its row. After an absence every client
// reports receipts from all over the gap, once to have them found and once to have them confirmed. So the hashes
// that backfilling or one report has worked out are kept for a while, for the reports that follow.

// maxOldHashes bounds those of a whole server. They take 16 MiB.
const maxOldHashes = 1 << 19

// A hashSpan is the hashes of consecutive positions of a run.
type hashSpan struct {
	run    *run
	first  uint64
	hashes []wire.Hash
	keptAt time.Duration
}

func (s *hashSpan) last() uint64 { return s.first + uint64(len(s.hashes)) - 1 }

// oldHashes are the spans of all runs, oldest first. Each run lists its own by their last position.
type oldHashes struct {
	spans []*hashSpan
	count int
}

// spanCost is the memory of a span itself, in hashes.
const spanCost = 4

func (o *oldHashes) keep(r *run, first uint64, hashes []wire.Hash, now time.Duration) {
	if len(hashes) == 0 {
		return
	}
	s := &hashSpan{run: r, first: first, hashes: hashes, keptAt: now}
	r.spans = slices.Insert(r.spans, r.spanAt(s.last()), s)
	o.spans, o.count = append(o.spans, s), o.count+spanCost+len(hashes)
	o.forget(now)
}

// forget drops the spans that are too old or too many.
func (o *oldHashes) forget(now time.Duration) {
	for len(o.spans) > 0 && (o.count > maxOldHashes || now-o.spans[0].keptAt > oldHashesFor) {
		s := o.spans[0]
		i := s.run.spanAt(s.last())
		i += slices.Index(s.run.spans[i:], s)
		s.run.spans = slices.Delete(s.run.spans, i, i+1)
		o.spans, o.count = dropFirst(o.spans, 1), o.count-spanCost-len(s.hashes)
	}
}

// spanAt returns the index of the run's first span that does not end before a position.
func (r *run) spanAt(position uint64) int {
	return sort.Search(len(r.spans), func(i int) bool { return r.spans[i].last() >= position })
}

// oldHash returns the hash at a position, if that is kept.
func (r *run) oldHash(position uint64) (hash wire.Hash, kept bool) {
	if i := r.spanAt(position); i < len(r.spans) && r.spans[i].first <= position {
		return r.spans[i].hashes[position-r.spans[i].first], true
	}
	return hash, false
}

func hashesOf(links []evidence.Link) []wire.Hash {
	hashes := make([]wire.Hash, len(links))
	for i := range links {
		hashes[i] = links[i].Hash
	}
	return hashes
}
