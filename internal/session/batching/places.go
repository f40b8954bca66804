package batching

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// All copies of a named call must make their claims (copies.go) with one key, the call's place. Rules 5 deny a claim to a client with no right to that key.
// So new calls have to go elsewhere when an amendment takes that right away. Nothing else moves them: no grant, and not the switch to rules 6.
//
// A call stays where it began. So a copy first claims `begun` as `moved` at each former place. That either finds the call, which a shard tells
// whatever the rights are, or keeps a copy that has yet to hear of the amendment from beginning there.

// claimsPrefix begins the keys with which claims are stored. Nothing is written there.
const claimsPrefix = "ledgerwatch:batches/"

var moved = claim{"begun", "moved"}

var (
	errMoved     = errors.New("this gateway has yet to hear of an amendment")
	errOtherCall = fmt.Errorf("%w (this call paid nothing, as its idempotency key is that of a different batch, which may have this payment: repeat that batch whole, or give a new idempotency key)", session.ErrStaysUnknown)
)

// placeOf returns a key under a prefix for what concerns an account's payments. Its tag puts it on the account's shard, which they all need anyway.
func placeOf(prefix, account string) []byte {
	tag := cmp.Or(string(charter.Tag([]byte(account))), account)
	return fmt.Appendf(nil, "%s{%s}%s", prefix, tag[:min(len(tag), reference.MaxKey-128)], wire.Sum([]byte(account)))
}

// places returns where the claims may lie. After the usual key comes one that begins with the account, and so has its rights, and then the records.
func (p *payer) places() [][]byte {
	account := p.all[0].transfer.From
	keys := [][]byte{placeOf(claimsPrefix, account)}
	if beside := placeOf(account+"\x00", account); len(beside) <= reference.MaxKey {
		keys = append(keys, beside)
	}
	for _, o := range p.all {
		keys = append(keys, []byte(o.transfer.Record))
	}
	return p.inOrderOfRights(keys)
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

// followAmendments returns the places that new calls have had and left, and the one that they have now. It is given all, which are at least one.
func (p *payer) followAmendments(places [][]byte) (former [][]byte, present []byte) {
	union := p.Charter()
	present = places[0]
	for version := 0; version <= union.Version() && union.At(version).Rules() < charter.SixthRules; version++ {
		suits := func(key []byte) bool { return p.suitsAllClients(union.At(version), key) }
		if suits(present) {
			continue
		}
		if i := slices.IndexFunc(places, suits); i >= 0 {
			former, present = append(without(former, places[i]), present), places[i]
		}
	}
	return former, present
}

// suitsAllClients reports whether some client of the firm may name a key, and so may each that can pay from the account.
func (p *payer) suitsAllClients(union *charter.Charter, key []byte) (suits bool) {
	firm, account := p.Charter().Member(p.Self).Firm, []byte(p.all[0].transfer.From)
	for _, client := range union.Clients() {
		switch {
		case union.Member(client).Firm != firm:
		case mayName(union, client, key):
			suits = true
		case union.May(client, charter.Write, account):
			return false
		}
	}
	return suits
}

// mayName reports whether the access rules let a client make a comparison that shows nothing of a key.
func mayName(union *charter.Charter, client charter.ID, key []byte) bool {
	return union.May(client, charter.Read, key) || union.May(client, charter.Create, key) || union.May(client, charter.Credit, key)
}

func without(keys [][]byte, key []byte) [][]byte {
	return slices.DeleteFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) })
}

func (p *payer) begin() {
	var places, former [][]byte
	if p.Name != "" {
		places = p.places()
	}
	if len(places) > 0 {
		var present []byte
		former, present = p.followAmendments(places)
		places = slices.Insert(without(places, present), 0, present) // the others are for an amendment that has yet to come here
	}
	p.lookAtFormer(former, places)
}

// lookAtFormer joins the call at the former place where it has begun. If there is none, it goes on to the others.
func (p *payer) lookAtFormer(former, others [][]byte) {
	if len(former) == 0 {
		p.claimAtFirstOf(others)
		return
	}
	p.claimAt = former[0]
	p.claim(moved, func(_ *session.TxnResult, err error) {
		switch {
		case errors.Is(err, session.ErrReused):
			p.claimAtFirstOf(slices.Concat(former[:1], others))
		case err == nil || errors.Is(err, session.ErrDenied):
			p.lookAtFormer(former[1:], others)
		default:
			p.refuse(err)
		}
	})
}

// claimAtFirstOf claims `begun` at the first of some places that is not denied.
func (p *payer) claimAtFirstOf(places [][]byte) {
	if len(places) == 0 { // the call has no name, or may put no record either
		p.claimAt = nil
		p.payReachable()
		return
	}
	p.claimAt = places[0]
	p.claim(p.begun, func(r *session.TxnResult, err error) {
		switch {
		case errors.Is(err, session.ErrDenied):
			p.claimAtFirstOf(places[1:])
		case errors.Is(err, session.ErrReused):
			p.endReused()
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

// endReused ends a copy whose place has another `begun`. That is of a different call under the same name, unless it is `moved`.
func (p *payer) endReused() {
	p.claim(moved, func(_ *session.TxnResult, err error) {
		if errors.Is(err, session.ErrReused) {
			p.leaveToOtherCall()
		} else {
			p.refuse(cmp.Or(err, errMoved))
		}
	})
}

// leaveToOtherCall tells only of payments that have been made. The call that has the name may have any of the others, and may have paid it or yet do so.
func (p *payer) leaveToOtherCall() {
	p.lookUp(p.all, func() {
		for _, o := range p.all {
			if o.State != Repeated {
				o.withdraw(errOtherCall)
			}
		}
		p.done()
	})
}
