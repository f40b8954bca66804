package sim

import (
	"testing"

	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/replica"
)

// A client can delete one key on each branch of a fork, at the same index. Only one of the two is the confirmed write.
func TestConfirmedDeleteIsToldFromOneOnAnotherBranch(t *testing.T) {
	kept := &logEntry{Point: replica.Point{Index: 117}, write: replica.Request{Op: replica.Delete, Client: 7, Key: []byte("k"), Session: 1, Seq: 36}}
	undone := *kept
	undone.write.Seq = 52
	confirmed := &operation{
		Operation: history.Operation{Client: 7, Kind: replica.Delete, Key: "k", Index: 117, Outcome: history.Answered},
		sentAs:    nameOf(&kept.write), confirmedAt: sec,
	}
	w := &world{load: load{operations: []*operation{confirmed}}}
	if w.confirmedAs(0, kept) != confirmed || w.confirmedAs(0, &undone) != nil {
		t.Error("the oracle does not tell the two deletes apart")
	}
}

func TestCommitCountsWhileItsProcessRunsOrOnceItIsOnDisk(t *testing.T) {
	for _, synced := range []bool{false, true} {
		first := &logEntry{Point: replica.Point{Index: 1}}
		w := &world{}
		m := &member{w: w}
		p := &process{member: m}
		w.servers, m.process, p.lasting.commits = []*member{m}, p, []*logEntry{{Point: replica.Point{Index: 2}, parent: first}}
		onDisk := p.noteSeal()
		if !w.isCommitted(first) {
			t.Error("the commit of a running process does not count")
		}
		if synced {
			onDisk()
		}
		if m.process = nil; w.isCommitted(first) != synced {
			t.Errorf("after a crash a commit counts: %t, and was synced: %t", !synced, synced)
		}
	}
}
