// Package trial lets the environment switch between variants, so that one build can measure them all. It is temporary.
package trial

import (
	"os"
	"strconv"
	"time"
)

// Int returns the variable TRIAL_name if it is set and applies, or else usual.
func Int(name string, usual int, applies bool) int {
	if n, err := strconv.Atoi(os.Getenv("TRIAL_" + name)); err == nil && applies {
		return n
	}
	return usual
}

// On reports whether a variant has not been switched off with 0.
func On(name string) bool { return Int(name, 1, true) != 0 }

// Micros is Int for a time in microseconds.
func Micros(name string, usual time.Duration) time.Duration {
	return time.Duration(Int(name, int(usual.Microseconds()), true)) * time.Microsecond
}
