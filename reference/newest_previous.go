//go:build previous

package reference

// NewestRules is the last version of the rules that this program knows. The tag `previous` builds the
// program as it was before its last rules were written, from which the lab rehearses an upgrade.
// The tag is off by default, as that program cannot follow the last switch of rules. Set it only for the rehearsal. There is no gain
// to measure (journal/upgrades.md).
const NewestRules = rulesTrueSteps - 1
