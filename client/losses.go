package client

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/reference"
)

// A loss says up to which revision a recovery may have given up a shard's writes.
type loss struct {
	base uint64 // its index
	// The revisions of the recovery's date, and of the first version after the base.
	// Until that is seen it is the latest at which the recovery can have been used, since its drafter's clock may have been slow.
	dated, firstNew uint64
}

// lossesOf returns one for each recovery that names a base. A survivor has every write.
// A recovery lapses by wall clocks, of which revisions may be ahead.
func lossesOf(c *charter.Charter, ahead time.Duration) map[charter.Shard][]*loss {
	losses := map[charter.Shard][]*loss{}
	for shard := range charter.Shard(c.Shards()) {
		for _, r := range ranking.Restores(c, shard) {
			dated, lapsed := reference.TimeOf(r.Time), reference.TimeOf(r.Time.Add(closing.RecoveryLapse+r.Lease+ahead))
			losses[shard] = append(losses[shard], &loss{base: r.BaseIndex, dated: uint64(dated), firstNew: uint64(lapsed)})
		}
	}
	return losses
}

// narrow takes a version that the shard has.
func (l *loss) narrow(v *reference.Version) {
	if v.Index > l.base {
		l.firstNew = min(l.firstNew, v.Revision)
	}
}

// mayHave reports whether a transaction of that revision may have lost its part. Its shards prepare within [reference.MaxLife] of that.
// None is too old: the base may have caught the shard still waiting for the outcome, however many later writes it had made.
func (l *loss) mayHave(revision uint64) bool {
	return revision <= max(l.dated, l.firstNew)+uint64(reference.MaxLife)
}
