package docket

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
)

// witnessesEach is how many servers of each firm deliver others' demands on one server. If all did, an outage
// of many would have every server call every other (journal/bugs/bug-h1280-an-outage-that-all-look-into.md).
const witnessesEach = 3

// A roll lists each firm's active servers, under one version of the charter.
type roll struct {
	of     *charter.Charter
	byFirm [][]charter.ID
}

func (d *Docket) serversByFirm() [][]charter.ID {
	if c := d.charter(); d.roll.of != c {
		d.roll = roll{c, make([][]charter.ID, c.Firms())}
		for _, id := range c.Active() {
			firm := c.Member(id).Firm
			d.roll.byFirm[firm] = append(d.roll.byFirm[firm], id)
		}
	}
	return d.roll.byFirm
}

// witnessesOf returns the servers that stand in their firms' lists about where the accused does in its own.
func (d *Docket) witnessesOf(accused charter.ID) (list []charter.ID) {
	byFirm := d.serversByFirm()
	place, _ := slices.BinarySearch(byFirm[d.charter().Member(accused).Firm], accused)
	for i := range witnessesEach {
		for _, servers := range byFirm {
			if i < len(servers) {
				list = append(list, servers[(place+i)%len(servers)])
			}
		}
	}
	slices.Sort(list)
	return list
}

// watches reports whether this member wants to know if a server answers. A client does, since it may call on any.
func (d *Docket) watches(server charter.ID) bool {
	self := d.cfg.Signer.Member
	return !d.charter().Is(self, charter.Server) || slices.Contains(d.witnessesOf(server), self)
}

// isConcerned reports whether this member delivers a demand for others.
func (d *Docket) isConcerned(with evidence.Demand) bool {
	ch, isChallenge := with.(*evidence.Challenge)
	return d.watches(with.Accused()) || isChallenge && slices.Contains(d.charter().Candidates(ch.Vouch.Shard), d.cfg.Signer.Member)
}
