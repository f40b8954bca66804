package client

import (
	"context"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
)

// chainOf returns so many versions of one key, newest first.
func chainOf(n uint64) (list []*replica.Version) {
	var last replica.Link
	for revision := uint64(1); revision <= n; revision++ {
		v := &replica.Version{Revision: revision, OfKey: last, OfShard: last, Write: replica.Request{Op: Put, Key: []byte("k"), Seq: revision}}
		list, last = slices.Insert(list, 0, v), v.Link()
	}
	return list
}

func revisionsOf(list []*replica.Version) (revisions []uint64) {
	for _, v := range list {
		revisions = append(revisions, v.Revision)
	}
	return revisions
}

func TestAWriteThatWasSentTwiceIsListedAtTheRevisionThatItWrote(t *testing.T) {
	branch := chainOf(3)
	retry := &replica.Version{Revision: 4, Write: branch[1].Write} // acknowledged, and cut from the log before it was committed
	if have := revisionsOf(dropCopies(slices.Insert(branch, 0, retry))); !slices.Equal(have, []uint64{3, 2, 1}) {
		t.Fatalf("writes are listed at the revisions %v", have)
	}
}

// A refilling is a shard in which one server still supplies the branch that it has given up.
type refilling struct {
	kept     []*replica.Version
	readable bool
}

const loser, winner charter.ID = 1, 2

func (r refilling) History(context.Context, []byte, HistoryOptions) (*evidence.History, error) {
	if !r.readable {
		return nil, ErrDenied
	}
	return &evidence.History{Versions: r.kept}, nil
}

func (refilling) holders(charter.Shard) []charter.ID { return []charter.ID{loser, winner} }

func (r refilling) versionsAt(_ context.Context, holders []charter.ID, _ charter.Shard, from replica.Link, _ replica.Along, _ uint64, _ int) ([]*replica.Version, error) {
	if from.Revision <= r.kept[0].Revision || slices.Contains(holders, loser) {
		return chainOf(from.Revision)[:1], nil
	}
	return nil, nil
}

func TestABranchIsListedWhileItsReplicaStillSuppliesIt(t *testing.T) {
	for _, readable := range []bool{true, false} {
		own := dropShared(t.Context(), refilling{chainOf(2), readable}, loser, 0, chainOf(5))
		if have := revisionsOf(own); !slices.Equal(have, []uint64{5, 4, 3}) {
			t.Errorf("the revisions %v are listed (the key may be read: %t)", have, readable)
		}
	}
}
