package server

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// Attack: a rogue alone has a stretch of a shard's versions, and withholds it. The older ones then stay
// on the one disk that still has them, as no replica can follow the chain that far.
//
// Defence: a replica whose fetching is stuck asks every server that has held the shard, itself included, for what that has
// behind the stretch. It takes what its own records vouch for (storage/salvage.go). Each server is searched
// separately, so a rogue can mislead only the search of its own disk.

// A salvage is the search of one server's versions, from the newest back.
type salvage struct {
	from        replica.Link // where it goes on, on that server's word; zero to begin again
	id          uint64       // of the ask whose answer is awaited, or 0
	askAt, wait time.Duration
}

// salvageHistory is called every tick.
func (s *shard) salvageHistory(now time.Duration) {
	n, b := s.n, &s.historyFetch
	exhausted := max(s.peers[0].supplier.fruitless, s.peers[1].supplier.fruitless) >= exhaustedAfter
	if b.from.Revision == 0 || now < n.history.fetchAt || !exhausted && s.awaitsVersions(now) {
		return
	}
	if b.salvages == nil {
		b.salvages = map[charter.ID]*salvage{}
	}
	for _, id := range n.charter().Holders(s.id) {
		if b.salvages[id] == nil {
			b.salvages[id] = new(salvage)
		}
		if v := b.salvages[id]; now >= v.askAt && !n.disputes.Ended(id) {
			s.askToSalvage(id, v, now)
		}
	}
}

func (s *shard) askToSalvage(id charter.ID, v *salvage, now time.Duration) {
	n := s.n
	if v.from = s.state.MissingFrom(v.from); v.from.Revision == 0 {
		v.from = s.historyFetch.from
	}
	v.wait = min(max(2*v.wait, askAgainAfter), maxSalvagePause)
	v.id, v.askAt = n.Host.Random()|1, now+v.wait
	ask := &frame.VersionsAsk{
		ID: v.id, Shard: s.id, From: v.from, Along: replica.AlongShard, Above: s.state.Floor(), Limit: frame.MaxVersions, Replaced: true, OrEarlier: true,
	}
	if id != n.signer.Member {
		n.send(transport.Peer{Member: id}, ask)
		return
	}
	n.inBackground(loop.Own, func(view storage.Reader) func() {
		f, err := readVersions(view, ask)
		if err != nil {
			return func() { n.fail(err) }
		}
		f.ByHash = frame.ByHash(f.Versions)
		return func() { s.salvaged(id, f) }
	})
}

// salvaged takes in an answer if it belongs to a search, and reports whether it does.
func (s *shard) salvaged(from charter.ID, f *frame.Versions) bool {
	v := s.historyFetch.salvages[from]
	if v == nil || v.id == 0 || v.id != f.ID || !s.seated {
		return false
	}
	var top replica.Link
	if len(f.Versions) > 0 {
		if first, err := replica.ParseVersion(f.Versions[0]); err == nil && first.Revision <= v.from.Revision {
			top = first.Link()
		}
	}
	chain, next := f.Follow(top, replica.AlongShard, 0, frame.MaxVersions)
	taken, now := s.tookVersions(s.state.Salvage(chain, f.ByHash)), s.n.Host.Now()
	switch v.id, v.from = 0, s.state.MissingFrom(next); {
	case v.from.Revision == 0: // the search is over, and the next waits its turn
	case taken > 0:
		v.askAt, v.wait = now, 0
	default:
		v.askAt = now + minVersionsPause
	}
	return true
}
