package session

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// Whether a comparison of a version is safe depends on its shard's recoveries, and a client may hear of one only once the transaction is under way.
// So a shard is never asked to prepare it in an era that is newer than the charter by which that was checked. Members shed a request of an earlier era.

// ErrCheckAgain is the refusal of such a transaction.
var ErrCheckAgain = fmt.Errorf("%w (it compares a version on a shard that has just been recovered)", ErrRefused)

// CheckedBy returns a transaction whose comparisons of versions are known to be safe by a charter.
func CheckedBy(c *charter.Charter, t Txn) Txn {
	t.checkedBy = c
	return t
}

// CountsVersions reports whether it compares the key's version, and asks more than whether the key exists.
func (c *Compare) CountsVersions() bool { return c.Target == reference.FieldVersion && c.Number > 0 }

func (t *Txn) countsVersionsOn(shard charter.Shard) bool {
	return t.checkedBy != nil && slices.ContainsFunc(t.If, func(c Compare) bool { return c.CountsVersions() && t.checkedBy.ShardOf(c.Key) == shard })
}

func (t *coordinator) isUncheckedOn(shard charter.Shard) bool {
	e := t.s.shards[shard].epoch()
	return e != nil && t.txn.countsVersionsOn(shard) && e.Era > t.txn.checkedBy.Version()
}

// withdrawUnchecked follows a shard's new epoch. Those of its steps that may no longer prepare will only ask what has become of their attempts.
func (s *Session) withdrawUnchecked(h *shard) {
	for c := range h.all {
		if p := c.step; p != nil && c.request.Step.Prepare && p.isUncheckedOn(h.id) {
			s.end(c, nil, nil)
			s.txns.paused = append(s.txns.paused, p)
		}
	}
}
