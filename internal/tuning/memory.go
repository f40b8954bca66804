package tuning

import "runtime/debug"

// beyondRuntime is what a process holds that Go's runtime does not count: the program's own
// pages, and some slack, since the runtime's limit is one that it aims at and may pass.
const beyondRuntime = 64 << 20

// LimitMemory has the collector keep the process's resident memory under limit, of which
// foreign bytes are allocated by C code. The collector runs more often as the limit nears,
// but can free only garbage: what is live must be bounded by whoever holds it.
func LimitMemory(limit, foreign int) {
	debug.SetMemoryLimit(int64(limit - limit/16 - foreign - beyondRuntime))
}
