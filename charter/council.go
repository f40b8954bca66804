package charter

import (
	"errors"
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

// CheckHandover returns an error if every councillor from before the last amendment is absent, or must stop for a new one to start. Only those have the table of epochs.
func (c *Charter) CheckHandover(absent ...ID) error {
	if !c.ChangesCouncil() {
		return nil
	}
	for _, old := range c.At(c.Version() - 1).councillors {
		takesItsAddress := func(id ID) bool { return id != old && c.Member(id).Address == c.Member(old).Address }
		if !slices.Contains(absent, old) && !slices.ContainsFunc(c.councillors, takesItsAddress) {
			return nil
		}
	}
	return errors.New("every councillor that runs would have to stop before a new one could learn its decisions: start the others, rotate their keys one at a time, or give the new keys other addresses")
}
