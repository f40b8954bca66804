package batching

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// Rules 5 have no comparison that sees a delete. Between one copy's look at a record and its transaction, another copy could pay, and a worker delete the record.
//
// So the copies of a call take turns: a payer's transactions are numbered, and each has its number as its idempotency key, which only one can use.
// A copy goes on to a number only once the one before is used. If another transaction has used that, it first looks at its records again.
// So whatever takes effect was sent by a copy that knew of all the call's earlier payments.
//
// An idempotency key is stored with the transaction's lowest key. So each transaction also names an anchor: a key below all the payer's others, which is never written.

// turns are one payer's, as one copy knows them.
type turns struct {
	areTaken bool
	next     int
	anchor   []byte // nil if the copy may name none, and then the turns hold up no other copy
}

// takeTurns has the payer's transactions numbered from now on.
func (p *payer) takeTurns() {
	p.turns = turns{areTaken: true}
	usable := p.inOrderOfRights(p.anchors())
	if len(usable) > 0 && mayName(p.Charter(), p.Self, usable[0]) {
		p.turns.anchor = usable[0]
	} else if p.Charter().Rules() >= charter.SixthRules {
		p.turns.areTaken = false
	}
}

// anchors returns the keys that could be one. All are on the payer's shard. The second is for a union that shuts all keys by default: it lies beside the lowest key.
func (p *payer) anchors() (keys [][]byte) {
	account := p.all[0].transfer.From
	lowest := account
	for _, o := range p.all {
		lowest = min(lowest, o.transfer.To, o.transfer.Record)
	}
	untagged, _, _ := strings.Cut(lowest, "{")
	for _, folder := range []string{"", untagged[:strings.LastIndex(untagged, "/")+1]} {
		if key := placeOf(folder+"\x00", account); string(key) < lowest && len(key) <= reference.MaxKey {
			keys = append(keys, key)
		}
	}
	return keys
}

// inOrderOfRights returns those of some keys at which the firm could ever claim. Those that it could use first come first, so an amendment only adds to the end.
func (p *payer) inOrderOfRights(rest [][]byte) (keys [][]byte) {
	union := p.Charter()
	for version := 0; version <= union.Version() && len(rest) > 0; version++ {
		rest = slices.DeleteFunc(rest, func(key []byte) bool {
			isAllowed := session.MayClaim(union.At(version), union.Member(p.Self).Firm, key)
			if isAllowed {
				keys = append(keys, key)
			}
			return isAllowed
		})
	}
	return keys
}

// mayName reports whether the access rules let a client make a comparison that shows nothing of a key.
func mayName(union *charter.Charter, client charter.ID, key []byte) bool {
	return union.May(client, charter.Read, key) || union.May(client, charter.Create, key) || union.May(client, charter.Credit, key)
}

// inTurn returns a transaction that uses the next number, unless it takes its second branch.
func (p *payer) inTurn(txn session.Txn) session.Txn {
	if !p.turns.areTaken {
		return txn
	}
	if p.turns.anchor != nil {
		always := session.Compare{Key: p.turns.anchor, Target: reference.FieldRevision, Relation: reference.NotEqual, Number: -1}
		txn.If = append(txn.If, always)
	}
	txn.IdempotencyKey = p.turnName(p.turns.next)
	return session.Tentative(txn)
}

func (p *payer) turnName(number int) string {
	return p.name(fmt.Sprintf("turn %d %q", number, p.all[0].transfer.From))
}

// seekTurn goes on to the first number that is free, without using it. Those below next are used, and free is not, or is 0 if none is known.
// It doubles its stride and then halves it, as to try each number would take longer than the earlier copies took to use them.
func (p *payer) seekTurn(stride, free int, done func(error)) {
	if p.turns.anchor == nil || free == p.turns.next {
		done(nil)
		return
	}
	number := p.turns.next + stride - 1
	if free != 0 {
		number = (p.turns.next + free) / 2
	}
	p.Claim(session.Tentative(session.Claim(p.turns.anchor, p.turnName(number), []byte("look"))), func(_ *session.TxnResult, err error) {
		switch {
		case errors.Is(err, session.ErrReused):
			p.turns.next = number + 1
			p.seekTurn(2*stride, free, done)
		case err == nil:
			p.seekTurn(stride, number, done)
		default:
			done(err)
		}
	})
}

// transact sends the transaction of some transfers, which are no longer in the queue. If another has had its turn, it begins again with all that are left.
func (p *payer) transact(b batch, txn session.Txn, done func(*session.TxnResult, error)) {
	p.Transact(p.inTurn(p.once(txn)), func(r *session.TxnResult, err error) {
		isOvertaken := p.turns.areTaken && errors.Is(err, session.ErrReused)
		if isOvertaken || err == nil && r.Branch != session.Else {
			p.turns.next++
		}
		if !isOvertaken {
			done(r, err)
			return
		}
		left := slices.Concat(b, slices.Concat(p.queue...))
		p.queue, p.mustLook = nil, true
		p.seekTurn(1, 0, func(err error) {
			if err != nil {
				left.fail(unsent(err))
				p.sendNext()
			} else {
				p.pay(left)
			}
		})
	})
}
