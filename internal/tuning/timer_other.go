//go:build !linux

package tuning

import "time"

// StartTimer returns a function that reads how long has passed since.
func StartTimer() func() time.Duration {
	start := time.Now()
	return func() time.Duration { return time.Since(start) }
}
