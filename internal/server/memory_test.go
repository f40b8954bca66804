package server

import (
	"log/slog"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/knownbug"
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

// unionOfManyShards gives seat 0's server 60 seats of 80 shards, and the lowest limit on memory.
func unionOfManyShards(t *testing.T) *union {
	u := bootUnion(t, longRetention, firstSeeds, noMoves, func(d *charter.Draft) { d.Shards = 80 })
	u.node(0).MemoryBytes, u.node(0).CacheBytes = 384<<20, minCacheMiB<<20
	return u
}

// seatEverywhere signs a waiver that gives a server a seat in every shard.
func (u *union) seatEverywhere(self charter.ID) {
	var changes []charter.Change
	for shard := range charter.Shard(u.charter.Shards()) {
		if _, holds := u.charter.SeatOf(shard, self); !holds {
			changes = append(changes, u.charter.Waiver(shard, u.charter.Refilled(u.charter.Seats(shard), 2, []charter.ID{self})))
		}
	}
	u.amend(changes...)
}

// The server has 60 seats, and a waiver gives it 20 more.
func TestServerWarnsOnceItsSeatsOutgrowItsLimitOnMemory(t *testing.T) {
	t.Parallel()
	u := unionOfManyShards(t)
	var log strings.Builder
	n := u.node(0)
	n.Logger = slog.New(slog.NewTextHandler(&log, nil))
	warnings := func() int { n.checkMemory(); return strings.Count(log.String(), "--memory-mib") }
	if warnings() != 0 {
		t.Fatal(log.String())
	}
	u.seatEverywhere(u.seats[0])
	u.await(patience, "it warns", func() bool { return strings.Contains(log.String(), "seats=80 memory-mib=384 needed=386") })
	if warnings() != 1 {
		t.Errorf("it repeats itself:\n%s", &log)
	}
}

// This goes by the server's own estimate, by which it would refuse to start. It measures no memory.
func TestRunningServerHoldsNoMoreSeatsThanFitItsMemory(t *testing.T) {
	knownbug.Open(t, "C44", "and its limit is")
	t.Parallel()
	u := unionOfManyShards(t)
	u.seatEverywhere(u.seats[0])
	u.run(patience)
	n, seats := u.node(0), 0
	for _, s := range n.shards {
		if s.seated {
			seats++
		}
	}
	if least, limit := LeastMemoryMiB(n.CacheBytes>>20, seats), n.MemoryBytes>>20; least > limit {
		t.Fatalf("its %d seats need %d MiB, and its limit is %d", seats, least, limit)
	}
}

func TestSeatThatHasMovedCountsAgainstNoStart(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	moved := chartertest.Moved(c, 0, 0, 4)
	if home, away := SeatsDealt(moved, c.Seats(0)[0]), SeatsDealt(moved, moved.Seats(0)[0]); home != 1 || away != 0 {
		t.Errorf("the leaver is dealt %d seats, and its successor %d", home, away)
	}
}
