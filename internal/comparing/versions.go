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
// Before rules 4, a key's versions come again after a restore. It is safe to ask whether the key exists, or to compare its revision too.
func checkVersions(union *charter.Charter, compares []session.Compare) error {
	for _, c := range compares {
		if union.Rules() >= charter.FourthRules || c.Target != reference.FieldVersion || c.Number <= 0 {
			continue
		}
		isPinned := slices.ContainsFunc(compares, func(other session.Compare) bool {
			return other.Target == reference.FieldRevision && other.Relation == reference.Equal && bytes.Equal(other.Key, c.Key)
		})
		if !isPinned && wasRestored(union, union.ShardOf(c.Key)) {
			return fmt.Errorf("%w: the shard of %q has been restored, so that before rules 4 its versions may repeat: compare its revision", session.ErrInvalid, c.Key)
		}
	}
	return nil
}

func wasRestored(union *charter.Charter, shard charter.Shard) bool {
	for r := union.NewestRecovery(shard); r != nil; r = union.At(r.Era - 1).NewestRecovery(shard) {
		if r.Survivor == 0 {
			return true
		}
	}
	return false
}
