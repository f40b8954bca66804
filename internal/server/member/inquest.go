package member

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// An inquest ends a transaction by the word of all its participants. Either its decider may have lost the outcome to a `recover`,
// and another may have followed that. Or it was prepared before rules 5, and has no decider.
//
// It asks all the participants, and then twice more those that are prepared. Any outcome ends it. Those two rounds take them through
// the stages of doubt, which a shard demands before it aborts. With no decider and no doubt, the votes in the last round commit it.
type inquest struct {
	*ending
	ground   []reference.Receipt // the decider's word that it cannot say, without which a shard follows no other
	isClosed bool
	awaited  int
	lost     []reference.Receipt
	prepared []charter.Shard     // in this round
	votes    []reference.Receipt // theirs
	doubts   []reference.Receipt // those of the votes that are in doubt
}

func (e *ending) openInquest(ground ...reference.Receipt) {
	q := &inquest{ending: e, ground: ground}
	conclude := func() { q.conclude(slices.Concat(q.lost, q.votes)) }
	exchangeVotes := func() { q.round(q.prepared, fitting(q.votes), conclude) }
	raiseDoubt := func() { q.round(q.prepared, fitting(slices.Concat(q.lost, q.doubts)), exchangeVotes) }
	q.round(e.txn.Shards(e.m.srv.Checker.Charter()), nil, raiseDoubt)
}

func (q *inquest) isOpen() bool { return q.isWanted() && !q.isClosed }

// round brings some shards the same receipts, and goes on once all have answered.
func (q *inquest) round(shards []charter.Shard, receipts []reference.Receipt, then func()) {
	q.awaited, q.prepared, q.votes, q.doubts = len(shards), nil, nil, nil
	for _, shard := range shards {
		q.m.srv.post(q.m.newErrand(q.txn, shard, receipts, q.isOpen, func(r *reply) {
			if !q.isClosed {
				q.take(shard, r)
			}
			if q.isOpen() && q.awaited == 0 {
				then()
			}
		}))
	}
}

func (q *inquest) take(from charter.Shard, r *reply) {
	switch q.awaited--; {
	case r == nil || r.State == reference.Unvoted:
		q.isClosed = true
		q.rest()
	case r.State == reference.Prepared:
		q.prepared, q.votes = append(q.prepared, from), append(q.votes, r.receipt)
		if r.IsInDoubt() {
			q.doubts = append(q.doubts, r.receipt)
		}
	case r.MayBeLost(r.era):
		q.lost = append(q.lost, r.receipt)
	default:
		q.conclude(append(q.ground, r.receipt))
	}
}

func (q *inquest) conclude(by []reference.Receipt) {
	q.isClosed = true
	q.give(by)
}
