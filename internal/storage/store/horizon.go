package store

import "quayside.example/ledgerwatch/reference"

// expiry returns that of the stored checkpoint.
func (c *Copy) expiry() *reference.Expiry {
	if c.storedExpiry == nil {
		x, err := reference.ExpiryUnder(source{c}, c.stored.ref)
		c.store.fail(err)
		c.storedExpiry = &x
	}
	return c.storedExpiry
}

// horizon returns what has expired as of the stored checkpoint. The copy drops nothing else, and wants all the rest.
func (c *Copy) horizon() reference.Horizon {
	x := c.expiry()
	if !x.IsKept {
		limits := c.store.checker.Charter().Limits()
		return reference.HorizonBy(limits, c.stored.clock, x.Lateness(limits))
	}
	values := min(x.Values, uint64(c.stored.clock)) // whatever a false state root says
	return reference.Horizon{Values: values, Versions: min(x.Versions, values)}
}

// doubted returns what other copies may have dropped under rules that kept no horizon, and terms that have since been made longer.
func (c *Copy) doubted() reference.Horizon {
	return reference.HorizonBy(c.store.checker.Charter().LeastLimits(0), c.expiry().Since, 0)
}
