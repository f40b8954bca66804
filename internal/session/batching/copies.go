package batching

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A proxy or a caller may send one named call to several doors, and a copy may arrive after the caller has had another's answer.
// Whatever a copy has answered must stay true, so no copy may rely on anything that can be undone: not on a record, which can be replaced or deleted, nor on a right.
//
// For each payer the copies agree by two idempotency keys, at one place (places.go). Each copy first claims `begun`, and so learns
// the revision at which the call began. A payment is made only if its record has been absent ever since. So it is made once, and never after a conflict.
//
// Where neither the copy nor its transaction can see a delete, only the first copy pays. So it is under rules 5 for a firm that cannot take turns (turns.go).
// A grant could change that midway, so a third key settles it: such a first copy claims it as `alone`, and any other as `together`.
//
// "Short" and "denied" leave no record, and a conflict may be with what has replaced another copy's, or be ended by a delete that some copy cannot see.
// For those the other key decides between two cases, by whoever claims it first:
//
//   - Before the first copy says "not paid", it claims that key as `closed`. No other copy then pays anything.
//     It does so only if no payment is refused or in doubt, so a later copy knows that each absent record is unpaid for good.
//   - Before any other copy pays, it claims that key as `shared`. All may then pay, and none says "not paid".
//
// A call therefore survives the death of its first door, and a call with one copy loses no outcome.

// A claim is a step that only leaves a memo.
type claim struct{ key, body string }

var (
	closed, shared  = claim{"ended", "closed"}, claim{"ended", "shared"}
	alone, together = claim{"payers", "alone"}, claim{"payers", "together"}
)

// begunBy returns the first claim of a call. A different call under the same name has another body.
func begunBy(transfers []Transfer) claim {
	var terms []byte
	for i := range transfers {
		t := &transfers[i]
		terms = wire.AppendInt(wire.AppendBytes(wire.AppendBytes(terms, []byte(t.Record)), t.Value()), t.Floor)
	}
	return claim{"begun", wire.Sum(terms).String()}
}

var (
	errUnpaidBefore  = errors.New("an earlier copy of this call found it short, denied or invalid: to try again, give a new idempotency key")
	errEnded         = errors.New("an earlier one has ended the call: to try again, give a new idempotency key")
	errInTheWay      = errors.New("its record holds something else")
	errUnseenRecord  = fmt.Errorf("%w (this copy paid nothing, as an earlier one may have, unseen: have the record's history read by a firm that may)", session.ErrStaysUnknown)
	errLeftToAnother = fmt.Errorf("%w (it was not paid just now, and only an earlier copy of this call may pay it: to try again, give a new idempotency key)", session.ErrStaysUnknown)
	errRecordGone    = fmt.Errorf("%w (its record has been replaced or deleted since this call began, so this copy paid nothing, but an earlier one may have: read the record's history)", session.ErrStaysUnknown)
)

func (p *payer) name(part string) string { return wire.Sum([]byte(part + " " + p.Name)).String() }

func (p *payer) claim(c claim, done func(*session.TxnResult, error)) {
	p.Claim(session.Claim(p.claimAt, p.name(c.key), []byte(c.body)), done)
}

// lead is for the first copy.
func (p *payer) lead() {
	if p.IsBlind && len(p.allowed) == 0 {
		p.finish()
		return
	}
	union := p.Charter()
	isUnreadable := func(o *Outcome) bool {
		record := []byte(o.transfer.Record)
		return union.May(p.Self, charter.Write, record) && !union.May(p.Self, charter.Read, record)
	}
	mayShare := !slices.ContainsFunc(p.allowed, isUnreadable)
	if union.Rules() < charter.SixthRules {
		p.takeTurns()
		mayShare = p.turns.anchor != nil
	}
	if mayShare {
		p.payReachable()
		return
	}
	p.claim(alone, func(_ *session.TxnResult, err error) {
		switch {
		case err != nil && !errors.Is(err, session.ErrReused):
			p.refuse(err)
		case err != nil && p.cannotShare():
			p.payNothing()
		default:
			p.isAlone, p.mustLook = err == nil, err != nil
			p.payReachable()
		}
	})
}

// cannotShare reports whether nothing would stop this copy's transaction after another copy's.
func (p *payer) cannotShare() bool {
	return p.Charter().Rules() < charter.SixthRules && p.turns.anchor == nil
}

// join is for a copy that is not the first.
func (p *payer) join() {
	p.claim(shared, func(_ *session.TxnResult, err error) {
		switch {
		case errors.Is(err, session.ErrReused):
			p.recallClosed()
		case errors.Is(err, session.ErrDenied): // an amendment has shut the place, and another may let the first copy close the call there
			p.payNothing()
		case err != nil:
			p.refuse(err)
		default:
			p.mustLook = true
			p.payUnlessFirstIsAlone()
		}
	})
}

func (p *payer) payUnlessFirstIsAlone() {
	if p.Charter().At(0).Rules() < charter.SixthRules { // the first copy may be from before the switch
		p.takeTurns()
	}
	if p.cannotShare() {
		p.payNothing()
		return
	}
	p.claim(together, func(_ *session.TxnResult, err error) {
		switch {
		case errors.Is(err, session.ErrReused), errors.Is(err, session.ErrDenied):
			p.payNothing()
		case err != nil:
			p.refuse(err)
		default:
			p.payReachable()
		}
	})
}

// payNothing leaves the payments to another copy, and tells of those whose records it finds.
func (p *payer) payNothing() {
	p.onlyLooks = true
	p.lookUp(p.allowed, func() {
		for _, o := range p.allowed {
			if o.isOpen() {
				o.Err = errLeftToAnother
			} else if o.found == nil {
				o.Err = errUnseenRecord
			}
		}
		p.sendNext()
	})
}

// pay sends some transfers. A copy that has joined looks first, as under rules 5 no shard can tell it of a deleted record.
func (p *payer) pay(b batch) {
	if !p.mustLook {
		p.sendNext(grouped(b)...)
		return
	}
	p.lookUp(b, func() {
		for _, o := range b {
			record := []byte(o.transfer.Record)
			switch {
			case !errors.Is(o.Err, session.ErrDenied):
			case p.maySeeDelete(record) || !p.Charter().May(p.Self, charter.Write, record): // its transaction will find out
				o.Err = nil
			default:
				o.Err = errUnseenRecord
			}
		}
		p.sendNext(grouped(b.open())...)
	})
}

// recallClosed gives the outcomes that the first copy gave. It left unpaid each payment whose record has been absent since the call began.
func (p *payer) recallClosed() {
	p.allowed.fail(errEnded)
	p.lookUpBarred(p.all, func() {
		for _, o := range p.allowed {
			if errors.Is(o.Err, errEnded) {
				o.State, o.Err = Short, errUnpaidBefore
			} else if p.mayBeReplaced(o) {
				o.withdraw(errRecordGone)
			}
		}
		p.done()
	})
}

// once returns a transaction that takes its second branch if another copy has put one of its records, even one that is deleted by now.
// Rules 5 have no such comparison.
func (p *payer) once(txn session.Txn) session.Txn {
	if p.began == 0 || p.Charter().Rules() < charter.SixthRules {
		return txn
	}
	for i, absent := range txn.If {
		if !p.isAlone && p.Charter().May(p.Self, charter.Write, absent.Key) { // it could not put a deleted key without that right
			txn.If[i] = session.AbsentSince(absent.Key, p.began)
		}
	}
	return txn
}

// maySeeDelete reports whether a transaction may ask when a record was deleted.
func (p *payer) maySeeDelete(record []byte) bool {
	union := p.Charter()
	return union.Rules() >= charter.SixthRules && union.May(p.Self, charter.Read, record)
}

// mayBeReplaced reports whether a conflict is with a value that may have taken the place of another copy's record.
func (p *payer) mayBeReplaced(o *Outcome) bool { return o.State == Taken && o.Revision > p.began }

// needsClosing reports whether an outcome says "not paid", and another copy could make that false.
func (p *payer) needsClosing(o *Outcome) bool {
	if o.State == Taken {
		return p.mayBeReplaced(o) || !p.allCopiesSeeDeletes()
	}
	return o.State == Short || errors.Is(o.Err, session.ErrDenied)
}

// allCopiesSeeDeletes reports whether every copy that may pay asks that its records have been absent since the call began. Any other pays a conflict once its record is deleted.
// A copy that pays alone does not ask that, and nor does one under rules 5, which may have been held across the switch or not have heard of it.
func (p *payer) allCopiesSeeDeletes() bool {
	return !p.isAlone && !p.onlyLooks && p.Charter().At(0).Rules() >= charter.SixthRules
}

// withdraw puts a doubt in the place of an outcome.
func (o *Outcome) withdraw(doubt error) { *o = Outcome{Err: doubt, transfer: o.transfer} }

// lookForDelete follows a read that has found no record. If that has a later version, it reads it again, since another copy may just have put it.
func (d Door) lookForDelete(o *Outcome, then func()) {
	d.Get(session.Op{Kind: reference.Get, Key: []byte(o.transfer.Record), Heads: true}, func(r *session.Result, err error) {
		if o.Err = err; err != nil || r.Heads.OfKey.Revision <= d.began {
			then()
			return
		}
		d.readRecord(o, func() {
			if o.isOpen() {
				o.Err = errRecordGone
			}
			then()
		})
	})
}

// recallPaid ends transfers whose very transaction another copy has made.
func (p *payer) recallPaid(b batch) {
	p.lookUp(b, func() {
		for _, o := range b {
			if o.isOpen() {
				o.Err = session.ErrRecordLost
			} else if errors.Is(o.Err, session.ErrDenied) {
				o.Err = ErrRecordHidden
			}
		}
		p.sendNext()
	})
}

// refuse ends a copy that has sent no payment.
func (p *payer) refuse(why error) {
	p.all.fail(unsent(why))
	p.done()
}

func unsent(why error) error {
	return fmt.Errorf("%w (the payment was not sent, as a step before it failed: %s)", session.ErrRefused, why.Error())
}

func isBeyondEveryCopy(err error) bool {
	return errors.Is(err, ErrRecordHidden) || errors.Is(err, errRecordGone) || errors.Is(err, session.ErrInvalid)
}

// finish lets "not paid" stand only if no other copy can pay.
func (p *payer) finish() {
	var unpaid batch
	isFinal := true
	for _, o := range p.all {
		switch {
		case p.needsClosing(o):
			unpaid = append(unpaid, o)
		case o.State == Failed && !isBeyondEveryCopy(o.Err) && !slices.Contains(p.forbidden, o):
			isFinal = false
		}
	}
	doubt := func() {
		for _, o := range unpaid {
			if p.mayBeReplaced(o) {
				o.withdraw(errRecordGone)
			} else {
				o.withdraw(doubtOf(cmp.Or(o.Err, errInTheWay), "another copy of this call may pay it, so give the next a new idempotency key if any"))
			}
		}
		p.done()
	}
	switch {
	case p.claimAt == nil || len(unpaid) == 0:
		p.done()
	case !isFinal || p.onlyLooks:
		doubt()
	default:
		p.claim(closed, func(_ *session.TxnResult, err error) {
			if err != nil {
				doubt()
			} else {
				p.done()
			}
		})
	}
}
