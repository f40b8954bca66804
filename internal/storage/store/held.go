package store

import "quayside.example/ledgerwatch/reference"

// Held returns the newest receipt whose records this copy can work out with no help, or the zero Final.
// After a disaster a shard can begin again from there.
func (c *Copy) Held() (f Final) {
	switch index := c.HeldIndex(); index {
	case 0:
	case c.final.Index:
		f = c.final
	default:
		c.decode("a receipt", c.get(rowFinal, index), f.read)
	}
	return f
}

// HeldIndex returns the index of [Copy.Held], and reads no disk.
func (c *Copy) HeldIndex() uint64 {
	switch i, _ := c.locate(c.ran.Index); {
	case c.diverged:
		return 0
	case i+1 == len(c.line):
		return c.final.Index
	default:
		return c.line[i].settled.index
	}
}

// MayBeginAt reports whether the copy can work out the records at a point with no help, and at no receipt beyond it.
// One that has only entries beyond a gap would lose all that it has, and gain nothing.
func (c *Copy) MayBeginAt(p reference.Point) bool {
	i, _ := c.locate(c.ran.Index)
	return !c.diverged && (p.Index > 0 || !c.hasEntriesAbove(i)) && c.Has(p) && c.HeldIndex() <= p.Index && p.Index <= c.line[i].last.Index
}

// Stretches visits the parts of the line that have no gap, from that with the records on. It gives the point before each, and its last final point.
func (c *Copy) Stretches(yield func(after, final reference.Point) bool) {
	i, _ := c.locate(c.ran.Index)
	for _, s := range c.line[i:] {
		if final, _ := c.PointAt(min(s.last.Index, c.finalIndex())); !yield(s.after, final) {
			return
		}
	}
}

func (c *Copy) hasEntriesAbove(stretch int) bool {
	for _, s := range c.line[stretch+1:] {
		if s.after != s.last {
			return true
		}
	}
	return false
}

// ForgetGap forgets the receipts beyond [Copy.Gap], and any fill towards them, unless it has entries there too.
// A copy that was catching up has only heard of that ledger, which a new era may give up.
func (c *Copy) ForgetGap() {
	if i, _ := c.locate(c.ran.Index); !c.hasEntriesAbove(i) {
		c.GiveUpGap()
	}
}

// GiveUpGap is like [Copy.ForgetGap], but sets aside any entries beyond the gap. It is for a copy whose old records a new era begins with.
func (c *Copy) GiveUpGap() {
	i, _ := c.locate(c.ran.Index)
	if i+1 == len(c.line) {
		return
	}
	if c.line[i].last.Index == 0 {
		c.Delete()
		return
	}
	// Running may never reach the versions that the fill has brought, and they must not bar the next fill.
	c.abandonFill()
	c.fetchedTo = min(c.fetchedTo, c.stored.Index)
	c.voidReplacements()
	for _, s := range c.line[i+1:] {
		for index := s.after.Index + 1; index <= s.last.Index; index++ {
			c.moveAside(index)
		}
	}
	c.line = c.line[:i+1]
	c.store.disk.DeleteRange(numbered(c.prefix(rowFinal), c.Head().Index+1), c.end(rowFinal))
	c.skippedTo, c.final, c.expected = c.Head().Index, Final{}, Final{}
	c.loadFinal()
	c.touch()
}
