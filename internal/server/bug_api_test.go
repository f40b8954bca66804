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

// apiStartClient starts a run of the client, which reads the time from a variable.
func apiStartClient(u *union, seed uint64, clock *time.Time) {
	var err error
	u.session, err = session.New(session.Config{
		Checker: u.checkers[u.client], Key: u.keys[u.client], Host: u.host(u.client, seed), Logger: slog.New(slog.DiscardHandler), Clock: func() time.Time { return *clock },
	})
	u.must(err)
}

// apiRunWeekly runs the client once a week, for one write each time.
func apiRunWeekly(u *union, clock *time.Time) {
	for week := range uint64(10) {
		*clock = clock.AddDate(0, 0, 7)
		apiStartClient(u, 100+week, clock)
		u.put("weekly", "v")
	}
}

// A closed session may cost a few writes an unknown outcome, but a healthy shard must then take the client's writes again.
func TestBugEverySecondWriteFailsAfterASessionIsClosed(t *testing.T) {
	knownbug.Open(t, "H8", "writes to a healthy shard fail, the last with: outcome unknown: the wr")
	t.Parallel()
	for name, prepare := range map[string]func(u *union, clock *time.Time){
		"a gateway outlives ten other runs under its key": func(u *union, clock *time.Time) {
			apiStartClient(u, 99, clock)
			u.put("first", "v")
			gateway := u.session
			apiRunWeekly(u, clock)
			u.session = gateway
		},
		"a gateway starts before its clock is set": func(u *union, clock *time.Time) {
			apiRunWeekly(u, clock)
			apiStartClient(u, 99, new(time.Unix(60, 0)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnion(t, longRetention)
			prepare(u, new(time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)))
			const writes, tolerated = 400, 30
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
