package member

import "quayside.example/ledgerwatch/internal/storage/prefetch"

// Prefetch brings into the processor's cache what some Members need for a call or a vouch and for their next step, one level of pointers at a time.
// Each line costs a tenth of what it saves, so it fetches little that may not be used.
func Prefetch(members []*Member) {
	for _, m := range members {
		prefetch.Of(m)
	}
	for _, m := range members {
		prefetch.Of(m.copy)
		prefetch.Of(&m.epoch.Epoch)
		prefetch.Of(m.follower)
		prefetch.Of(m.leader)
		prefetch.Of(&m.standing.hasNews)
		prefetch.Of(&m.standing.wasTroubled)
		prefetch.Of(&m.filler.hasVersions)
	}
	for _, m := range members {
		m.copy.PrefetchHead()
		switch l, f := m.leader, m.follower; {
		case l != nil && len(l.pending) > 0:
			prefetch.First(l.pending)
		case l != nil:
			prefetch.Start(l.queue.firms)
			m.prefetchRun()
		case f != nil:
			prefetch.First(f.vouched)
			prefetch.Next(f.vouched)
			prefetch.Next(f.offers)
			m.prefetchRun()
		}
	}
	for _, m := range members {
		if l := m.leader; l != nil && len(l.pending) > 0 {
			prefetch.Of(l.pending[0])
		}
	}
	for _, m := range members {
		if p := m.leader.nearlyDone(); p != nil {
			prefetch.Of(p.outcome)
			prefetch.Of(p.entry)
			prefetch.First(p.callers)
		}
	}
	for _, m := range members {
		if p := m.leader.nearlyDone(); p != nil {
			prefetch.Start(p.outcome.Results)
			prefetch.Start(p.entry.Requests)
		}
	}
}

// nearlyDone returns the oldest entry if one more vouch may complete its receipt, or else nil. It may be called on nil.
func (l *leader) nearlyDone() *pending {
	if l == nil || len(l.pending) == 0 {
		return nil
	}
	if p := l.pending[0]; p.has(0) && (p.has(1) || p.has(2)) || p.has(1) && p.has(2) {
		return p
	}
	return nil
}

func (m *Member) prefetchRun() {
	m.copy.PrefetchRun()
	prefetch.First(m.clocks.later)
	prefetch.Next(m.clocks.later)
}
