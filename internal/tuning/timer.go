package tuning

import "time"

// BendTimer is given each new timer, and returns the one to use. Only the lab's program replaces it, to make timers run at a wrong rate.
var BendTimer = func(timer func() time.Duration) func() time.Duration { return timer }

// StartTimer returns a function that reads how long has passed since.
func StartTimer() func() time.Duration { return BendTimer(startTimer()) }
