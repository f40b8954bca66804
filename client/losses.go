package client

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/ranking"
	"quayside.example/ledgerwatch/reference"
)

// A loss is a span of revisions in which a recovery may have given up a shard's writes.
type loss struct {
	base uint64 // its index
	// The revisions of the last version up to the base, of the recovery's date, and of the first version after the base.
	// Until that is seen it is the latest at which the recovery can have been used, since its drafter's clock may have been slow.
	lastKept, dated, firstNew uint64
}

// lossesOf returns one for each recovery that names a base, unless that is a successor's which has every write. A survivor has them all too.
// A recovery lapses by wall clocks, of which revisions may be ahead.
func lossesOf(c *charter.Charter, ahead time.Duration) map[charter.Shard][]*loss {
	losses := map[charter.Shard][]*loss{}
	for shard := range charter.Shard(c.Shards()) {
		for _, r := range ranking.LossyRestores(c, shard) {
			dated, lapsed := reference.TimeOf(r.Time), reference.TimeOf(r.Time.Add(closing.RecoveryLapse+r.Lease+ahead))
			losses[shard] = append(losses[shard], &loss{base: r.BaseIndex, dated: uint64(dated), firstNew: uint64(lapsed)})
		}
	}
	return losses
}

// narrow takes a version that the shard has.
func (l *loss) narrow(v *reference.Version) {
	if v.Index <= l.base {
		l.lastKept = max(l.lastKept, v.Revision)
	} else {
		l.firstNew = min(l.firstNew, v.Revision)
	}
}

// mayHave reports whether a transaction of that revision may have lost its part. Its shards prepare within [reference.MaxLife] of that.
func (l *loss) mayHave(revision uint64) bool {
	const slack = uint64(reference.MaxLife)
	return revision+slack >= l.lastKept && revision <= max(l.dated, l.firstNew)+slack
}
