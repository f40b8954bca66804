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
	claims map[walkName]*frame.Claim
	bytes  int
	since  time.Duration
}

type walkName struct {
	query wire.Hash
	shard charter.Shard
	epoch uint64
}

// find returns the lines and rows that a walk for a part would give, if they are known.
func (s *sharedWalks) find(a *claimsAsk, p *frame.Part) (found frame.Claim, ok bool) {
	m := s.claims[walkName{a.query, p.Shard, p.Epoch}]
	if m == nil || p.Start != m.Start || a.Stop != m.End || len(m.Lines) >= p.Lines {
		return found, false
	}
	if found.Extract = m.Extract; p.Detail == reference.NoRows {
		return found, true
	}
	found.Rows = m.Rows
	return found, p.Detail == m.Detail && m.RowBytes() <= p.Bytes
}

// keep remembers a claim, if others may want it and there is room.
func (s *sharedWalks) keep(a *claimsAsk, p *frame.Part, m frame.Claim, now time.Duration) {
	if !a.Query.Changes || m.End != reference.EndOfKeys || s.bytes >= mostSharedBytes {
		return
	}
	if s.claims == nil {
		s.claims, s.since = map[walkName]*frame.Claim{}, now
	}
	s.claims[walkName{a.query, p.Shard, p.Epoch}] = new(m)
	s.bytes += m.Size() + partBytes*len(m.Rows)
}

// expire forgets all of them once the oldest is no longer likely to be wanted.
func (s *sharedWalks) expire(now time.Duration) {
	if now-s.since > sharedFor {
		*s = sharedWalks{}
	}
}
