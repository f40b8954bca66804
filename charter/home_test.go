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

// wellPlaced checks what must hold of every shard of every charter.
func wellPlaced(t interface{ Fatalf(string, ...any) }, c *charter.Charter) {
	firmsOf := func(ids ...charter.ID) map[charter.Firm]bool {
		firms := map[charter.Firm]bool{}
		for _, id := range ids {
			firms[c.Member(id).Firm] = true
		}
		return firms
	}
	live := c.Active()
	for s := range charter.Shard(c.Shards()) {
		home, candidates := c.Home(s), c.Candidates(s)
		want := min(len(firmsOf(live...)), charter.MaxCandidates)
		if len(candidates) != want || len(firmsOf(candidates...)) != want || [charter.Seats]charter.ID(candidates) != home {
			t.Fatalf("shard %d has home %v and candidates %v", s, home, candidates)
		}
		for _, id := range candidates {
			if !slices.Contains(live, id) {
				t.Fatalf("shard %d: %d is not active", s, id)
			}
		}
	}
}

// homes returns each active server's seats, leads and peers at home, and the
// hash of all homes.
func homes(c *charter.Charter) (l loads, hash wire.Hash) {
	seats, leads, peers := map[charter.ID]int{}, map[charter.ID]int{}, map[charter.ID]map[charter.ID]bool{}
	var all []byte
	for s := range charter.Shard(c.Shards()) {
		home := c.Home(s)
		all = append(all, 0)
		for _, id := range home {
			all = wire.AppendUint(all, id)
		}
		leads[home[0]]++
		for _, id := range home {
			if seats[id]++; peers[id] == nil {
				peers[id] = map[charter.ID]bool{}
			}
			peers[id][home[0]], peers[id][home[1]], peers[id][home[2]] = true, true, true
		}
		for _, id := range c.Candidates(s)[charter.Seats:] {
			all = wire.AppendUint(all, id)
		}
	}
	for _, id := range c.Active() {
		l.seats, l.leads, l.peers = append(l.seats, seats[id]), append(l.leads, leads[id]), append(l.peers, max(0, len(peers[id])-1))
	}
	return l, wire.Sum(all)
}

// onlyWhatMust checks that each seat that an amendment moves is taken from a
// server that leaves or given to one that joins, and returns their number.
func onlyWhatMust(t interface{ Fatalf(string, ...any) }, before, after *charter.Charter) (moved int) {
	for s := range charter.Shard(after.Shards()) {
		for seat, is := range after.Home(s) {
			if was := before.Home(s)[seat]; was != is {
				if moved++; after.Member(was).Standing == charter.Active && before.Member(is) != nil {
					t.Fatalf("shard %d went from %v to %v", s, before.Home(s), after.Home(s))
				}
			}
		}
	}
	return moved
}

func TestAnyHistoryKeepsShardsWellPlaced(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOfN(rapid.IntRange(1, 4), 4, 6).Draw(t, "sizes")
		c := union(sizes, rapid.IntRange(1, 30).Draw(t, "shards"), 0)
		for step := range rapid.IntRange(1, 8).Draw(t, "steps") {
			before := c
			var changes []change
			for i := range rapid.IntRange(1, 3).Draw(t, "changes") {
				name := c.Member(rapid.SampledFrom(c.Active()).Draw(t, "server")).Name
				added := chartertest.AddServer(fmt.Sprint("n", step, "-", i), fmt.Sprint("f", rapid.IntRange(1, len(sizes)).Draw(t, "firm")))
				changes = append(changes, rapid.SampledFrom([]change{added, drain(name), evict(name), chartertest.RotateKey(c, name)}).Draw(t, "change"))
			}
			next, err := c.Amend(chartertest.Amend(c, changes...))
			if err != nil {
				continue // too few firms are left, or a server is named twice
			}
			c = next
			wellPlaced(t, c)
			onlyWhatMust(t, before, c)
		}
		again, err := charter.Parse(c.File())
		if err != nil {
			t.Fatal(err)
		}
		_, want := homes(c)
		if _, got := homes(again); got != want || again.Hash() != c.Hash() {
			t.Fatal("the file gives another charter")
		}
	})
}

func TestHomesStayBalancedAndArePinned(t *testing.T) {
	for _, test := range []struct {
		servers, shards int
		pin             string
	}{{8, 64, "089728dc3b284e10"}, {8, 2000, "e2f5be6b00f42618"}, {240, 2000, "abf0f2834037ece1"}, {1000, 10000, "0f5440d2e30d6e94"}} {
		c, _ := chartertest.New(8, test.servers, 0, test.shards)
		step := func(what string, most int, changes ...change) {
			next := chartertest.Amended(c, changes...)
			moved := onlyWhatMust(t, c, next)
			c = next
			l, _ := homes(c)
			span := func(list []int) string { return fmt.Sprint(slices.Min(list), "-", slices.Max(list)) }
			t.Logf("%d servers, %d shards, %s: moved %d, seats %s, leads %s, peers %s", test.servers, test.shards, what, moved, span(l.seats), span(l.leads), span(l.peers))
			if fair := 3 * test.shards / len(l.seats); moved > most || spread(l.seats) > 2+fair/4 {
				t.Errorf("%d servers, %s: moved %d, seats %s", test.servers, what, moved, span(l.seats))
			}
		}
		fair := 3 * test.shards / test.servers
		step("rotate one", fair, chartertest.RotateKey(c, "s1"))
		step("replace one", fair, drain("s2"), chartertest.AddServer("r", "f2"))
		step("add one", fair, chartertest.AddServer("a", "f3"))
		step("drain one", fair, drain("s4"))
		var added []change
		for i := range test.servers / 8 {
			added = append(added, chartertest.AddServer(fmt.Sprint("b", i), fmt.Sprint("f", 1+(i+3)%8)))
		}
		step("add an eighth", len(added)*fair, added...)
		var firm []change
		for _, id := range c.Active() {
			if m := c.Member(id); m.Firm == 7 {
				firm = append(firm, evict(m.Name))
			}
		}
		step("evict a firm", len(firm)*fair*9/8, firm...)
		// Members that place differently disagree on who closes epoch 0.
		if _, hash := homes(c); hash.Short() != test.pin {
			t.Errorf("%d servers, %d shards: homes changed: %s", test.servers, test.shards, hash.Short())
		}
	}
}

func BenchmarkAmend(b *testing.B) {
	for _, size := range [][2]int{{240, 2000}, {1000, 10000}, {8, charter.MaxShards}} {
		c, _ := chartertest.New(8, size[0], 0, size[1])
		signed := chartertest.Amend(c, drain("s1"), chartertest.AddServer("a", "f2"), chartertest.AddServer("b", "f3"))
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				c.Amend(signed)
			}
		})
	}
}
