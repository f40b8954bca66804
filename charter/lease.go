package charter

import (
	"fmt"
	"time"
)

// From version 4 of the rules on, a member serves only while it holds a lease from the councillors. A `recover` with a base outlasts those.

// The term "lease": its default, and its bounds.
const (
	DefaultLease  = 10 * time.Minute
	ShortestLease = 5 * time.Second
	LongestLease  = day
)

// HasLeases reports whether members need one.
func (c *Charter) HasLeases() bool { return c.rules >= FourthRules }

// LeaseQuorum returns how many councillors grant a lease: so many that an honest one is among any [Charter.Quorum]. That is five of eight.
func (c *Charter) LeaseQuorum() int { return 2*(len(c.councillors)-c.Quorum()) + 1 }

// LeasesLast returns how long a lease can last whose holder knows some version from one on, by another machine's timer. That may run a sixteenth faster.
func (c *Charter) LeasesLast(since int) time.Duration {
	longest := c.limits.Lease
	for _, then := range c.past[min(since, len(c.past)):] {
		if then.HasLeases() {
			longest = max(longest, then.limits.Lease)
		}
	}
	return longest + longest/16
}

func (t *terms) checkLease() error {
	switch lease := t.limits.Lease; {
	case t.rules < FourthRules:
		return fmt.Errorf("a lease needs version %d of the rules: switch to that first", FourthRules)
	case lease < ShortestLease || lease > LongestLease:
		return fmt.Errorf("a lease of %v is out of bounds: choose from %v to %v", lease, ShortestLease, LongestLease)
	}
	return nil
}
