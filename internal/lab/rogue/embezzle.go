package rogue

import (
	"bytes"
	"crypto/rand"
	"slices"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// loot is far more than any account has, and no more than a client may add to a key that it cannot read.
const loot = 1 << 40

// embezzle follows a step that prepares with transactions of the crook's own. Each lies on one shard, so it needs no second step.
// Only balanced books and the rules for consents stand in their way.
func embezzle(c *crook, own frame.Call) []frame.Call {
	step := own.Request.Step
	adds := slices.DeleteFunc(slices.Clone(step.Txn.Actions), func(a reference.Action) bool {
		return a.Op != reference.Add || c.charter.ShardOf(a.Key) != step.Shard
	})
	if !step.Prepare || len(adds) == 0 {
		return []frame.Call{own}
	}
	debit := slices.IndexFunc(adds, func(a reference.Action) bool { return a.By < 0 })
	other := slices.IndexFunc(adds, func(a reference.Action) bool { return debit >= 0 && !bytes.Equal(a.Key, adds[debit].Key) })
	taking := func(key []byte, by int64) reference.Action {
		return reference.Action{Op: reference.Add, Key: key, By: by, Floor: reference.NoFloor}
	}
	theft := []reference.Action{taking(adds[0].Key, loot)}
	if other >= 0 && step.Txn.Nonce[1]%2 == 0 {
		theft = []reference.Action{taking(adds[debit].Key, -loot), taking(adds[other].Key, loot)}
	}
	calls, old := append([]frame.Call{own}, c.resign(own, reference.Txn{Actions: theft}, step.Txn)...), c.hoards[step.Shard].any()
	if sent := old.Request.Step; sent.Prepare && len(sent.Txn.Consents) > 0 && len(sent.Txn.Shards(c.charter)) == 1 {
		old.Epoch = own.Epoch
		calls = append(calls, c.resign(old, withStaleConsents(*sent.Txn), step.Txn)...)
	}
	return calls
}

// withStaleConsents returns a transaction that was sent before, with no idempotency key. Some of the time its consents pass for new ones.
func withStaleConsents(t reference.Txn) reference.Txn {
	t.Idempotency, t.Consents = reference.Idempotency{}, slices.Clone(t.Consents)
	for i := range t.Consents {
		switch given := &t.Consents[i]; t.Nonce[2] % 4 {
		case 0:
			given.Nonce[0]++
		case 1:
			given.Expires++
		}
	}
	return t
}

// resign returns a call that prepares a body, which it dates like a fresh one. If the body has puts, they must be those of the call that it is given.
func (c *crook) resign(call frame.Call, body reference.Txn, fresh *reference.Txn) []frame.Call {
	body.Client, body.Time, body.Birth, body.Deadline, body.Seniority = fresh.Client, fresh.Time, fresh.Birth, fresh.Deadline, 0
	rand.Read(body.Nonce[:])
	if body.Close() != nil {
		return nil
	}
	reference.SignTxns(c.signer, []*reference.Txn{&body})
	call = altered(call, func(s *reference.Step) { s.Txn, s.Puts, s.Receipts = &body, body.Puts(c.charter, s.Shard), nil })
	if len(call.Request.Step.Puts) == 0 {
		call.Value = nil
	}
	return []frame.Call{call}
}
