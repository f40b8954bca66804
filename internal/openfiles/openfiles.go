// Package openfiles divides the files that a process may open, so that others' connections leave it those that its disk needs.
package openfiles

import "fmt"

// Share returns one of so many equal parts of them, as the limit is now.
func Share(parts int) int { return max(limit()/parts, 1) }

// Beyond returns how many are left once the process has those that it needs itself, or an error if that is under a least number.
func Beyond(own, least int) (int, error) {
	if limit() < own+least {
		return 0, fmt.Errorf("this process may open only %d files, and needs at least %d: raise `ulimit -n`", limit(), own+least)
	}
	return limit() - own, nil
}
