package reference_test

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/storage/triewalk"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

const (
	shards, shard = 3, 1
	second        = reference.Time(time.Second)
	hour          = reference.Time(time.Hour)
)

// Clients c1 and c5 are of firm f1, and c2 of f2.
var founded, _ = chartertest.New(4, 4, 5, shards, func(d *charter.Draft) {
	d.Access = []charter.Rule{
		{Prefix: "own/", Read: []string{"f1"}, Write: []string{"f1"}},
		{Prefix: "drop/", Read: []string{"f1"}, Write: []string{"f1", "f2"}},
		{Prefix: "settled/", Read: []string{charter.Everyone}, Write: []string{"c1"}, Create: []string{charter.Everyone}},
	}
})

func keyOf(name string) string { return referencetest.Key(founded, shard, name) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func recovery(s charter.Shard, at reference.Time) charter.Change {
	return charter.Change{Kind: charter.Recover, Shard: s, Name: "s1", Term: at.Wall().Format(time.RFC3339)}
}

// A rig runs a ledger as it grows.
type rig struct {
	*reference.Machine
	ledger  referencetest.Ledger
	checker *charter.Checker
	state   trie.State
	now     reference.Time
}

func newRig(c *charter.Charter) *rig {
	r := &rig{ledger: referencetest.Ledger{Charter: c, Shard: shard}, checker: charter.NewChecker(c), state: must(trie.Open(nil)), now: second}
	r.Machine = r.open(r.state, reference.Checkpoint{})
	return r
}

func (r *rig) open(state trie.State, at reference.Checkpoint) *reference.Machine {
	return must(reference.Open(r.checker, shard, state, at, epoch.Notarize))
}

func (r *rig) run(calls ...referencetest.Call) *reference.Outcome {
	return must(r.Run(r.ledger.Append(r.now, calls...)))
}

func (r *rig) call(c referencetest.Call) reference.Result { return r.run(c).Results[0] }

func (r *rig) amend(changes ...charter.Change) {
	r.ledger.Charter = chartertest.Amended(r.ledger.Charter, changes...)
	r.checker.Learn(r.ledger.Charter)
}

// items takes a checkpoint, and counts what lies under its root.
func (r *rig) items() (n int) {
	r.now += 11 * second
	root := trie.Ref{Hash: r.run().Checkpoint.Root}
	must(triewalk.From(r.state.(trie.Source), root, wire.Hash{}, func(*trie.Item) bool { n++; return true }))
	return n
}
