package tuning

import (
	"os"
	"runtime"
	"strconv"
)

// useProcessors has the process run on so many processors, or on all that it may use if those are fewer, and returns how many that is.
// What it may use is asked each time, since an affinity or a quota can change while the process lives.
func useProcessors(wanted int) int {
	allowed, err := strconv.Atoi(os.Getenv("GOMAXPROCS"))
	switch {
	case err == nil && allowed > 0:
		runtime.GOMAXPROCS(min(wanted, allowed))
	case wanted < runtime.GOMAXPROCS(0):
		runtime.GOMAXPROCS(wanted)
	default:
		// Go then follows such changes by itself, until a number is set again.
		if runtime.SetDefaultGOMAXPROCS(); wanted < runtime.GOMAXPROCS(0) {
			runtime.GOMAXPROCS(wanted)
		}
	}
	return runtime.GOMAXPROCS(0)
}
