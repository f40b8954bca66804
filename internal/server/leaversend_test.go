package server

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// leaveUnreplayed has the leader answer a request for a history that seat 2 misses. No lookup can confirm that, and it gets
// no sequel, as the key changes. The leader is then cut off until its seat has moved, and for a second move so is seat 2.
// Both are back after a further time.
func leaveUnreplayed(t *testing.T, moves uint64, further time.Duration) (*union, *session.Result) {
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	u.put(theKey, truth)
	u.confirm()
	away := map[charter.ID]bool{u.seats[2]: true}
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return away[from] || away[to] })
	heads := u.do(session.Op{Kind: replica.Get, Key: []byte(theKey), Heads: true})
	away = map[charter.ID]bool{u.seats[0]: true}
	u.put(theKey, newer)
	for moved := range moves {
		away[u.seats[2]] = moved > 0
		u.await(promised, "a seat has moved", func() bool { return u.shard(1).roster.Number > moved })
		u.run(patience / 2)
	}
	u.run(further)
	clear(away)
	return u, heads
}

func TestLastResultsOfALeaverAreReplayedWhenItReturns(t *testing.T) {
	t.Parallel()
	for _, moves := range []uint64{1, 2} {
		t.Run(fmt.Sprint(moves, " moves"), func(t *testing.T) {
			u, heads := leaveUnreplayed(t, moves, patience/2)
			u.expectConfirmed(true, heads)
		})
	}
}

func TestLastResultsOfALeaverAreConfirmedThoughItReturnsLate(t *testing.T) {
	knownbug.Open(t, "H227", "is confirmed: false")
	u, heads := leaveUnreplayed(t, 1, promised)
	u.expectConfirmed(true, heads)
}
