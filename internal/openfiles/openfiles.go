// Package openfiles divides the files that a process may open, so that others' connections leave it those that its disk needs.
package openfiles

// Share returns one of so many equal parts of them, as the limit is now.
func Share(parts int) int { return max(limit()/parts, 1) }
