package server

import "time"

// After an outage, building and checking self-contained segments costs about as much as the serving
// that was missed. On a machine with little to spare that can take longer than the next
// outage takes to come, and shards wait for it. Most of the cost of serving goes by the
// number of batches. So while that work is short of processors, the batch interval is long.

// cpuStarvation compares the processor time that a server gets with what its jobs alone could use.
type cpuStarvation struct {
	starving      bool
	since, looked time.Duration
	used, wanted  time.Duration // by since; and from then on
}

// look takes the processor time used so far, or 0 if that is unknown, and how many jobs are running.
func (h *cpuStarvation) look(now, used time.Duration, jobs int) {
	h.wanted += time.Duration(jobs) * min(now-h.looked, 2*TickEvery)
	if h.looked = now; now-h.since >= starvationSpan {
		h.starving = used > 0 && h.wanted > (now-h.since)/2 && used-h.used < h.wanted*7/8
		h.since, h.used, h.wanted = now, used, 0
	}
}
