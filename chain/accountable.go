//go:build !unaccountable

package chain

// Accountable is true in every program but those that ledgerwatch-lab builds for
// itself, to measure what accountability costs. It is a constant, so the real
// program holds no code for the other case, and has no way to reach it.
const Accountable = true
