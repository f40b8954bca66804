package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
)

// Every retry is answered by a signed refusal, which its client must then have compared.
func TestShardThatIsDownIsNotSwampedWithRetries(t *testing.T) {
	t.Parallel()
	const calls = 1000
	u := newUnion(t, longRetention)
	sent, done, cut := 0, 0, true
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if requests, ok := f.(*frame.Requests); ok {
			sent += len(requests.Calls)
		}
		return cut && from != u.client && to != u.client
	}
	u.run(3 * time.Second)
	for range calls {
		u.session.Start(session.Op{Kind: replica.Get, Key: []byte(theKey)}, promised, func(_ *session.Result, err error) { u.must(err); done++ })
	}
	u.run(5 * time.Second)
	sent = 0
	if u.run(5 * time.Second); sent > calls/5 {
		t.Fatalf("%d calls were sent %d times in five seconds", calls, sent)
	}
	cut = false
	u.await(5*time.Second, "every call is answered", func() bool { return done == calls })
}
