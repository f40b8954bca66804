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

// A replay can be in a state that no correct run leads to, after a refused input or a checkpoint that two firms have
// invented. This one goes on leading while its log is cut, and so looks beyond a root before it has executed up to it.
func TestEffectsBeyondARootAreSharedOnlyIfAllBeforeItWereExecuted(t *testing.T) {
	h := replicatest.NewUnion("test", 1).Elected(t, 0)
	h.Servers[0].LogEvent(replica.Checkpoint, 0)
	h.Settle()
	h.Servers[1].LogEvent(replica.Checkpoint, 0)
	follower, key := h.Servers[1], h.Key(0, 0)
	position, v := follower.Starts()[len(follower.Starts())-1], follower.View()
	var writes, blanks []replica.LogEntry
	for range replica.RootEvery + 1 - v.Last {
		writes = append(writes, replica.LogEntry{Term: v.Term, Write: new(h.Put(key, "v")).Append(nil)})
		blanks = append(blanks, replica.LogEntry{Term: v.Term + 1})
	}
	appendFrom := func(seat replica.Seat, term, commit uint64, entries []replica.LogEntry) *replica.Input {
		return &replica.Input{
			Kind: replica.KindReceive, Verified: true, From: h.Servers[seat].Member, Seat: seat, Stream: h.Servers[seat].Stream(),
			Message: &replica.Message{
				Type: replica.Append, Seat: 1, To: follower.Stream(), Term: term, Commit: commit,
				Index: v.Last, LogTerm: v.Term, LogHash: follower.HashAt(v.Last), Entries: entries,
			},
		}
	}
	run := func(shared *replica.Executions, inputs ...*replica.Input) (record trie.Record, err error) {
		r, _, err := replica.Restore(h.State, h.Gate(1), position, follower.Entries[position-1].Bytes)
		r.ShareExecutions(shared)
		for i := 0; i < len(inputs) && err == nil; i++ {
			_, err = r.Step(h.State, inputs[i])
		}
		if err != nil {
			return record, err
		}
		return r.Lookup(h.State, wire.Sum(key))
	}
	shared, read := new(replica.Executions), &replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{h.Get(key)}}
	last := appendFrom(1, v.Term+3, replica.RootEvery, writes[1:])
	last.Message.Index, last.Message.LogHash = v.Last+1, replica.Point{Index: v.Last, Hash: follower.HashAt(v.Last)}.Next(writes[0]).Hash
	_, _ = run(shared,
		appendFrom(1, v.Term+1, 0, blanks[1:]), read,
		appendFrom(1, v.Term+2, v.Last+1, writes), read,
		last,
	)
	honest := appendFrom(0, v.Term, replica.RootEvery+1, writes)
	alone, err := run(nil, honest)
	if beside, _ := run(shared, honest); err != nil || !alone.Exists() || beside != alone {
		t.Fatalf("alone a replica has %+v (%v), and beside the rogue's replay %+v", alone, err, beside)
	}
}
