package charter

import (
	"errors"
	"fmt"
	"slices"
)

// A site is whatever may be lost at once, such as a building. Servers and councillors may name theirs.
// One that names none is taken to share its site with nobody.

// HasSites reports whether any active server or councillor names its site.
func (c *Charter) HasSites() bool { return len(c.Sites()) > 0 }

// Sites returns those of the active servers and councillors, sorted.
func (c *Charter) Sites() (sites []string) {
	for _, m := range c.members {
		if m.Site != "" && m.Standing == Active {
			sites = append(sites, m.Site)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// Crowding counts the pairs that share a site, among servers with these sites.
func Crowding(sites ...string) (pairs int) {
	for i, site := range sites {
		for _, earlier := range sites[:i] {
			pairs += count(site != "" && site == earlier)
		}
	}
	return pairs
}

func checkSite(site string, role Role) error {
	switch {
	case site == "":
		return nil
	case role == Client:
		return errors.New("a client holds nothing that could be lost: remove its site")
	case !plainName.MatchString(site):
		return fmt.Errorf("%q cannot name a site: use up to 63 lower-case letters, digits and . _ - and start with a letter or digit", site)
	}
	return nil
}

// checkSitesAreKnown refuses sites while the firms may still go back to a program that could not read them.
func (t *terms) checkSitesAreKnown() error {
	if t.rules < FifthRules && slices.ContainsFunc(t.members, func(m Member) bool { return m.Site != "" }) {
		return fmt.Errorf("sites need version %d of the rules: switch to that first", FifthRules)
	}
	return nil
}

func (r *amending) setSite(ch Change) error {
	m := r.Named(ch.Name)
	switch {
	case m == nil || m.Standing != Active:
		return fmt.Errorf("%q is not an active server or councillor: see `ledgerwatch charter show`", ch.Name)
	case m.Site == ch.Site:
		return fmt.Errorf("that is already the site of %s: leave the change out", m.Name)
	}
	m.Site, r.hasNewSites = ch.Site, r.hasNewSites || m.Role == Server
	return checkSite(ch.Site, m.Role)
}

// A SiteLoss says what the loss of a site would stop, if all else is well and every shard is at home.
type SiteLoss struct {
	Site        string `json:"site"`
	Servers     int    `json:"servers"`
	Councillors int    `json:"councillors"`
	// ShardsStopped serve nothing until the site is back. They have two copies there, or have one and cannot be given a stand-in.
	ShardsStopped int `json:"shards_stopped"`
	// ShardsLost are those of them that have all three copies there.
	ShardsLost int `json:"shards_lost"`
	// StopsCouncil says that too few councillors are left to certify an epoch or an amendment.
	StopsCouncil bool `json:"stops_council"`
	// StopsWrites says that too few are left to tell the union's time, without which no shard takes a write.
	StopsWrites bool `json:"stops_writes"`
	// StopsReads says that too few are left to renew leases, so that nothing is served once those have run out.
	StopsReads bool `json:"stops_reads"`
}

// LossOf works out what the loss of a site would stop.
func (c *Charter) LossOf(site string) SiteLoss {
	isThere := func(id ID) bool { return c.Member(id).Site == site }
	loss, firmsLeft := SiteLoss{Site: site}, map[Firm]bool{}
	for _, id := range c.Active() {
		if isThere(id) {
			loss.Servers++
		} else {
			firmsLeft[c.Member(id).Firm] = true
		}
	}
	left := len(slices.DeleteFunc(slices.Clone(c.councillors), isThere))
	loss.Councillors = len(c.councillors) - left
	loss.StopsCouncil, loss.StopsWrites, loss.StopsReads = left < c.Quorum(), left < TimeQuorum(len(c.councillors)), left < c.LeaseQuorum()
	canStandIn := !loss.StopsCouncil && len(firmsLeft) >= Seats
	for _, home := range c.layout.home {
		copies := count(isThere(home[0]), isThere(home[1]), isThere(home[2]))
		loss.ShardsStopped += count(copies > 1 || copies == 1 && !canStandIn)
		loss.ShardsLost += count(copies == Seats)
	}
	return loss
}
