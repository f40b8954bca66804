package session_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/program"
	"quayside.example/ledgerwatch/internal/session"
)

// K9.
func TestAnOlderServerIsAskedAboutAResultOnlyOnceItHasUpgraded(t *testing.T) {
	w, protocol, asked := newWorld(t, 1), frame.ProtocolWithDoubts-1, 0
	var err error
	w.s, err = session.New(session.Config{Host: w, Checker: w.checker, Key: chartertest.Key("c1"), BuildOf: func(charter.ID) (program.Build, bool) {
		return program.Build{Protocol: protocol}, true
	}})
	w.must(err)
	standIn := evidencetest.NewProcess(w.union.Charter(), w.members(0)[2], 1)
	w.onCalls(func(to charter.ID, calls []frame.Call) bool {
		reply := w.order(calls...)
		reply.Vouches[2] = *standIn.Sign(epoch.Vouch{Epoch: 1, Point: reply.Vouches[0].Point})
		w.reply(to, reply)
		return true
	})
	serve := w.script
	w.script = func(to charter.ID, f frame.Frame) bool {
		if _, ok := f.(*frame.Doubts); ok && to == standIn.Server {
			asked++
		}
		return serve(to, f)
	}
	w.do(put("k", "v"))
	if w.run(20 * time.Second); asked > 0 {
		t.Error("it is sent a frame that it does not know")
	}
	protocol, asked = frame.ProtocolWithDoubts, 0
	if w.run(20 * time.Second); asked == 0 || asked > 5 {
		t.Errorf("in 20 s of silence it is asked %d times", asked)
	}
}
