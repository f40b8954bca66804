package comparing

import (
	"bytes"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// checkVersions refuses a comparison that could hold for another value than its caller has read.
// A key's versions come again after a restore under rules before 4. It is safe to ask whether the key exists, or to compare its revision too.
// So is a version that has leapt at a later restore. That restore makes no other safe, as a key keeps its version until its next put.
func checkVersions(union *charter.Charter, txn session.Txn) error {
	for _, c := range txn.If {
		if !c.CountsVersions() || uint64(c.Number) >= reference.FirstCountIn(1) {
			continue
		}
		if !isPinned(txn, c.Key, reference.FieldRevision) && repeatsVersions(union, union.ShardOf(c.Key)) {
			return refuseVersion(txn, fmt.Sprintf("the shard of %q was restored before rules 4, so its versions may repeat: compare its revision", c.Key))
		}
	}
	return nil
}

func isPinned(txn session.Txn, key []byte, by reference.Field) bool {
	return slices.ContainsFunc(txn.If, func(c session.Compare) bool {
		return c.Target == by && c.Relation == reference.Equal && bytes.Equal(c.Key, key)
	})
}

// refuseVersion does not say "no effect" of what may be a repeat, since no shard has looked for its memo or its record.
func refuseVersion(txn session.Txn, why string) error {
	if txn.IdempotencyKey != "" && txn.Writes() || len(txn.Consents) > 0 && len(txn.Records()) > 0 {
		return fmt.Errorf("%w (%s. This copy did nothing, but an earlier one may have applied: read the record first)", session.ErrStaysUnknown, why)
	}
	return fmt.Errorf("%w: %s", session.ErrInvalid, why)
}

func repeatsVersions(union *charter.Charter, shard charter.Shard) bool {
	for r := union.NewestRecovery(shard); r != nil; r = union.At(r.Era - 1).NewestRecovery(shard) {
		if r.Survivor == 0 && union.At(r.Era).Rules() < charter.FourthRules {
			return true
		}
	}
	return false
}
