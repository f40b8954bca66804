package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	leastMemoryMiB = 384 // that a server accepts
	// largeKeys of 1 MiB leave each of four servers more records than that.
	largeKeys = 600
	// tickBytes is room for one entry that holds no request.
	tickBytes = 160
)

// outgrowMemory stores more than fits in a server's memory. Every firm then reads it all at once, while a server fetches it anew.
func outgrowMemory(t *trial) {
	value := make([]byte, 1<<20)
	for i := range value {
		value[i] = byte(t.rng.Uint32())
	}
	var answered atomic.Int64
	call := func(op string, n int) (isAnswered bool) {
		ctx, cancel := context.WithTimeout(t.ctx, callTimeout)
		defer cancel()
		c := &Call{Op: op, Key: fmt.Sprint(unrecorded, n%largeKeys), IfRev: always}
		if t.gateways[n%len(t.gateways)].byEtcd(ctx, c, value, nil); c.answered() {
			answered.Add(1)
		}
		return c.answered()
	}
	flood := func(op string, callers, calls int) {
		var wg sync.WaitGroup
		end := t.now() + 3*minute
		for caller := range callers {
			wg.Go(func() {
				for n := caller; n < calls && t.now() < end && sleep(t.ctx, 10*time.Millisecond); {
					if call(op, n) {
						n += callers
					}
				}
			})
		}
		if wg.Wait(); answered.Swap(0) < int64(calls) {
			must(fmt.Errorf("the flood of %ss did not end", op))
		}
		t.judgeMemory()
	}
	flood("put", 64, largeKeys)
	t.loseDisks(false, "s2")
	t.do("start", "s2")
	flood("get", 512, 4*largeKeys)
	t.settle()
	t.judgeMemory()
}

// judgeMemory goes by the most that the kernel has seen each server hold.
func (t *trial) judgeMemory() {
	most := 0
	for _, pid := range t.serverPids() {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		must(err)
		var kib int
		_, figure, _ := strings.Cut(string(status), "VmHWM:")
		_, err = fmt.Sscan(figure, &kib)
		must(err)
		most = max(most, kib>>10)
	}
	t.note("a server has held up to %d MiB", most)
	t.rule(thrifty, most <= leastMemoryMiB, "a server has held %d MiB, with a limit of %d", most, leastMemoryMiB)
}

func (t *trial) serverPids() (pids []int) {
	var lab struct{ Servers []struct{ Pid int } }
	file, err := os.ReadFile(t.path("lab.json"))
	must(err)
	must(json.Unmarshal(file, &lab))
	for _, s := range lab.Servers {
		pids = append(pids, s.Pid)
	}
	return pids
}

// idle measures how fast the ledgers grow with no calls.
func idle(t *trial) {
	t.pass(5) // so that the status is from after the last call
	since, before := t.now(), t.view().logBytes()
	t.pass(30)
	rate := float64(t.view().logBytes()-before) / (t.now() - since).Seconds() / float64(3*t.shards)
	t.rule(thrifty, rate >= 0 && rate <= tickBytes, "an idle ledger grows by %.0f bytes a second", rate)
}
