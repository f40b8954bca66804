//go:build !previous

package replica

// NewestRules is the last version of the rules that this program knows.
const NewestRules = rulesNamingDeleters
