package disk

import (
	"sync/atomic"
	"time"
)

// slowRead is longer than a read of the operating system's cache takes, and
// shorter than a read of a device. Each byte may take copyTime besides.
const slowRead, copyTime = 30 * time.Microsecond, time.Nanosecond

// A waitGauge tells whether reads go to the device, from how long they take. On a crowded machine a few are slow
// for other reasons. So it takes a run of them, and more than one in slowWeight. Any goroutine may use it, and a lost update does no harm.
type waitGauge struct{ level atomic.Int32 }

const slowWeight, waitingLevel, highestLevel = 16, 8 * slowWeight, 256 * slowWeight

func (g *waitGauge) note(slow bool) {
	if level := g.level.Load(); slow {
		g.level.Store(min(level+slowWeight, highestLevel))
	} else if level > 0 {
		g.level.Store(level - 1)
	}
}

func (d *fileDisk) ReadsWait() bool { return d.waits.level.Load() >= waitingLevel }
