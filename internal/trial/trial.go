// Package trial switches between variants, for measuring.
package trial

import (
	"os"
	"strconv"
)

// Int returns the variable TRIAL_name, or 0.
func Int(name string) int { n, _ := strconv.Atoi(os.Getenv("TRIAL_" + name)); return n }
