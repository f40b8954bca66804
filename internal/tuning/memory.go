package tuning

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// beyondRuntime is what a process holds that Go's runtime does not count: the program's own
// pages, and some slack, since the runtime's limit is one that it aims at and may pass.
const beyondRuntime = 64 << 20

// LimitMemory has the collector keep the process's resident memory under limit, of which
// foreign bytes are allocated by C code. The collector runs more often as the limit nears,
// but can free only garbage: what is live must be bounded by whoever holds it.
func LimitMemory(limit, foreign int) {
	debug.SetMemoryLimit(int64(limit - limit/16 - foreign - beyondRuntime))
}

// MakeRoom collects the garbage now if so many more bytes would not fit under the limit. Otherwise whoever allocates
// tens of MiB at a time can do so again and again while one collection is under way.
func MakeRoom(bytes int) {
	samples := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	limit, used := samples[0].Value.Uint64(), samples[1].Value.Uint64()-samples[2].Value.Uint64()-samples[3].Value.Uint64()
	if used+uint64(bytes) > limit {
		runtime.GC()
	}
}
