package member

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// An inquest ends a transaction of which a participant may have lost its vote to a `recover`. Another may have committed by that vote.
//
// It asks all the participants, and then those that are prepared again. Any outcome ends it. From rules 4 on, two such rounds take
// them through the stages of doubt, which the shard demands before it aborts. Under earlier rules it would abort on the first word, so that is held
// back, and one round brings each the others' votes: one that has counted the lost vote then commits, and says so.
type inquest struct {
	*ending
	awaited  int
	lost     []reference.Receipt
	prepared []charter.Shard     // in this round
	votes    []reference.Receipt // theirs
}

func (e *ending) openInquest() {
	union, q := e.m.srv.Checker.Charter(), &inquest{ending: e}
	e.inquest = q
	conclude := func() { q.conclude(slices.Concat(q.lost, q.votes)) }
	exchangeVotes := func() { q.round(q.prepared, fitting(q.votes), conclude) }
	q.round(e.txn.Shards(union), nil, func() {
		if union.Rules() < charter.FourthRules {
			exchangeVotes()
		} else {
			q.round(q.prepared, fitting(q.lost), exchangeVotes)
		}
	})
}

func (q *inquest) isOpen() bool { return q.isWanted() && q.inquest == q }

// round brings some shards the same receipts, and goes on once all have answered.
func (q *inquest) round(shards []charter.Shard, receipts []reference.Receipt, then func()) {
	q.awaited, q.prepared, q.votes = len(shards), nil, nil
	isWanted := func() bool { return q.isOpen() && !q.m.concernLostVote(q.txn, receipts) } // a further `recover` may have come
	for _, shard := range shards {
		q.m.srv.post(q.m.newErrand(q.txn, shard, receipts, isWanted, func(r *reply) {
			if q.inquest == q {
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
		q.startOver()
	case r.State == reference.Prepared:
		q.prepared, q.votes = append(q.prepared, from), append(q.votes, r.receipt)
		q.parts[slices.IndexFunc(q.parts, func(p part) bool { return p.shard == from })].hasPrepared = true
	case r.MayBeLost(r.era):
		q.lost = append(q.lost, r.receipt)
	default:
		q.conclude([]reference.Receipt{r.receipt})
	}
}

func (q *inquest) conclude(by []reference.Receipt) {
	q.inquest, q.held = nil, by
	q.advance()
}
