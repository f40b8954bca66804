package charter

import (
	"fmt"
	"slices"
)

// Upholds reports whether a genuine certificate still counts, given how many signatures it has and how many of those are by councillors in force.
// The keys of the others may have leaked.
//
// From [FourthRules] on it also counts if the council has only grown, so long as it has more signers than can be faulty.
func (c *Charter) Upholds(signers, inForce int) bool {
	return inForce >= c.Quorum() || c.rules >= FourthRules && inForce == signers && inForce > len(c.councillors)-c.Quorum()
}

// ChangesCouncil reports whether the last amendment adds, replaces or removes a councillor. A succession does not: it founds another council.
func (c *Charter) ChangesCouncil() bool {
	return c.Version() > c.founded && !slices.Equal(c.At(c.Version()-1).councillors, c.councillors)
}

// TimeQuorum returns how many of some councillors it takes to tell the union's time. Any two such sets share two: five of eight.
func TimeQuorum(councillors int) int { return (councillors+1)/2 + 1 }

// HandsOverTime reports whether the last amendment's councillors keep the union's time only once a [TimeQuorum] of those before them has stopped.
func (c *Charter) HandsOverTime() bool { return c.ChangesCouncil() && !c.AwaitsUpgrade() }

// CheckHandover returns an error if too many councillors from before the last amendment are absent, or must stop for a new one to start.
// Only those have the table of epochs, and know how far the union's time has come.
func (c *Charter) CheckHandover(absent ...ID) error {
	if !c.ChangesCouncil() {
		return nil
	}
	before, needed, running := c.At(c.Version()-1).councillors, 1, 0
	if c.HandsOverTime() {
		needed = TimeQuorum(len(before))
	}
	for _, old := range before {
		takesItsAddress := func(id ID) bool { return id != old && c.Member(id).Address == c.Member(old).Address }
		if !slices.Contains(absent, old) && !slices.ContainsFunc(c.councillors, takesItsAddress) {
			running++
		}
	}
	if running >= needed {
		return nil
	}
	return fmt.Errorf("%d of the present councillors must run beside the new ones, to hand over their decisions and the union's time, and only %d could: "+
		"start the others, rotate their keys one at a time, or give the new keys other addresses", needed, running)
}
