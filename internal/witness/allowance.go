package witness

import "time"

// To compare an old position a witness reads a row of its verified log and hashes through it, a thousand
// entries or more. It costs a member some tens of bytes to ask for that, by a mark, a tip, a receipt,
// a report or a feed. So every firm has one allowance for such work, whichever way it asks.
// It has others for what a stranger can put into its logs, for looking up replies, and for inheriting: see quota.

// What arrives out of order is paid for in the same way, since all that waits behind it must be moved.

// An allowance is counted in hashes.
const (
	allowancePerSecond = 1 << 19
	allowanceSaved     = 1 << 20 // at most
)

// An allowance is when a firm will have paid for all that it has spent. A nil one is this witness's
// own, and has no limit.
type allowance struct{ paidAt time.Duration }

func timeToEarn(cost int) time.Duration {
	return time.Duration(cost) * time.Second / allowancePerSecond
}

// has reports whether more than so much is left.
func (l *allowance) has(cost int, now time.Duration) bool {
	return l == nil || max(l.paidAt, now)+timeToEarn(cost) < now+timeToEarn(allowanceSaved)
}

// movesPerHash is how many elements of a queue are moved in the time of one hash.
const movesPerHash = 8

// payToMove pays for moving so many elements of a queue, and reports whether it could.
func (l *allowance) payToMove(elements int, now time.Duration) bool {
	cost := elements / movesPerHash
	if cost > 0 && !l.has(0, now) {
		return false
	}
	l.spend(cost, now)
	return true
}

func (l *allowance) spend(cost int, now time.Duration) {
	if l != nil && cost > 0 {
		l.paidAt = max(l.paidAt, now) + timeToEarn(cost)
	}
}
