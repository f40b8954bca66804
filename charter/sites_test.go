package charter_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
)

func underFifthRules(d *charter.Draft) { d.Rules = charter.FifthRules }

// sited returns a union that was founded with sites, and one that was given them by an amendment.
func sited(firms, servers, shards int, siteOf func(server int) string) (founded, amended *charter.Charter) {
	var changes []charter.Change
	founded, _ = chartertest.New(firms, servers, 1, shards, underFifthRules, func(d *charter.Draft) {
		for i := range d.Servers {
			d.Servers[i].Site = siteOf(i)
			changes = append(changes, charter.Change{Kind: charter.SetSite, Name: d.Servers[i].Name, Site: siteOf(i)})
		}
	})
	plain, _ := chartertest.New(firms, servers, 1, shards, underFifthRules)
	return founded, chartertest.Amended(plain, changes...)
}

func crowding(c *charter.Charter, ids ...charter.ID) int {
	var sites []string
	for _, id := range ids {
		sites = append(sites, c.Member(id).Site)
	}
	return charter.Crowding(sites...)
}

// expectSpread compares each home with the best of all trios.
func expectSpread(t *testing.T, c *charter.Charter) {
	t.Helper()
	areOfThreeFirms := func(a, b, x charter.ID) bool {
		return c.Member(a).Firm != c.Member(b).Firm && c.Member(a).Firm != c.Member(x).Firm && c.Member(b).Firm != c.Member(x).Firm
	}
	least, active := charter.Seats, c.Active()
	for i, a := range active {
		for j, b := range active[:i] {
			for _, x := range active[:j] {
				if least > 0 && areOfThreeFirms(a, b, x) {
					least = min(least, crowding(c, a, b, x))
				}
			}
		}
	}
	for s := range charter.Shard(c.Shards()) {
		if h := c.Home(s); !areOfThreeFirms(h[0], h[1], h[2]) || crowding(c, h[:]...) != least {
			t.Fatalf("version %d: shard %d is at %v, where %d pairs share a site, and %d need to", c.Version(), s, h, crowding(c, h[:]...), least)
		}
	}
}

func TestSitesKeepSeatsEvenAndPeersFew(t *testing.T) {
	for name, siteOf := range map[string]func(int) string{
		"each firm's first ten in one": func(i int) string { return fmt.Sprint(i / 80) },
		"in turn":                      func(i int) string { return fmt.Sprint(i / 8 % 4) },
		"in turn, from the firm's own": func(i int) string { return fmt.Sprint((i/8 + i%8) % 4) },
		"two firms to a site":          func(i int) string { return fmt.Sprint(i % 8 / 2) },
	} {
		founded, amended := sited(8, 240, 2000, siteOf)
		expectSpread(t, amended)
		seats, leads, peers, moved := make([]int, 240), make([]int, 240), map[[2]charter.ID]bool{}, 0
		for s := range charter.Shard(2000) {
			home, was := amended.Home(s), amended.At(0).Home(s)
			if !slices.Equal(founded.Candidates(s), amended.Candidates(s)) {
				t.Fatalf("%s: shard %d has other candidates if the sites come later", name, s)
			}
			leads[home[0]-1]++
			for i, id := range home {
				seats[id-1]++
				peers[[2]charter.ID{id, home[(i+1)%3]}], peers[[2]charter.ID{home[(i+1)%3], id}] = true, true
				if !slices.Contains(was[:], id) {
					moved++
				}
			}
			hasSpread := func(id charter.ID) bool { return crowding(amended, home[0], home[1], id) == 0 }
			if !slices.ContainsFunc(amended.Candidates(s)[charter.Seats:], hasSpread) {
				t.Fatalf("%s: shard %d has no stand-in in a third site", name, s)
			}
		}
		figures := fmt.Sprintf("%s: %d to %d seats, %d to %d leads, %.1f peers, %d seats moved",
			name, slices.Min(seats), slices.Max(seats), slices.Min(leads), slices.Max(leads), float64(len(peers))/240, moved)
		if t.Log(figures); slices.Max(seats) > 28 || slices.Max(leads) > 12 || len(peers) > 12*240 {
			t.Error("that is too uneven, or too many peers")
		}
	}
}

func TestHomesAreInAsManySitesAsCanBe(t *testing.T) {
	for n := range 150 {
		firms, sites := 4+n%3, 1+n%5
		lot := uint32(n)
		siteOf := map[int]string{}
		for i := range 20 {
			lot = lot*1664525 + 1013904223
			siteOf[i] = fmt.Sprint(lot >> 16 % uint32(sites))
		}
		_, c := sited(firms, firms+1+n%7, 24, func(i int) string { return siteOf[i] })
		expectSpread(t, c)
		added := chartertest.AddServer("new", "f2")
		added.Site = siteOf[19]
		rotated := chartertest.RotateKey(c, "s3")
		for _, ch := range []charter.Change{added, {Kind: charter.DrainServer, Name: "s1"}, rotated, {Kind: charter.SetSite, Name: "s2"}} {
			c = chartertest.Amended(c, ch)
			expectSpread(t, c)
		}
		again, err := charter.Parse(c.File())
		if err != nil || again.Hash() != c.Hash() || again.Named("s3").Site != siteOf[2] || again.Named("new").Site != siteOf[19] {
			t.Fatalf("the file has lost a site: %v", err)
		}
	}
}

func TestSitesAreSignedAndChecked(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 4, chartertest.InSites(4))
	d := c.Draft()
	d.Councillors[0].Site = "elsewhere"
	if _, err := d.Charter(); err == nil {
		t.Error("a site was changed under the signatures")
	}
	move := func(name, site string) *charter.Amendment {
		return &charter.Amendment{Number: 1, Changes: []charter.Change{{Kind: charter.SetSite, Name: name, Site: site}}}
	}
	if c.HashOf(move("s1", "a")) == c.HashOf(move("s1", "b")) {
		t.Error("an amendment's hash leaves out the site")
	}
	old, _ := chartertest.New(4, 4, 1, 4)
	drain := &charter.Amendment{Number: 1, Changes: []charter.Change{{Kind: charter.DrainServer, Name: "s1", Site: "a"}}}
	for _, bad := range []struct {
		c    *charter.Charter
		a    *charter.Amendment
		want string
	}{{c, move("c1", "a"), "client"}, {c, move("s1", "A b"), "cannot name"}, {c, move("s1", "site1"), "already"}, {c, move("s9", "a"), "not an active"},
		{c, drain, "does not take"}, {old, move("s1", "a"), "version 5"}} {
		if _, err := bad.c.Preview(bad.a); err == nil || !strings.Contains(err.Error(), bad.want) {
			t.Errorf("%+v: got %v, want %q", bad.a.Changes, err, bad.want)
		}
	}
}

func TestWhatTheLossOfASiteStops(t *testing.T) {
	for sites, want := range map[int]charter.SiteLoss{
		4: {Servers: 6, Councillors: 2},
		3: {Servers: 8, Councillors: 3, ShardsStopped: 48, StopsCouncil: true},
		1: {Servers: 24, Councillors: 8, ShardsStopped: 48, ShardsLost: 48, StopsCouncil: true, StopsWrites: true, StopsReads: true},
	} {
		c, _ := chartertest.New(8, 24, 1, 48, chartertest.InSites(sites))
		c.LossOf("site2") // which must leave the charter as it is
		if want.Site = "site1"; c.LossOf("site1") != want {
			t.Errorf("with %d sites: got %+v, want %+v", sites, c.LossOf("site1"), want)
		}
	}
}
