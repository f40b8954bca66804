package batching

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A proxy or a caller may send one named call to several doors, and a copy may arrive after the caller has had another's answer. The records keep a payment from
// being made twice. But "short" and "denied" leave no record, so a late copy would pay what the caller takes for unpaid.
//
// So for each payer the copies agree by two idempotency keys, which are stored with its first record, whatever the rights and the door's policy are. Each copy first claims `begun`,
// and the one that gets it goes ahead. The other key decides between two cases, by whoever claims it first:
//
//   - Before the first copy says "not paid", it claims that key as `closed`. No other copy then pays anything.
//     It does so only if no payment is refused or in doubt, so a later copy knows that each absent record is unpaid for good.
//   - Before any other copy pays, it claims that key as `shared`. All may then pay, and none says "not paid".
//
// A call therefore survives the death of its first door, and a call with one copy loses no outcome.

// A claim is a step that only leaves a memo.
type claim struct{ key, body string }

var closed, shared = claim{"ended", "closed"}, claim{"ended", "shared"}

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
	errUnpaidBefore = errors.New("an earlier copy of this call found it short or denied: to try again, give a new idempotency key")
	errEnded        = errors.New("an earlier one has ended the call: to try again, give a new idempotency key")
)

func (p *payer) claim(c claim, done func(*session.TxnResult, error)) {
	p.Claim(session.Claim(p.claimAt, wire.Sum([]byte(c.key+" "+p.Name)).String(), []byte(c.body)), done)
}

func (p *payer) begin() {
	if p.Name == "" {
		p.payReachable()
	} else {
		p.claimFrom(0)
	}
}

// claimFrom claims `begun` at a transfer's record. Rules 5 deny that to a firm with no right to the record, and then the next is tried.
func (p *payer) claimFrom(i int) {
	if i == len(p.all) {
		p.claimAt = nil
		p.payReachable()
		return
	}
	p.claimAt = []byte(p.all[i].transfer.Record)
	p.claim(p.begun, func(r *session.TxnResult, err error) {
		switch {
		case errors.Is(err, session.ErrDenied):
			p.claimFrom(i + 1)
		case errors.Is(err, session.ErrReused):
			p.allowed.fail(err)
			p.lookUpBarred(p.all, p.done)
		case err != nil:
			p.refuse(err)
		case r.Repeated:
			p.join()
		default:
			p.payReachable()
		}
	})
}

// join is for a copy that is not the first.
func (p *payer) join() {
	p.claim(shared, func(_ *session.TxnResult, err error) {
		switch {
		case errors.Is(err, session.ErrReused):
			p.recallClosed()
		case err != nil:
			p.refuse(err)
		default:
			p.payReachable()
		}
	})
}

// recallClosed gives the outcomes that the first copy gave. It left unpaid each payment whose record has never been written.
func (p *payer) recallClosed() {
	p.allowed.fail(errEnded)
	p.lookUpBarred(p.all, func() {
		absent := slices.DeleteFunc(slices.Clone(p.allowed), func(o *Outcome) bool { return !errors.Is(o.Err, errEnded) })
		ended := afterAll(len(absent), p.done)
		for _, o := range absent {
			p.Get(session.Op{Kind: reference.Get, Key: []byte(o.transfer.Record), Heads: true}, func(r *session.Result, err error) {
				if err == nil && r.Heads.OfKey.Revision == 0 {
					o.State, o.Err = Short, errUnpaidBefore
				} else {
					o.Err = doubtOf(errEnded, "its record may have been deleted")
				}
				ended()
			})
		}
	})
}

// refuse ends a copy that has sent no payment.
func (p *payer) refuse(why error) {
	p.all.fail(fmt.Errorf("%w (no payment was sent, as a step before them failed: %s)", session.ErrRefused, why.Error()))
	p.done()
}

// finish lets "not paid" stand only if no other copy can pay.
func (p *payer) finish() {
	var unpaid batch
	isFinal := true
	for _, o := range p.all {
		switch {
		case o.State == Short || errors.Is(o.Err, session.ErrDenied):
			unpaid = append(unpaid, o)
		case o.State == Failed && !errors.Is(o.Err, ErrRecordHidden) && !slices.Contains(p.forbidden, o):
			isFinal = false
		}
	}
	doubt := func() {
		for _, o := range unpaid {
			o.State, o.Err = Failed, doubtOf(o.Err, "another copy of this call may pay it, so give the next a new idempotency key if any")
		}
		p.done()
	}
	switch {
	case p.claimAt == nil || len(unpaid) == 0:
		p.done()
	case !isFinal:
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
