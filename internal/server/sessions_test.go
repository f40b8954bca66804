package server

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
)

// startClientAt starts a run of the client, which reads the time from a variable.
func startClientAt(u *union, seed uint64, clock *time.Time) {
	var err error
	u.session, err = session.New(session.Config{
		Checker: u.checkers[u.client], Key: u.keys[u.client], Host: u.host(u.client, seed), Logger: slog.New(slog.DiscardHandler), Clock: func() time.Time { return *clock },
	})
	u.must(err)
}

// runWeekly runs the client once a week, for one write each time.
func runWeekly(u *union, clock *time.Time) {
	for week := range uint64(10) {
		*clock = clock.AddDate(0, 0, 7)
		startClientAt(u, 100+week, clock)
		u.put("weekly", "v")
	}
}

// A closed session may cost a write an unknown outcome, but a healthy shard must then take the client's writes again.
func TestBugEverySecondWriteFailsAfterASessionIsClosed(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(u *union, clock *time.Time){
		"a gateway outlives ten other runs under its key": func(u *union, clock *time.Time) {
			startClientAt(u, 99, clock)
			u.put("first", "v")
			gateway := u.session
			runWeekly(u, clock)
			u.session = gateway
		},
		"a gateway starts before its clock is set": func(u *union, clock *time.Time) {
			runWeekly(u, clock)
			startClientAt(u, 99, new(time.Unix(60, 0)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			prepare(u, new(time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)))
			const writes, tolerated = 400, 1
			var failed int
			var last error
			for i := range writes {
				if _, err := u.try(session.Op{Kind: replica.Put, Key: fmt.Append(nil, "trade ", i), Value: []byte("v")}); err != nil {
					failed, last = failed+1, err
				}
			}
			if failed > tolerated {
				t.Fatalf("%d of %d writes to a healthy shard fail, the last with: %v", failed, writes, last)
			}
		})
	}
}

// A machine's snapshot brings back a client that numbers its next writes as it did before. The same seed and clock do that here.
func TestAWriteIsNotGivenTheResultOfAnotherWithItsNumber(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	clock := new(time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC))
	startClientAt(u, 99, clock)
	u.put("before", "v")
	startClientAt(u, 99, clock)
	if _, err := u.try(session.Op{Kind: replica.Put, Key: []byte(theKey), Value: []byte(newer)}); err == nil {
		u.expectValue(newer)
	}
	u.put(theKey, "newest")
	u.expectValue("newest")
}

func TestNineWritersWithOneKeyAreAllAnswered(t *testing.T) {
	knownbug.Open(t, "H283", "has closed this client's session")
	t.Parallel()
	u, clock := newUnion(t, longRetention), new(time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC))
	var writers []*session.Session
	for i := range uint64(9) {
		*clock = clock.Add(time.Hour)
		startClientAt(u, 100+i, clock)
		u.put("first", "v")
		writers = append(writers, u.session)
	}
	for _, u.session = range writers {
		u.put("second", "v")
	}
}
