package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// detours pass asks for claims on to the members that a client cannot reach, and their claims back. Those are sealed, so the client need not trust this server.
//
// Attack: a rogue sends claims that nobody has asked for, to fill a client's connection. Defence: only as many frames go back as parts were asked for.
type detours struct {
	n     *Node
	open  map[detourName]*detour
	queue []*detour // the oldest first
	bytes map[charter.Firm]int
}

type detourName struct {
	frame.Detour
	id uint64
}

type detour struct {
	name  detourName
	at    time.Duration
	firm  charter.Firm
	bytes int
	owed  int // parts
}

// passOn takes a client's ask. It passes on only the parts about shards in which both servers are seated.
func (d *detours) passOn(from transport.Peer, f *frame.ClaimsAsk) {
	now, firm, ask := d.n.setup.Now(), d.n.charter().Member(from.Member).Firm, *f
	d.expire(now)
	ask.Detour.Reader = from
	ask.Parts = slices.DeleteFunc(slices.Clone(f.Parts), func(p frame.Part) bool { return !d.n.sharesShard(p.Shard, f.Detour.Server) })
	if len(ask.Parts) == 0 || d.bytes[firm] >= mostAskBytes {
		return
	}
	next := &detour{name: detourName{ask.Detour, ask.ID}, at: now, firm: firm, bytes: bytesOf(&ask, len(ask.Query.Append(nil))), owed: len(ask.Parts)}
	if earlier := d.open[next.name]; earlier != nil {
		next.owed += earlier.owed
	}
	d.open[next.name], d.queue = next, append(d.queue, next)
	d.bytes[firm] += next.bytes
	d.n.setup.Send(transport.Peer{Member: f.Detour.Server}, &ask)
}

// passBack takes a server's claims.
func (d *detours) passBack(from charter.ID, f *frame.Claims) {
	asked := d.open[detourName{f.Detour, f.ID}]
	if asked == nil || asked.owed <= 0 || from != f.Detour.Server || d.n.setup.Congested(f.Detour.Reader) {
		return
	}
	asked.owed -= max(len(f.Claims)+len(f.Declines), 1)
	back := *f
	back.Detour.Reader = transport.Peer{}
	d.n.setup.Send(f.Detour.Reader, &back)
}

func (d *detours) expire(now time.Duration) {
	for len(d.queue) > 0 && now-d.queue[0].at > askFor {
		old := d.queue[0]
		d.queue[0] = nil
		d.queue = d.queue[1:]
		d.bytes[old.firm] -= old.bytes
		if d.open[old.name] == old {
			delete(d.open, old.name)
		}
	}
}

// sharesShard reports whether this server and another are both seated in a shard.
func (n *Node) sharesShard(shard charter.Shard, other charter.ID) bool {
	m, self := n.shards.find(shard), n.shared.Self.Server
	return m != nil && other != self && m.Epoch().Seats.Has(self) && m.Epoch().Seats.Has(other)
}
