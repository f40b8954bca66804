package member

import "quayside.example/ledgerwatch/internal/storage/prefetch"

// Prefetch brings into the processor's cache what some Members need for a call or an entry, one level of pointers at a time.
func Prefetch(members []*Member) {
	for _, m := range members {
		prefetch.Of(m)
	}
	for _, m := range members {
		prefetch.Of(m.copy)
		prefetch.Of(&m.epoch.Epoch)
		prefetch.Of(m.follower)
		prefetch.Of(&m.standing.hasNews)
		prefetch.Of(&m.filler.fetch)
	}
	for _, m := range members {
		m.copy.Prefetch()
		if len(m.clocks.later) > 0 {
			prefetch.Of(&m.clocks.later[0])
		}
	}
}
