package member

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// An ending is one member's part in ending a transaction that is overdue, or that must give way (holders.go).
//
// It asks the decider, which aborts then unless it has committed, and gives the answer to its own shard.
// Only if no decider can say does it take the word of all participants (inquest.go).
type ending struct {
	m        *Member
	proposal uint64
	body     wire.Hash
	since    time.Duration // from when its patience runs
	isOver   bool

	txn    *reference.Txn // nil until it acts
	isBusy bool           // it is asking, holding an inquest, or giving
	again  repeater
}

func (e *ending) isWanted() bool { return !e.isOver && e.m.state == Open }

// advance makes a try, if one is due.
func (e *ending) advance() {
	m, now := e.m, e.m.srv.Now()
	leavesItToLeader := e.txn == nil && m.leader == nil && now-e.since < followerInquiresAfter
	if !e.isWanted() || e.isBusy || !e.again.isDue(now) || leavesItToLeader {
		return
	}
	if e.txn = m.copy.Txn(e.proposal); e.txn == nil {
		return
	}
	e.isBusy = true
	if e.txn.HasDecider() {
		e.askDecider(e.txn.Decider(m.srv.Checker.Charter()))
	} else {
		e.openInquest()
	}
}

// rest ends a try. Another follows if the transaction is still undecided here.
func (e *ending) rest() {
	e.isBusy = false
	e.again.sent(e.m.srv.Now())
}

// askToGiveWay makes a try, if one is due. It has its own shard say that the transaction holds another up, and brings that to the decider.
func (e *ending) askToGiveWay() {
	m := e.m
	if e.isBusy || !e.again.isDue(m.srv.Now()) {
		return
	}
	e.isBusy = true
	m.srv.post(m.newErrand(e.txn, m.shard, nil, e.isWanted, func(r *reply) {
		if r == nil || !r.GivesWay {
			e.rest()
		} else {
			e.askDecider(e.txn.Decider(m.srv.Checker.Charter()), r.receipt)
		}
	}))
}

func (e *ending) askDecider(decider charter.Shard, grounds ...reference.Receipt) {
	e.m.srv.post(e.m.newErrand(e.txn, decider, grounds, e.isWanted, func(r *reply) {
		switch {
		case r == nil:
			e.rest()
		case r.MayBeLost(r.era), r.IsInDoubt():
			e.openInquest(r.receipt)
		case r.State == reference.Unvoted, r.State == reference.Prepared: // its clock has yet to pass the deadline
			e.rest()
		case decider == e.m.shard:
			e.rest()
		default:
			e.give([]reference.Receipt{r.receipt})
		}
	}))
}

// fitting returns as many of some receipts as one step may bring.
func fitting(receipts []reference.Receipt) []reference.Receipt {
	n := 0
	for size := 0; n < len(receipts) && size < reference.MaxSteps/2; n++ {
		size += receipts[n].Size()
	}
	return receipts[:n:n]
}

// give brings its own shard some receipts, in as many steps as they take.
func (e *ending) give(receipts []reference.Receipt) {
	first := fitting(receipts)
	e.m.srv.post(e.m.newErrand(e.txn, e.m.shard, first, e.isWanted, func(r *reply) {
		if r == nil || r.IsDecided() || len(first) == len(receipts) {
			e.rest()
		} else {
			e.give(receipts[len(first):])
		}
	}))
}
