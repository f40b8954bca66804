//go:build !previous

package reference

// NewestRules is the last version of the rules that this program knows.
const NewestRules = rulesTrueSteps
