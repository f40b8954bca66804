package server

import (
	"errors"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

const (
	askAgainAfter = 2 * time.Second
	maxSupplying  = 4 // parts being read for one peer
)

// snapshot is a replica's fetch of the state that it was offered. The offer is
// logged at once, but is installed only when the state is stored whole (R15), and
// the offer itself is audited: a rogue could otherwise hand over invented records
// and then admit losing the log that would prove it.
type snapshot struct {
	fetch *storage.Fetch
	offer *replica.Input
	askAt time.Duration
}

func (s *shard) fetchSnapshot(offer *replica.Input, now time.Duration) {
	f := &s.snapshot
	if offer == nil {
		if f.fetch != nil {
			f.fetch.Abandon()
			*f = snapshot{}
		}
		return
	}
	if m := offer.Message; f.offer == nil || m.Index != f.offer.Message.Index || m.Root != f.offer.Message.Root {
		fetch, err := s.state.Fetch(m.Index, m.Root)
		if err != nil {
			s.n.fail(err)
			return
		}
		*f = snapshot{fetch: fetch}
	}
	if f.offer = offer; now < f.askAt {
		return
	}
	from := s.fellow(offer.Seat).peer
	if want := f.fetch.Want(); want != nil {
		f.askAt = now + askAgainAfter
		s.n.send(from.address(), &frame.SnapshotAsk{Shard: s.id, Want: want})
	} else if s.n.witness.Backs(chain.Stream{Server: from.id, Incarnation: offer.Incarnation, Shard: s.id}, offer) {
		s.prompt(replica.Install, 0)
		s.fetchSnapshot(nil, now)
	}
}

func (n *Node) fetched(part *frame.SnapshotPart) {
	s := n.byShard[part.Shard]
	if s == nil || s.snapshot.fetch == nil {
		return
	}
	before := string(s.snapshot.fetch.Want())
	err := s.snapshot.fetch.Receive(part.Part)
	if n.wrote = true; err != nil && !errors.Is(err, storage.ErrGone) {
		n.Logger.Warn("a snapshot does not match its root", "shard", s.id, "error", err)
	}
	if err == nil && string(s.snapshot.fetch.Want()) != before {
		s.snapshot.askAt = 0
		s.fetchSnapshot(s.replica.View().Offer, n.Host.Now())
	}
}

// supply sends a fellow replica a part of a snapshot.
func (n *Node) supply(to transport.Peer, ask *frame.SnapshotAsk) {
	p := n.byPeer[to.Member]
	if _, fellow := n.charter().SeatOf(ask.Shard, to.Member); !fellow || n.byShard[ask.Shard] == nil || p == nil || p.shunned() {
		return
	}
	if len(p.asks) < len(n.shards) {
		p.asks = append(p.asks, ask)
	}
	n.supplyNext(p)
}

func (n *Node) supplyNext(p *peer) {
	if p.supplying == maxSupplying || len(p.asks) == 0 {
		return
	}
	ask, view := p.asks[0], n.Disk.View()
	p.asks = p.asks[1:]
	p.supplying++
	n.Host.Go(func() func() {
		defer view.Close()
		part := storage.Supply(view, ask.Shard, ask.Want)
		return func() {
			n.send(p.address(), &frame.SnapshotPart{Shard: ask.Shard, Part: part})
			p.supplying--
			n.supplyNext(p)
		}
	})
}
