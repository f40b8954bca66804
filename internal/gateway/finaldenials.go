package gateway

import (
	"bytes"
	"net/http"
	"slices"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// A shard keeps no idempotency record of a denial. So a copy that a proxy had sent to another gateway could arrive after a grant, or once
// a quota has room, and make what its caller has heard was denied. Behind a proxy, a denial therefore first uses up the write's idempotency key.
// Not every denial can, so deploy/nginx.conf also passes on no 403 while an earlier gateway may still have the write.

var (
	errDeniedBefore = Denied.Because("denied: an earlier request with this idempotency key was denied, and that is final: to try again, give a new one")
	errOtherCopy    = Unknown.Because("outcome unknown: this copy was denied, but another with its idempotency key has ended: send it again, or read its keys")
)

// finally returns the problem with which a write ends. Under rules 5, a firm with no right at all to the write's lowest key cannot make a denial final.
func (c *call) finally(r *http.Request, write *client.Txn, problem *Problem) *Problem {
	isReused := problem != nil && problem.Reason == errReused.Reason
	isDenied := problem != nil && problem.Outcome == Denied
	if !isReused && !isDenied || !failsOver(r) || write.IdempotencyKey == "" || !write.Writes() {
		return problem
	}
	for _, claim := range c.claimsOfDenial(write) {
		if isReused {
			claim = session.Tentative(claim) // it only looks
		}
		result, failure := await(func(then func(*client.TxnResult, *Problem)) { c.sendTxn(claim, nil, then) })
		switch {
		case failure == nil && isReused && result.Repeated:
			return errDeniedBefore
		case failure == nil || isReused:
			return problem
		case failure.Reason == errReused.Reason:
			return errOtherCopy
		case failure.Outcome != Denied && failure.Outcome != Invalid:
			return Refused.Because("%v (this copy was denied, but that could not be made final); it is safe to send again", client.ErrRefused)
		}
	}
	return problem
}

// claimsOfDenial returns transactions that only store a write's idempotency key where the write would, in the order to try.
// A comparison would hold up an account's payments. So if it may, the claim names an account by an add that never happens, and compares the next key.
func (c *call) claimsOfDenial(write *client.Txn) []client.Txn {
	home, _ := write.Homes(c.charter(), c.self.ID)
	claim := func(key []byte) client.Txn { return session.Claim(key, write.IdempotencyKey, []byte("denied")) }
	addsToHome := func(a client.Action) bool { return a.Kind == client.Add && bytes.Equal(a.Key, home) }
	if !slices.ContainsFunc(slices.Concat(write.Then, write.Else), addsToHome) {
		return []client.Txn{claim(home)}
	}
	beside := claim(append(slices.Clip(home), 0))
	beside.Then = []client.Action{{Kind: client.Add, Key: home, Floor: reference.NoFloor}}
	return []client.Txn{beside, claim(home)}
}
