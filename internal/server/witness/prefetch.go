package witness

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/storage/prefetch"
)

// Prefetch brings into the processor's cache what [Witness.Heard] needs for some statements of one server, one level of pointers at a time.
func (w *Witness) Prefetch(from charter.ID, said []epoch.Statement) {
	sittingsOf := func(s epoch.Statement) []*sitting {
		shard, _ := s.Within()
		return w.shards[shard]
	}
	for _, s := range said {
		prefetch.Last(sittingsOf(s))
	}
	for _, s := range said {
		if all := sittingsOf(s); len(all) > 0 {
			prefetch.Of(&all[len(all)-1].epoch)
		}
	}
	for _, s := range said {
		if all := sittingsOf(s); len(all) > 0 {
			if seat := all[len(all)-1].epoch.Seats.Of(from); seat >= 0 {
				prefetch.Of(&all[len(all)-1].records[seat])
			}
		}
	}
}
