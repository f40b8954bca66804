package batching

import (
	"cmp"
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// All calls under one name must make their claims for a payer (copies.go) with one key, its place. So the place follows from the account alone: not from the batch, the client or the charter.
//
// Rules 5 deny a claim to a client with no right to its key. The place begins with the account, and so has its rights: whoever may pay may claim.
// A copy that is denied has no other place. It pays nothing, and calls nothing unpaid, since it can store nothing that would stop another copy.

var errOtherCall = fmt.Errorf("%w (this call paid nothing, as its idempotency key is that of a different batch, which may have this payment: repeat that batch whole, or give a new idempotency key)", session.ErrStaysUnknown)

// placeOf returns a key under a prefix for what concerns an account's payments. Its tag puts it on the account's shard, which they all need anyway.
func placeOf(prefix, account string) []byte {
	tag := cmp.Or(string(charter.Tag([]byte(account))), account)
	return fmt.Appendf(nil, "%s{%s}%s", prefix, tag[:min(len(tag), reference.MaxKey-128)], wire.Sum([]byte(account)))
}

// claimsPlace returns the key with which a payer's claims are stored. A claim at the account itself waits for every add, so that serves only if its length or its braces leave no key beside it.
func claimsPlace(account string) []byte {
	if beside := placeOf(account+"\x00", account); len(beside) <= reference.MaxKey && charter.Place(beside) == charter.Place([]byte(account)) {
		return beside
	}
	return []byte(account)
}

func (p *payer) begin() {
	if p.Name == "" {
		p.payReachable()
		return
	}
	p.claimAt = claimsPlace(p.all[0].transfer.From)
	p.claim(p.begun, func(r *session.TxnResult, err error) {
		switch {
		case errors.Is(err, session.ErrDenied):
			p.tellOnlyOfPaid(doubtOf(err, "another copy may, if it has a right to the payer's account"))
		case errors.Is(err, session.ErrReused):
			p.tellOnlyOfPaid(errOtherCall)
		case err != nil:
			p.refuse(err)
		case r.Repeated:
			p.began = r.Revision
			p.join()
		default:
			p.began = r.Revision
			p.lead()
		}
	})
}

// tellOnlyOfPaid ends a copy that could not claim `begun`. Whichever call does may have any of the payments, and may have made it or yet do so.
func (p *payer) tellOnlyOfPaid(doubt error) {
	p.lookUp(p.all, func() {
		for _, o := range p.all {
			if o.State != Repeated {
				o.withdraw(doubt)
			}
		}
		p.done()
	})
}
