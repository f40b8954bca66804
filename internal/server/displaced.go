package server

import (
	"time"

	"quayside.example/ledgerwatch/chain"
)

// A second process with a server's key, started on a copy of its disk, displaces the
// first, which is told nothing (R14). The first goes on answering pings and looks well,
// while its shards run without it. Only its fellows can tell an operator.

// displacement is a peer's incarnation that answers pings although another has taken its seats.
type displacement struct {
	displaced chain.Incarnation
	noticedAt time.Duration
	warned    bool
}

func (s *shard) warnOfDisplaced(now time.Duration) {
	for i := range s.fellows {
		p := s.fellows[i].peer
		switch {
		case !s.seated || !p.heard(now) || !s.replica.Displaced(s.fellows[i].seat, p.incarnation):
		case p.displaced != p.incarnation:
			p.displacement = displacement{displaced: p.incarnation, noticedAt: now}
		case !p.warned && p.heardAt-p.noticedAt > deadAfter: // so not a late ping from before a restart
			p.warned = true
			s.n.Logger.Warn("two processes have run with one server's key; have its firm stop both and start one",
				"server", s.n.charter().Member(p.id).Name)
		}
	}
}
