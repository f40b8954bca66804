package charter

import (
	"math/bits"
	"time"
)

// HadTurn reports whether one of the shard's turns lies after since and not after now.
// Turns come a period apart, and those of different shards are spread over the period.
// Work that each shard timed from its own start would fall due for all at once.
func (s Shard) HadTurn(period, since, now time.Duration) bool {
	if period <= 0 {
		return true
	}
	// Multiples of the golden ratio stay evenly spread, whichever shards a server has.
	offset, _ := bits.Mul64(uint64(s)*0x9e3779b97f4a7c15, uint64(period))
	return now-since > ((now+time.Duration(offset))%period+period)%period
}
