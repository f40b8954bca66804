package tuning

import (
	"os"
	"runtime"
)

// serverProcs is as many processors as a server can use: one goroutine decides, and
// connections, the disk and the collector together take about as much again.
const serverProcs = 4

// ForServer limits a server's processors, unless GOMAXPROCS does. It returns a
// function to tell when the server falls quiet and when it stirs: with one
// processor, a ping wakes fewer threads. Unlike ForGateway it never wakes an idle process.
func ForServer() (quiet func(bool)) {
	procs := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		procs = min(procs, serverProcs)
	}
	runtime.GOMAXPROCS(procs)
	return func(quiet bool) {
		if quiet {
			runtime.GOMAXPROCS(1)
		} else {
			runtime.GOMAXPROCS(procs)
		}
	}
}
