package charter_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/wire"
)

// union returns a charter whose firms have the given numbers of servers.
func union(sizes []int, shards, scatter int) *charter.Charter {
	var firms []string
	for f, size := range sizes {
		firms = append(firms, slices.Repeat([]string{fmt.Sprint("f", f+1)}, size)...)
	}
	c, _ := chartertest.New(len(sizes), len(firms), 0, shards, func(d *draft) {
		d.Scatter = scatter
		for i := range d.Servers {
			d.Servers[i].Firm = firms[i]
		}
	})
	return c
}

// loads has an element for each server.
type loads struct {
	seats, leads, peers, outside []int
	heir                         []int // the most leaderships that fall to one peer
}

func spread(list []int) int { return slices.Max(list) - slices.Min(list) }

func shardsByServer(c *charter.Charter) map[charter.ID][]charter.Shard {
	held := map[charter.ID][]charter.Shard{}
	for s := range charter.Shard(c.Shards()) {
		for _, id := range c.Home(s) {
			held[id] = append(held[id], s)
		}
	}
	return held
}

func measure(c *charter.Charter) (l loads) {
	held := shardsByServer(c)
	for _, id := range c.Servers() {
		leads, heir := 0, 0
		peers, outside, heirs := map[charter.ID]bool{id: true}, map[charter.ID]bool{}, map[charter.ID]int{}
		for _, s := range held[id] {
			seats := c.Home(s)
			peers[seats[0]], peers[seats[1]], peers[seats[2]] = true, true, true
			for _, witness := range c.Candidates(s)[charter.Seats:] {
				outside[witness] = true
			}
			if seats[0] == id {
				leads++
				heirs[seats[1]]++
				heir = max(heir, heirs[seats[1]])
			}
		}
		l.seats, l.leads, l.heir = append(l.seats, len(held[id])), append(l.leads, leads), append(l.heir, heir)
		l.peers, l.outside = append(l.peers, len(peers)-1), append(l.outside, len(outside))
	}
	return l
}

func TestAnyFoundingPlacesShardsWell(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOfN(rapid.IntRange(1, 20), 4, 10).Draw(t, "sizes")
		wellPlaced(t, union(sizes, rapid.IntRange(1, 100).Draw(t, "shards"), rapid.IntRange(0, 200).Draw(t, "scatter")))
	})
}

func TestEqualFirmsAreLoadedEvenly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := slices.Repeat([]int{rapid.IntRange(1, 12).Draw(t, "size")}, rapid.IntRange(4, 9).Draw(t, "firms"))
		scatter := rapid.OneOf(rapid.Just(0), rapid.IntRange(1, 110)).Draw(t, "scatter")
		l := measure(union(sizes, rapid.IntRange(1, 1500).Draw(t, "shards"), scatter))
		if spread(l.seats) > 1 || spread(l.leads) > 1 {
			t.Fatalf("seats %v, leaderships %v", l.seats, l.leads)
		}
		// At best a quarter of a server's leaderships fall to each of four peers.
		if slices.Max(l.heir) > slices.Max(l.leads)/3+2 {
			t.Fatalf("of leaderships %v, one peer inherits %v", l.leads, l.heir)
		}
		if scatter == 0 && (slices.Max(l.peers) > 4 || slices.Max(l.outside) > 2*len(sizes)) {
			t.Fatalf("peers %v, successors %v", l.peers, l.outside)
		}
	})
}

// A server may hold two seats more than another only if it can give none of them
// to that one, whose firm is in all of those shards already.
func TestUnequalFirmsAreLoadedAsEvenlyAsTheyCanBe(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOfN(rapid.IntRange(1, 20), 4, 9).Draw(t, "sizes")
		c := union(sizes, rapid.IntRange(1, 600).Draw(t, "shards"), rapid.IntRange(0, 20).Draw(t, "scatter"))
		held := shardsByServer(c)
		for _, busy := range c.Servers() {
			for _, idle := range c.Servers() {
				if len(held[busy]) < len(held[idle])+2 {
					continue
				}
				for _, s := range held[busy] {
					seats := c.Home(s)
					if !slices.ContainsFunc(seats[:], func(id charter.ID) bool { return id != busy && c.Member(id).Firm == c.Member(idle).Firm }) {
						t.Fatalf("server %d could give shard %d to %d: seats %v", busy, s, idle, measure(c).seats)
					}
				}
			}
		}
		if l := measure(c); spread(l.leads) > 1 {
			t.Fatalf("leaderships %v", l.leads)
		}
	})
}

// Seating the least loaded servers shard by shard gave one of these two seats.
func TestSmallFirmIsNotLeftUntilTooLate(t *testing.T) {
	if l := measure(union([]int{20, 2, 5, 5}, 6, 0)); slices.Max(l.seats) > 1 {
		t.Errorf("seats %v", l.seats)
	}
}

// The charter fixes epoch 0, so every build must place shards alike. With -v this
// prints the table in journal/placement.md.
func TestPlacementIsPinned(t *testing.T) {
	equal := func(size int) []int { return slices.Repeat([]int{size}, 8) }
	var all []byte
	for _, test := range []struct {
		sizes           []int
		shards, scatter int
	}{
		{equal(1), 64, 4}, {equal(30), 2000, 4}, {equal(30), 2000, 8}, {equal(30), 2000, 240},
		{equal(125), 10000, 4}, {equal(125), 10000, 1000},
		{[]int{60, 50, 40, 30, 25, 20, 10, 5}, 2000, 4}, {[]int{200, 20, 10, 10}, 2000, 4},
	} {
		c := union(test.sizes, test.shards, test.scatter)
		for s := range charter.Shard(c.Shards()) {
			seats := c.Home(s)
			for _, id := range append(seats[:], c.Candidates(s)[charter.Seats:]...) {
				all = wire.AppendUint(all, id)
			}
		}
		l := measure(c)
		span := func(list []int) string { return fmt.Sprint(slices.Min(list), "-", slices.Max(list)) }
		t.Log(test, "seats", span(l.seats), "leads", span(l.leads), "heir", span(l.heir), "peers", span(l.peers), "outside", span(l.outside))
	}
	if got := wire.Sum(all).Short(); got != "a47d6c4b75265292" {
		t.Errorf("placement changed: %s", got)
	}
}

func TestKeysDoNotMoveShards(t *testing.T) {
	wide := func(d *draft) { d.Scatter = 12 }
	a, _ := chartertest.New(5, 20, 0, 100, wide)
	b, _ := chartertest.New(5, 20, 3, 100, wide, func(d *draft) {
		d.Name, d.Servers[0].Name, d.Servers[0].Key = "x", "x", chartertest.Key("x").Public().String()
	})
	for s := range charter.Shard(100) {
		if !slices.Equal(a.Candidates(s), b.Candidates(s)) {
			t.Fatalf("shard %d moved", s)
		}
	}
}

func BenchmarkParse(b *testing.B) {
	file := signed(b, chartertest.Draft(8, 1000, 8, 10000)).Encode()
	for b.Loop() {
		if _, err := charter.Parse(file); err != nil {
			b.Fatal(err)
		}
	}
}
