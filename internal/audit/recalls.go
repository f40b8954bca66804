package audit

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/reference"
)

// What a key's history can say against the result in a write's receipt.
const (
	Unconfirmed = "unconfirmed"
	False       = "false"
)

// Confirm returns one of those, or "" if the result [IsTrueOf] the write. A write that a `recover` has lost looks like one that never applied.
func Confirm(c *charter.Charter, p *evidence.Receipt, result *reference.Result, newest *reference.Version) string {
	switch recovery := c.NewestRecovery(p.Epoch.Shard); {
	case IsTrueOf(&p.Request, result, newest):
		return ""
	case recovery != nil && recovery.Era > p.Epoch.Era:
		return Unconfirmed
	}
	return False
}

// IsTrueOf reports whether all that a result says about a key is true of a write. newest is the key's version at the result's clock, or nil if it had none.
// Only a result that is [reference.Outcome.Recalled] can follow the rules and still fail this.
func IsTrueOf(q *reference.Request, p *reference.Result, newest *reference.Version) bool {
	var record reference.Record
	if newest != nil {
		record = newest.Record()
	}
	switch {
	case p.Changed() && p.Repeated:
		return record.Revision == p.Revision && q.Idempotency.IsSet() && newest.Write.Idempotency == q.Idempotency
	case p.Changed():
		return record.Revision == p.Revision && newest.Transaction() == q.Digest()
	case p.Before != 0 && p.Before != record.Revision:
		return false
	case p.Repeated: // that it had the same operation and condition is only its client's word
		return q.Idempotency.IsSet()
	case !q.MayFollow(record.Revision, record.Exists()):
		return p.Status == reference.Conflict
	}
	return p.Status == reference.OK && q.Op == reference.Delete && !record.Exists()
}
