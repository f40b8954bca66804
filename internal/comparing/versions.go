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
func checkVersions(union *charter.Charter, compares []session.Compare) error {
	for _, c := range compares {
		if c.Target != reference.FieldVersion || c.Number <= 0 {
			continue
		}
		isPinned := slices.ContainsFunc(compares, func(other session.Compare) bool {
			return other.Target == reference.FieldRevision && other.Relation == reference.Equal && bytes.Equal(other.Key, c.Key)
		})
		if !isPinned && repeatsVersions(union, union.ShardOf(c.Key)) {
			return fmt.Errorf("%w: the shard of %q was restored before rules 4, so its versions may repeat: compare its revision", session.ErrInvalid, c.Key)
		}
	}
	return nil
}

func repeatsVersions(union *charter.Charter, shard charter.Shard) bool {
	for r := union.NewestRecovery(shard); r != nil; r = union.At(r.Era - 1).NewestRecovery(shard) {
		if r.Survivor == 0 {
			return union.At(r.Era).Rules() < charter.FourthRules
		}
	}
	return false
}
