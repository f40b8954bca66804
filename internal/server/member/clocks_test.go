package member

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func TestCallsThatWaitForTheTimeEndWithTheirEpoch(t *testing.T) {
	union, _ := chartertest.New(4, 4, 1, 1)
	m := &Member{srv: &Server{Checker: charter.NewChecker(union)}}
	l := &leader{m: m, lobby: newLobby(m)}
	put := referencetest.NewClient(union, "c1", 0).Put("k", "v")
	caller := transport.Peer{Member: put.Client}
	l.untimely.add(m.srv, call{Call: &frame.Call{Request: put.Request, Value: put.Beside}, from: caller})
	l.end()
	if m.srv.backlog != 0 || !slices.Contains(m.callers, caller) {
		t.Errorf("the server counts %d bytes as waiting, and will tell %v of the next epoch", m.srv.backlog, m.callers)
	}
}
