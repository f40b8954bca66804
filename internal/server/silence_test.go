package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// The proof needs the input before the lie, so that must leave with the reply (R8).
func TestLieInTheLastBatchBeforeACrashIsProven(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.run(2 * time.Second)
	u.node(0).Step = func(_ charter.Shard, r *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
		outputs, err := r.Step(state, in)
		for i, out := range outputs {
			if out.Reply != nil {
				absent := *out.Reply
				absent.Record = trie.Record{}
				outputs[i] = replica.Output{Entry: absent.Append(nil), Reply: &absent}
			}
		}
		return outputs, err
	}
	if value := u.get().Value; value != nil {
		t.Fatalf("no lie was told: the read gave %q", value)
	}
	delete(u.nodes, u.seats[0])
	u.expectProof()
}
