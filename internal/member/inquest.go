package member

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// An inquest ends a transaction of which a participant may have lost its vote to a `recover`. Another may have committed by that vote.
//
// It asks all the participants, and then those that are prepared again. Any outcome ends it. From rules 4 on, the second round puts
// them in doubt, which the shard demands before it aborts. Under earlier rules it would abort on the first word, so that is held
// back, and the second round brings each the others' votes: one that has counted the lost vote then commits, and says so.
type inquest struct {
	*ending
	awaited  int
	lost     []reference.Receipt
	prepared []charter.Shard     // in this round
	votes    []reference.Receipt // theirs
}

// mayBeLost reports whether a shard says that it has forgotten, and a `recover` may be why.
func (e *ending) mayBeLost(from charter.Shard, r *reply) bool {
	union := e.m.srv.Checker.Charter()
	return r.State == reference.Forgotten && (r.era > union.Version() || e.txn.Precedes(union.Recovery(from, r.era)))
}

func (e *ending) openInquest() {
	union, q := e.m.srv.Checker.Charter(), &inquest{ending: e}
	e.inquest = q
	q.round(e.txn.Shards(union), nil, func() {
		news := fitting(q.lost)
		if union.Rules() < charter.FourthRules {
			news = fitting(q.votes)
		}
		q.round(q.prepared, news, func() { q.conclude(slices.Concat(q.lost, q.votes)) })
	})
}

func (q *inquest) isOpen() bool { return q.isWanted() && q.inquest == q }

// round brings some shards the same receipts, and goes on once all have answered.
func (q *inquest) round(shards []charter.Shard, receipts []reference.Receipt, then func()) {
	q.awaited, q.prepared, q.votes = len(shards), nil, nil
	for _, shard := range shards {
		q.m.srv.post(q.m.newErrand(q.txn, shard, receipts, q.isOpen, func(r *reply) {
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
	case q.mayBeLost(from, r):
		q.lost = append(q.lost, r.receipt)
	default:
		q.conclude([]reference.Receipt{r.receipt})
	}
}

func (q *inquest) conclude(by []reference.Receipt) {
	q.inquest, q.held = nil, by
	q.advance()
}
