package server

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// cutOffAfter has the leader answer a call that seat 2 misses, and the key changes. The leader is then cut off until
// its seat has moved, and for a second move so is seat 2. They stay so until they are taken out of away.
func cutOffAfter(t *testing.T, call session.Op, moves uint64) (u *union, result *session.Result, away map[charter.ID]bool) {
	t.Parallel()
	u = bootUnionOf(t, 5, longRetention, firstSeeds, movesSoon)
	u.start(u.charter.Outside(0)[1], storage.NewMemory(), firstBoot)
	u.put(theKey, truth)
	u.confirm()
	away = map[charter.ID]bool{u.seats[2]: true}
	u.lose(func(from, to charter.ID, _ frame.Frame) bool { return away[from] || away[to] })
	result = u.do(call)
	away = map[charter.ID]bool{u.seats[0]: true}
	u.put(theKey, newer)
	for moved := range moves {
		away[u.seats[2]] = moved > 0
		u.await(promised, "a seat has moved", func() bool { return u.shard(1).roster.Number > moved })
		u.run(patience / 2)
	}
	return u, result, away
}

// leaveUnreplayed is cutOffAfter for a request for a history. No lookup can confirm that, and it gets no sequel.
// Both servers are back after a further time.
func leaveUnreplayed(t *testing.T, moves uint64, further time.Duration) (*union, *session.Result) {
	u, heads, away := cutOffAfter(t, session.Op{Kind: replica.Get, Key: []byte(theKey), Heads: true}, moves)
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

var putTheKey = session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(truth)}

// A noise says where a leaver claims to be in its log, at some time.
type noise func(u *union) (chain.StreamID, uint64)

// inNoStream is a signature under the number 0, which no stream has.
func inNoStream(*union) (chain.StreamID, uint64) { return madeUp(0), 7 }

// makeNoise has the leaver keep sending seat 2's holder signatures, for a minute.
func (u *union) makeNoise(next noise) {
	for began := u.now; u.now-began < time.Minute; u.run(patience) {
		stream, position := next(u)
		u.deliver(u.seats[0], u.shard(1).roster.Seats[2], u.forge(0, stream, position, frame.Item{}))
	}
}

func (u *union) expectConfirmedAmidNoise(write *session.Result, next noise) {
	u.makeNoise(next)
	if _, confirmed := u.session.Confirmation(write); !confirmed {
		u.t.Fatalf("a write still waits for the leaver, which is %v", u.node(1).disputes.State(u.seats[0]))
	}
}

// The leaver answers every challenge, so nobody suspects it. But it shows the new witness no stream to follow.
func TestLeaverThatShowsANewWitnessNoStreamHoldsUpNoReceipt(t *testing.T) {
	u, write, away := cutOffAfter(t, putTheKey, 2)
	delete(away, u.seats[0])
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		return from == u.seats[0] && !is[*frame.Ping](f) && !is[*frame.Evidence](f) && !is[*frame.Summary](f) && !is[*frame.Want](f)
	})
	u.expectConfirmedAmidNoise(write, inNoStream)
}

func TestLeaverThatAnswersNoChallengeHoldsUpNoReceipt(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]noise{
		"no stream":      inNoStream,
		"its own stream": func(u *union) (chain.StreamID, uint64) { return u.stream(0), uint64(u.now) },
		"new streams":    func(u *union) (chain.StreamID, uint64) { return madeUp(uint64(u.now / time.Second)), 7 },
	} {
		for _, moves := range []uint64{1, 2} {
			t.Run(fmt.Sprint(name, " after ", moves, " moves"), func(t *testing.T) {
				u, write, _ := cutOffAfter(t, putTheKey, moves)
				u.expectConfirmedAmidNoise(write, next)
			})
		}
	}
}

// The end of the wait confirms nothing by itself. No third firm has checked the root that this result names.
func TestHistoryThatASuspectedLeaverHidesIsGivenUp(t *testing.T) {
	u, heads, _ := cutOffAfter(t, session.Op{Kind: replica.Get, Key: []byte(theKey), Heads: true}, 1)
	u.makeNoise(inNoStream)
	if waits, confirmed := u.session.Confirmation(heads); waits || confirmed {
		t.Fatalf("It waits: %t. It is confirmed: %t", waits, confirmed)
	}
}
