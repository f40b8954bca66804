//go:build previous

package replica

// NewestRules is the last version of the rules that this program knows. The tag `previous` builds the
// program as it was before its last rules were written, from which the lab rehearses an upgrade.
const NewestRules = rulesNamingDeleters - 1
