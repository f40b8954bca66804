//go:build !unix

package tuning

import "time"

// ProcessorTime returns what this process has used, or 0 if the system does not say.
func ProcessorTime() time.Duration { return 0 }

// PeakMemory returns 0.
func PeakMemory() uint64 { return 0 }
