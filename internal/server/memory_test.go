package server

import (
	"log/slog"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
)

func TestDefaultCachesLeaveRoomForTheSeats(t *testing.T) {
	for _, seats := range []int{0, fewSeats, 576, 1500, 10_000} {
		lowest := LeastMemoryMiB(minCacheMiB, seats)
		for limit := lowest - 100; limit < 8*lowest; limit++ {
			if fits := LeastMemoryMiB(DefaultCacheMiB(limit, seats), seats) <= limit; fits != (limit >= lowest) {
				t.Fatalf("%d seats fit in %d MiB: %t, and the lowest limit is %d", seats, limit, fits, lowest)
			}
		}
	}
}

// The server has 60 seats, and a waiver gives it 20 more.
func TestServerWarnsOnceItsSeatsOutgrowItsLimitOnMemory(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds, noMoves, func(d *charter.Draft) { d.Shards = 80 })
	var log strings.Builder
	n, self := u.node(0), u.seats[0]
	n.MemoryBytes, n.CacheBytes, n.Logger = 384<<20, minCacheMiB<<20, slog.New(slog.NewTextHandler(&log, nil))
	warnings := func() int { n.checkMemory(); return strings.Count(log.String(), "--memory-mib") }
	if warnings() != 0 {
		t.Fatal(log.String())
	}
	var changes []charter.Change
	for shard := range charter.Shard(u.charter.Shards()) {
		if _, holds := u.charter.SeatOf(shard, self); !holds {
			changes = append(changes, u.charter.Waiver(shard, u.charter.Refilled(u.charter.Seats(shard), 2, []charter.ID{self})))
		}
	}
	u.amend(changes...)
	u.await(patience, "it warns", func() bool { return strings.Contains(log.String(), "seats=80 memory-mib=384 needed=386") })
	if warnings() != 1 {
		t.Errorf("it repeats itself:\n%s", &log)
	}
}

func TestSeatThatHasMovedCountsAgainstNoStart(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	moved := chartertest.Moved(c, 0, 0, 4)
	if home, away := SeatsDealt(moved, c.Seats(0)[0]), SeatsDealt(moved, moved.Seats(0)[0]); home != 1 || away != 0 {
		t.Errorf("the leaver is dealt %d seats, and its successor %d", home, away)
	}
}
