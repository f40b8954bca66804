package charter_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
)

// Members that know more or fewer amendments must agree on who has been a roster's arbiter, however firms
// and servers come and go. And each arbiter must be of a fourth firm.
func TestArbitersOnlyEverGainASuccessor(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		c, _ := chartertest.New(4+r.IntN(2), 8, 1, 4)
		type roster struct {
			shard charter.Shard
			charter.Roster
		}
		known := map[roster][]charter.ID{}
		for i := range 30 {
			server := c.Member(c.Servers()[r.IntN(len(c.Servers()))])
			changes := []charter.Change{
				chartertest.AddFirm(fmt.Sprint("new-firm-", i)),
				chartertest.AddServer(fmt.Sprint("new-server-", i), c.FirmName(charter.Firm(r.IntN(c.Firms())))),
				chartertest.AddServer(fmt.Sprint("new-server-", i), c.FirmName(charter.Firm(c.Firms()-1))),
				{Kind: charter.RemoveFirm, Name: c.FirmName(server.Firm)},
				{Kind: charter.DrainServer, Name: server.Name},
				{Kind: charter.EvictServer, Name: server.Name},
				{Kind: charter.Restore, Term: "2001-01-01T00:00:00Z"},
				chartertest.RotateKey(c, server.Name),
			}
			if next := amendedIfValid(c, changes[r.IntN(len(changes))]); next != nil {
				c = next
			}
			shard, seat := charter.Shard(r.IntN(c.Shards())), r.IntN(charter.Seats)
			if successors := c.Successors(shard, seat); len(successors) > 0 {
				c = chartertest.Moved(c, shard, seat, successors[0])
			}
			if at := (roster{shard, c.Roster(shard)}); known[at] == nil {
				known[at] = []charter.ID{}
			}
			for at, before := range known {
				now := c.Arbiters(at.shard, at.Roster)
				seated := func(id charter.ID) bool {
					return slices.ContainsFunc(at.Seats[:], func(holder charter.ID) bool { return c.Member(holder).Firm == c.Member(id).Firm })
				}
				if known[at] = now; len(now) < len(before) || !slices.Equal(now[:len(before)], before) || slices.ContainsFunc(now, seated) {
					t.Fatalf("seed %d: the arbiters of %v were %v, and are %v", seed, at.Seats, before, now)
				}
			}
		}
	}
}

func amendedIfValid(c *charter.Charter, change charter.Change) *charter.Charter {
	defer func() { _ = recover() }() // chartertest panics at a change that the charter refuses
	return chartertest.Amended(c, change)
}
