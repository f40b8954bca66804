package dispute

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// Whom a server deals with depends on its shards and on the number of firms, and
// never on the number of servers.

// fellows returns the servers that hold a server's shards, itself included.
func fellows(c *charter.Charter, server charter.ID) (list []charter.ID) {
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

// concerns reports whether this member takes up others' challenges to a server. A
// client does, as it is told only of those that it asks about.
func (d *Tracker) concerns(s *dossier) bool {
	c, self := d.Checker.Charter(), d.Signer.Member
	if s.nearUnder != c.Digest() {
		s.nearUnder = c.Digest()
		s.near = s.server != self && (!c.Member(self).Server || slices.ContainsFunc(c.EverHeld(s.server), func(shard charter.Shard) bool {
			return slices.Contains(witnesses(c, shard), self)
		}))
	}
	return s.near || d.World.Now() < s.invitedUntil
}

// Invited makes a successor this member's concern for a while. Both stayers must choose
// the same one, so if the other suspects it, this one must try the challenge too.
func (d *Tracker) Invited(server charter.ID) {
	d.dossier(server).invitedUntil = d.World.Now() + 2*d.patience
}

// PassedOver tells the other stayer of a challenge that a successor has left unanswered.
func (d *Tracker) PassedOver(server, stayer charter.ID) {
	if s := d.dossiers[server]; s != nil && s.overdue > 0 && s.proof == nil {
		summary := &frame.Summary{Charter: d.Checker.Charter().Digest(), Servers: []frame.Line{s.line()}}
		d.World.Send(transport.Peer{Member: stayer}, summary)
	}
}

// contacts are the far servers to which a member gossips.
type contacts struct {
	byFirm   []charter.ID // 0 until drawn
	redrawn  int
	redrawAt time.Duration
}

// neighbours returns whom to tell what everyone must know: the member's fellows, the
// next server of its own firm, and a server of each firm, drawn at random. The second
// and third join all honest firms whatever the others do, and chance makes the way
// short. One is drawn afresh now and then, to get round any number of dead servers.
func (d *Tracker) neighbours(now time.Duration) []charter.ID {
	c, self := d.Checker.Charter(), d.Checker.Charter().Member(d.Signer.Member)
	staff := make([][]charter.ID, c.Firms())
	for _, id := range c.Servers() {
		if id != self.ID && !d.Shunned(id) && (c.Member(id).Standing == charter.Active || len(c.ShardsOf(id)) > 0) {
			staff[c.Member(id).Firm] = append(staff[c.Member(id).Firm], id)
		}
	}
	if d.byFirm == nil {
		d.byFirm = make([]charter.ID, c.Firms())
	}
	if now >= d.redrawAt {
		d.redrawAt, d.redrawn = now+eagerFor, d.redrawn+1
		d.byFirm[d.redrawn%len(d.byFirm)] = 0
	}
	list := fellows(c, self.ID)
	for firm, servers := range staff {
		if len(servers) == 0 {
			continue
		}
		if !slices.Contains(servers, d.byFirm[firm]) {
			d.byFirm[firm] = servers[d.World.Random()%uint64(len(servers))]
		}
		if list = append(list, d.byFirm[firm]); charter.Firm(firm) == self.Firm {
			next, _ := slices.BinarySearch(servers, self.ID)
			list = append(list, servers[next%len(servers)])
		}
	}
	return list
}
