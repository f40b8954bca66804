package fetch

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// On a narrow link a large answer outlasts any fixed wait. To ask again would only put another copy behind it.
// So waits follow what answers have been seen to take, and entries that come late are kept for the next fetch.

const (
	// A Fetcher knows the answers to so many wants that it has given up.
	mostAbandoned = 8
	// mostAllowance bounds what a narrow link adds to a wait.
	mostAllowance = time.Minute
	// A pool keeps entries of this [Weight] that no fetch has used, until none has come for spareFor.
	mostSpare, spareFor = 32 << 20, 30 * time.Second
)

// An asking is a want that has been sent.
type asking struct {
	source Source
	id     uint64
	at     time.Duration
	to     reference.Point // the newest entry that it wants, if any
}

func (a *asking) isAnsweredBy(from charter.ID, s *frame.Supply) bool {
	return from == a.source.Server && s.ID == a.id
}

func (f *Fetcher) abandon() {
	f.abandoned = append(f.abandoned[max(0, len(f.abandoned)+1-mostAbandoned):], f.asking)
	f.pool.spare.add(f.host.Now(), f.entries...)
}

func (f *Fetcher) takeLate(from charter.ID, s *frame.Supply) {
	i := slices.IndexFunc(f.abandoned, func(a asking) bool { return a.isAnsweredBy(from, s) })
	if i < 0 {
		return
	}
	a, now := f.abandoned[i], f.host.Now()
	f.abandoned = slices.Delete(f.abandoned, i, i+1)
	f.pool.note(&a, now, s)
	for _, e := range s.Entries {
		if e.Point() != a.to || e.Shard != f.shard {
			return
		}
		a.to = e.Before()
	}
	if len(s.Bytes) == 0 { // an entry keeps its whole frame in memory
		f.pool.spare.add(now, s.Entries...)
	}
}

// allowance returns how much longer than its wait an answer from a source may take.
//
// Attack: a rogue answers ever more slowly, to draw its turns out. Defence: its own answers count only while no other firm has given any.
func (p *Pool) allowance(s Source) time.Duration {
	var longest time.Duration
	for firm, took := range p.took {
		if !s.Urgent && (firm != s.Firm || len(p.took) == 1) {
			longest = max(longest, took)
		}
	}
	return min(2*longest, mostAllowance)
}

// spares are entries that were wanted, and have been checked by their hashes.
type spares struct {
	entries map[reference.Point]*reference.Entry
	weight  int
	until   time.Duration
}

func (s *spares) add(now time.Duration, entries ...*reference.Entry) {
	for _, e := range entries {
		if s.entries == nil {
			s.entries = map[reference.Point]*reference.Entry{}
		}
		if s.entries[e.Point()] == nil && s.weight+Weight(e) <= mostSpare {
			s.entries[e.Point()], s.weight, s.until = e, s.weight+Weight(e), now+spareFor
		}
	}
}

// take removes a shard's entry, and returns it or nil.
func (s *spares) take(shard charter.Shard, p reference.Point) *reference.Entry {
	e := s.entries[p]
	if e == nil || e.Shard != shard {
		return nil
	}
	delete(s.entries, p)
	s.weight -= Weight(e)
	return e
}

func (s *spares) expire(now time.Duration) {
	if now > s.until {
		*s = spares{}
	}
}
