package server

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// sharedWalks are the claims lately made of all the changes that a query picks in a shard. Watchers of one span ask on one grid
// of revisions, so one walk serves them all. What a query picks never changes within an epoch.
type sharedWalks struct {
	claims, older map[walkName]*frame.Claim
	bytes         int // of the newer claims
	since         time.Duration
}

type walkName struct {
	query wire.Hash
	shard charter.Shard
	epoch uint64
}

// find returns the lines and rows that a walk for a part would give, if they are known.
func (s *sharedWalks) find(a *claimsAsk, p *frame.Part) (found frame.Claim, ok bool) {
	name := walkName{a.query, p.Shard, p.Epoch}
	m := s.claims[name]
	if m == nil {
		m = s.older[name]
	}
	if m == nil || p.Start != m.Start || a.Stop != m.End || len(m.Lines) >= p.Lines {
		return found, false
	}
	if found.Extract = m.Extract; p.Detail == reference.NoRows {
		return found, true
	}
	found.Rows = m.Rows
	return found, p.Detail == m.Detail && m.RowBytes() <= p.Bytes
}

// keep remembers a claim, if others may want it.
func (s *sharedWalks) keep(a *claimsAsk, p *frame.Part, m frame.Claim, now time.Duration) {
	if !a.Query.Changes || m.End != reference.EndOfKeys {
		return
	}
	if s.bytes >= mostSharedBytes/2 {
		s.age(now)
	}
	if s.claims == nil {
		s.claims, s.since = map[walkName]*frame.Claim{}, now
	}
	s.claims[walkName{a.query, p.Shard, p.Epoch}] = new(m)
	s.bytes += m.Size() + partBytes*len(m.Rows)
}

func (s *sharedWalks) isEmpty() bool { return s.claims == nil && s.older == nil }

// expire forgets those that are no longer likely to be wanted.
func (s *sharedWalks) expire(now time.Duration) {
	if now-s.since > sharedFor {
		s.age(now)
	}
}

// age forgets the older claims, and the newer ones take their place.
func (s *sharedWalks) age(now time.Duration) { *s = sharedWalks{older: s.claims, since: now} }
