package replica_test

import (
	"bytes"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// unreadable is a store that has lost its records.
type unreadable struct{ trie.State }

func (unreadable) Get(_, _ wire.Hash) (trie.Record, error) { return trie.Record{}, trie.ErrMissing }

// A witness replays a rogue on the rogue's unsigned word, and often before its own replica has come that far. So
// the rogue chooses what the shared effects are of. A replica that shares them must do just what it would alone.
func TestARogueCannotSteerSharedEffects(t *testing.T) {
	h := replicatest.NewUnion("test", 1).Elected(t, 0)
	leader, key := h.Servers[0], h.Key(0, 0)
	for leader.View().Commit < replica.RootEvery {
		leader.Serve(h.Put(key, "old"))
		h.Settle()
	}
	leader.LogEvent(replica.Checkpoint, 0)
	position := leader.Starts()[len(leader.Starts())-1]
	checkpoint, heads := leader.Entries[position-1].Bytes, h.Get(key)
	heads.Heads = true
	var writes []replica.Request // enough to look beyond the next root
	for i := range replica.RootEvery + 10 {
		writes = append(writes, h.Put(h.Key(i%7, 0), "new"))
	}
	other := func(at int) []replica.Request {
		return slices.Concat(writes[:at], []replica.Request{h.Put(key, "invented")}, writes[at:])
	}

	start := func(checkpoint []byte, shared *replica.Executions) *replica.Replica {
		r, _, err := replica.Restore(h.State, h.Gate(0), position, checkpoint)
		if err == nil {
			r.ShareExecutions(shared)
			_, err = r.Step(h.State, &replica.Input{Kind: replica.KindLocalEvent, Event: replica.Checkpoint})
		}
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	serve := func(r *replica.Replica, state trie.State, writes []replica.Request) (log []byte) {
		for some := range slices.Chunk(writes, 5) {
			for _, requests := range [][]replica.Request{some, {heads}} {
				outputs, _ := r.Step(state, &replica.Input{Kind: replica.KindRequests, Requests: requests})
				for _, out := range outputs {
					log = append(log, out.Entry...)
				}
			}
		}
		return log
	}
	alone := serve(start(checkpoint, nil), h.State, writes)

	for name, rogue := range map[string]struct {
		checkpoint []byte
		state      trie.State
		writes     []replica.Request
		shares     bool
	}{
		"the same log":                {checkpoint, h.State, writes, true},
		"part of the same log":        {checkpoint, h.State, writes[:3], true},
		"another first write":         {checkpoint, h.State, other(0), false},
		"another write among several": {checkpoint, h.State, other(12), false},
		"another beyond a root":       {checkpoint, h.State, other(replica.RootEvery + 2), true},
		"other records":               {replica.InventCheckpoint(checkpoint, true, false), h.State, writes, false},
		"other sessions":              {replica.InventCheckpoint(checkpoint, false, true), h.State, writes, false},
		"a write that fails half way": {checkpoint, unreadable{h.State}, writes, false},
	} {
		shared := new(replica.Executions)
		theirs := start(rogue.checkpoint, shared)
		ours := start(checkpoint, shared)
		told := serve(theirs, rogue.state, rogue.writes)
		if !bytes.Equal(serve(ours, h.State, writes), alone) {
			t.Errorf("after a rogue's replay of %s, a replica logs something else", name)
		}
		if ours.SharesWith(theirs) != rogue.shares {
			t.Errorf("with %s, sharing is %v", name, !rogue.shares)
		}
		// Nor may it pass off the honest replica's results as its own.
		again := start(rogue.checkpoint, shared)
		if rogue.state == h.State && !bytes.Equal(serve(again, h.State, rogue.writes), told) {
			t.Errorf("a replay of %s depends on which came first", name)
		}
	}
}
