package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
)

// The server's TestHoldersGiveWayToTheSuccessorThatAWaiverHasMissed takes these steps.
func TestWaiverIsNamedForASuccessorThatTheCharterShowsToBeMissed(t *testing.T) {
	founding, _ := chartertest.New(4, 4, 1, 1)
	seats, successor := founding.Seats(0), founding.Outside(0)[0]
	moved, err := founding.Moved(chartertest.Move(founding, 0, 1, successor))
	if err != nil {
		t.Fatal(err)
	}
	missed, timely := chartertest.Amended(moved, founding.Waiver(0, seats)), chartertest.Amended(moved, moved.Waiver(0, seats))
	name := func(id charter.ID) string { return founding.Member(id).Name }
	replacesLeaver := fmt.Sprintf("waive-grant 0 --accept-possible-loss --seats=%s,%s,%s", name(seats[0]), name(successor), name(seats[2]))
	for about, each := range map[string]struct {
		charter   *charter.Charter
		kept      []charter.Shard
		missed    int
		amendment string
	}{
		"it has a copy":              {missed, []charter.Shard{0}, 1, replacesLeaver},
		"it shows none":              {missed, nil, 1, ""},
		"the waiver has missed none": {chartertest.Amended(founding, founding.Waiver(0, seats)), []charter.Shard{0}, 0, ""},
		"the waiver has left it out": {timely, []charter.Shard{0}, 1, replacesLeaver},
	} {
		servers := []client.ServerStatus{{ID: successor, Reachable: true, Kept: each.kept}}
		for _, id := range seats {
			servers = append(servers, client.ServerStatus{ID: id, Reachable: true, Arbiters: []client.Wait{{For: successor, Lost: true}}})
		}
		ailing, _ := diagnose(each.charter, servers)
		if got := waiverForMissedMove(each.charter, servers); got != each.amendment || ailing[Missed] != each.missed {
			t.Errorf("%s: the shards are %v, and the amendment is %q", about, ailing, got)
		}
	}
}

// The rogue stayed in the missed move, and its fork is proven. The leaver is honest, and would not get a seat again for grace.
func TestWaiverForAMissedMoveReplacesAnExposedHolder(t *testing.T) {
	founding, _ := chartertest.New(4, 4, 1, 1)
	seats, successor := founding.Seats(0), founding.Outside(0)[0]
	moved, err := founding.Moved(chartertest.Move(founding, 0, 2, successor))
	if err != nil {
		t.Fatal(err)
	}
	stopped := []client.Wait{{For: successor, Lost: true}}
	got := waiverForMissedMove(chartertest.Amended(moved, founding.Waiver(0, seats)), []client.ServerStatus{
		{ID: seats[0], Reachable: true, State: "exposed"},
		{ID: seats[1], Reachable: true, Arbiters: stopped},
		{ID: seats[2], Reachable: true, Arbiters: stopped},
		{ID: successor, Reachable: true, Kept: []charter.Shard{0}},
	})
	if strings.Contains(got, founding.Member(seats[0]).Name) {
		t.Fatalf("the waiver keeps the exposed holder: %s", got)
	}
	if seats[0] = successor; got != waiverThatSeats(founding, []charter.Shard{0}, seats) {
		t.Errorf("the amendment is %q", got)
	}
}

// A waiver has left out s1. The charter takes no second one that seats two servers of a firm, or keeps an evicted one.
func TestWaiverForTheLastCopyCanBeSignedAndSeatsIt(t *testing.T) {
	founding, _ := chartertest.New(6, 6, 1, 1)
	keeper := founding.Named("s1")
	founding = chartertest.Amended(founding, chartertest.AddServer("sibling", founding.FirmName(keeper.Firm)))
	for about, each := range map[string]struct {
		holders, stopped, evicted string
		named                     bool
	}{
		"its firm has a seat":                       {"sibling s2 s3", "sibling s2 s3", "", true},
		"its firm's holder has not stopped":         {"sibling s2 s3", "s2 s3", "", true},
		"its firm's holder and one more have":       {"sibling s2 s3", "sibling s2", "", true},
		"its firm has a seat, beside one evicted":   {"sibling s2 s3", "sibling s2", "s3", true},
		"one holder is evicted":                     {"s4 s2 s3", "s4 s2", "s3", true},
		"two holders are evicted":                   {"s4 s2 s3", "s4", "s2 s3", true},
		"only its own firm says so":                 {"sibling s2 s3", "sibling", "", false},
		"one firm would unseat its firm's own copy": {"sibling s2 s3", "s2", "", false},
	} {
		t.Run(about, func(t *testing.T) {
			c := chartertest.Amended(founding, charter.Change{Kind: charter.WaiveGrant, Seats: strings.Fields(each.holders)})
			for _, name := range strings.Fields(each.evicted) {
				c = chartertest.Amended(c, charter.Change{Kind: charter.EvictServer, Name: name})
			}
			servers := []client.ServerStatus{{ID: keeper.ID, Reachable: true, Kept: []charter.Shard{0}}}
			for _, name := range strings.Fields(each.holders) {
				holder := client.ServerStatus{ID: c.Named(name).ID, Reachable: true}
				if slices.Contains(strings.Fields(each.stopped), name) {
					holder.Arbiters = []client.Wait{{For: keeper.ID, Lost: true}}
				}
				servers = append(servers, holder)
			}
			_, seats, named := strings.Cut(waiverForMissedMove(c, servers), "--seats=")
			if named != each.named {
				t.Fatalf("the waiver's seats are %q", seats)
			} else if !named {
				return
			}
			next, err := c.Amend(chartertest.Amend(c, charter.Change{Kind: charter.WaiveGrant, Seats: strings.Split(seats, ",")}))
			if err != nil {
				t.Fatalf("the waiver for %s cannot be signed: %v", seats, err)
			}
			if _, seated := next.SeatOf(0, keeper.ID); !seated {
				t.Errorf("the waiver for %s leaves out the copy", seats)
			}
		})
	}
}

// The third took the others' word before they lost their disks. It would win the election, and not give way.
func TestWaiverForTheLastCopyReplacesTheHolderThatHasNotStopped(t *testing.T) {
	founding, _ := chartertest.New(5, 5, 1, 1)
	seats := founding.Seats(0)
	keeper, stopped := seats[0], []client.Wait{{For: seats[0], Lost: true}}
	seats[0] = founding.Outside(0)[0]
	c := chartertest.Amended(founding, founding.Waiver(0, seats))
	for third := range seats {
		servers := []client.ServerStatus{{ID: keeper, Reachable: true, Kept: []charter.Shard{0}}}
		for _, id := range seats {
			servers = append(servers, client.ServerStatus{ID: id, Reachable: true, Arbiters: stopped})
		}
		servers[1+third].Arbiters = nil
		want := seats
		want[third] = keeper
		if got, _ := SeatsForMissedMove(c, 0, servers); got != want {
			t.Errorf("the waiver seats %v, and not %v", got, want)
		}
	}
}
