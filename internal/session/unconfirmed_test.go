package session_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/frame"
)

// K9.
func TestASilentServerIsAskedAboutAResultEverLessOften(t *testing.T) {
	w, asked := newWorld(t, 1), 0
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
	w.run(20 * time.Second)
	asked = 0
	if w.run(20 * time.Second); asked == 0 || asked > 5 {
		t.Errorf("in 20 s of silence it is asked %d times", asked)
	}
}
