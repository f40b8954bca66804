package clock

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// A list is the councillors of some versions of the charter. Replies count together only under one list.
type list struct {
	version int // the first with these councillors
	members []charter.ID
}

func listOf(c *charter.Charter) list {
	for founded := c.Founding().Version(); c.Version() > founded && !c.ChangesCouncil(); {
		c = c.At(c.Version() - 1)
	}
	return list{c.Version(), c.Councillors()}
}

// listsOf returns a charter's lists, oldest first, from the last that takes over from no other.
func listsOf(c *charter.Charter) []list {
	l := listOf(c)
	isRestarted := !c.StartOfTime().Equal(c.At(l.version).StartOfTime()) // as when too few of the list before were left to hand over
	if !c.At(l.version).HandsOverTime() || isRestarted {
		return []list{l}
	}
	return append(listsOf(c.At(l.version-1)), l)
}

func (l list) quorum() int { return charter.TimeQuorum(len(l.members)) }

// above returns the least of the times that a quorum of them does not exceed. It sorts them.
func (l list) above(times []reference.Time) (t reference.Time, ok bool) {
	if len(times) < l.quorum() {
		return 0, false
	}
	slices.Sort(times)
	return times[l.quorum()-1], true
}

// below returns the greatest of the times that a quorum of them has reached, or 0. It sorts them.
func (l list) below(times []reference.Time) reference.Time {
	if len(times) < l.quorum() {
		return 0
	}
	slices.Sort(times)
	return times[len(times)-l.quorum()]
}
