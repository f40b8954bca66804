//go:build linux && !amd64

package tuning

import "time"

func quickestRawTimer() func() time.Duration { return askKernel }
