package dispute

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// Whom a server deals with depends on its shards and on the number of firms, and
// never on the number of servers.

// peerReplicas returns the servers that hold a server's shards, itself included.
func peerReplicas(c *charter.Charter, server charter.ID) (list []charter.ID) {
	for _, shard := range c.ShardsOf(server) {
		seats := c.Seats(shard)
		list = append(list, seats[:]...)
	}
	slices.Sort(list)
	return slices.Compact(list)
}

// witnesses returns those who hold a shard, and then its outside witnesses.
func witnesses(c *charter.Charter, shard charter.Shard) []charter.ID {
	seats := c.Seats(shard)
	return append(seats[:], c.Outside(shard)...)
}

// A witnessCache remembers, for one charter, whether this member is a witness of one server.
type witnessCache struct {
	charter uint64 // its digest
	witness bool
}

// refresh brings the cache up to a charter, and returns whether the member is a client, or a witness of a shard that the server has ever held.
func (w *witnessCache) refresh(member, server charter.ID, c *charter.Charter) (witness bool) {
	if w.charter != c.Digest() {
		witnessesShard := func(shard charter.Shard) bool { return slices.Contains(witnesses(c, shard), member) }
		w.charter = c.Digest()
		w.witness = server != member && (!c.Member(member).Server || slices.ContainsFunc(c.EverHeld(server), witnessesShard))
	}
	return w.witness
}

// gossipPartners holds one server of each firm, drawn at random. They are replaced in
// turn, to get round any number of dead servers.
type gossipPartners struct {
	byFirm   []charter.ID // 0 until drawn
	redraws  int
	redrawAt time.Duration
	retired  map[charter.ID]time.Duration // when each last gossiped to this member. Most are switched off, so only these are dialled
}

func (g *gossipPartners) heardRetired(id charter.ID, now time.Duration) {
	if g.retired == nil {
		g.retired = map[charter.ID]time.Duration{}
	}
	g.retired[id] = now
}

// retiredListeners returns the retired servers that are still running, in no order.
func (g *gossipPartners) retiredListeners(now time.Duration) (list []charter.ID) {
	for id, heardAt := range g.retired {
		if now-heardAt < 2*eagerFor {
			list = append(list, id)
		}
	}
	return list
}

// dropOneIfDue forgets the partner whose turn it is to be drawn again.
func (g *gossipPartners) dropOneIfDue(firms int, now time.Duration) {
	g.byFirm = append(g.byFirm, make([]charter.ID, firms-len(g.byFirm))...)
	if now >= g.redrawAt {
		g.redrawAt = now + redrawEvery
		g.redraws++
		g.byFirm[g.redraws%len(g.byFirm)] = 0
	}
}

// draw returns a firm's partner, and picks a new one if the last is not among the candidates.
func (g *gossipPartners) draw(firm int, candidates []charter.ID, host Host) charter.ID {
	if !slices.Contains(candidates, g.byFirm[firm]) {
		g.byFirm[firm] = candidates[host.Random()%uint64(len(candidates))]
	}
	return g.byFirm[firm]
}

// neighbours returns whom to tell what everyone must know: the member's peer replicas, the
// next server of its own firm, and a random partner in each firm. The second and third join all
// honest firms whatever the others do, and chance makes the paths short.
func (d *Tracker) neighbours(now time.Duration) []charter.ID {
	self := d.Signer.Member
	d.partners.dropOneIfDue(d.charter().Firms(), now)
	list := peerReplicas(d.charter(), self)
	for firm, servers := range d.workingServersByFirm() {
		if len(servers) == 0 {
			continue
		}
		list = append(list, d.partners.draw(firm, servers, d.World))
		if charter.Firm(firm) == d.firm(self) {
			next, _ := slices.BinarySearch(servers, self)
			list = append(list, servers[next%len(servers)])
		}
	}
	return list
}

// workingServersByFirm lists the other servers that are active or still hold a seat, and are not shunned.
func (d *Tracker) workingServersByFirm() [][]charter.ID {
	c := d.charter()
	byFirm := make([][]charter.ID, c.Firms())
	for _, id := range c.Servers() {
		m := c.Member(id)
		working := m.Standing == charter.Active || len(c.ShardsOf(id)) > 0
		if working && id != d.Signer.Member && !d.Shunned(id) {
			byFirm[m.Firm] = append(byFirm[m.Firm], id)
		}
	}
	return byFirm
}
