package session_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
)

// A gateway sends writes on to another only once its client knows that.
func TestABusyClientSoonKnowsThatItHasLostTheCouncillors(t *testing.T) {
	knownbug.Open(t, "slow-to-let-go-without-councillors", "it knows only after")
	w := newWorld(t, 1)
	var err error
	w.s, err = session.New(session.Config{Host: w, Checker: w.checker, Key: chartertest.Key("c1"), Watch: true})
	w.must(err)
	w.wait(w.start(put("k", "v")), nil)
	w.isTimeless = true
	for _, id := range w.union.Charter().Councillors() {
		w.silent[id] = true
	}
	began := w.now
	for w.s.Isolation() != session.WithoutTime {
		if w.now-began > timeout {
			t.Fatal("it never knows")
		}
		w.start(get("k"))
		w.run(50 * time.Millisecond)
	}
	if took := w.now - began; took > time.Second {
		t.Error("it knows only after", took)
	}
}
