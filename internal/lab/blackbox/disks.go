package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// How a disk is lost.
type loss int

const (
	empty   loss = iota
	copied       // it goes back to a copy of the running server's
	planned      // it goes back to a copy that was taken at a planned stop
)

func (t *trial) prepare(l loss, nodes ...string) {
	if l != empty {
		t.saveDisks(l == planned, nodes...)
	}
}

// eachDisk loses one disk after another, waiting between them as the documents ask.
func eachDisk(l loss) func(*trial) {
	return func(t *trial) {
		t.prepare(l, "s1")
		for i, s := range t.names() {
			if i > 0 {
				t.prepare(l, s)
			}
			t.pass(3)
			t.loseDisks(l != empty, s)
			t.do("start", s)
			if !t.settle() {
				return
			}
		}
	}
}

// amnesia has writes reach two members and a stand-in. One of those members loses its disk,
// and meets only the server that was replaced. Both may believe that they still sit in the earlier epoch.
func amnesia(l loss) func(*trial) {
	return func(t *trial) {
		for _, unseen := range []bool{false, true} {
			s := t.shuffled()
			forgets, lags := s[0], s[1]
			t.reach("the two share a shard", func() bool { return t.sharedBy(2, forgets, lags) != nil })
			t.prepare(l, forgets)
			t.pass(t.rng.Float64())
			t.fault("partition", lags)
			if t.replaced(lags); unseen { // the one that lags then has nothing to show that the disk is old
				t.prepare(l, forgets)
			}
			t.pass(3)
			t.replaced(lags)
			t.do("pause", t.others(forgets, lags)...)
			t.loseDisks(l != empty, forgets)
			t.fault("heal")
			t.do("start", forgets)
			t.pass(10)
			if t.mend(); !t.settle() {
				return
			}
		}
	}
}

// loseTogether loses several disks at once, while the other servers are out of reach.
func loseTogether(l loss, servers ...string) func(*trial) {
	return func(t *trial) {
		var savedAt time.Duration
		if l != empty {
			savedAt = t.now()
		}
		t.prepare(l, servers...)
		t.pass(8)
		t.reach("they share a shard", func() bool { return t.sharedBy(len(servers), servers...) != nil })
		for _, shard := range t.sharedBy(3, servers...) {
			t.forfeit[shard] = savedAt
		}
		t.do("pause", servers...) // or one would be replaced before the next had died
		t.loseDisks(l != empty, servers...)
		others := t.others(servers...)
		if len(others) > 1 {
			t.fault("partition", strings.Join(others, ","))
		}
		t.do("start", servers...)
		t.pass(15)
	}
}

// twoPlannedAlone copies two disks at a planned stop while the other servers are down, and later goes back to them.
func twoPlannedAlone(t *trial) {
	t.do("kill", "s3", "s4")
	t.pass(8)
	t.saveDisks(true, "s1", "s2")
	t.mend()
	t.settle()
	t.pass(4)
	t.fault("partition", "s3,s4")
	t.loseDisks(true, "s1", "s2")
	t.do("start", "s1", "s2")
	t.pass(15)
}

// twoUnseen wipes one disk and rolls another back, to a time when the third member had already been replaced.
// Only a stand-in then has the newest writes.
func twoUnseen(t *trial) {
	t.fault("partition", "s3")
	t.replaced("s3")
	t.pass(3)
	t.saveDisks(false, "s2")
	t.pass(5)
	t.do("pause", "s1", "s2")
	t.loseDisks(true, "s2")
	t.loseDisks(false, "s1")
	t.mend()
	t.pass(12)
}

// twoInTurn wipes a second disk just after the first has rejoined, while the third home server is behind.
func twoInTurn(t *trial) {
	t.fault("partition", "s3")
	t.replaced("s3")
	t.pass(8)
	t.loseDisks(false, "s1")
	t.mend()
	t.pass(t.rng.Float64())
	t.loseDisks(false, "s2")
	t.do("start", "s2")
	t.pass(12)
}

// largeValues sends a burst of the largest values while a server is paused, and then has them refilled.
func largeValues(t *trial) {
	t.do("pause", fmt.Sprint("s", 1+t.rng.IntN(3)))
	var wg sync.WaitGroup
	for i := range 150 {
		wg.Go(func() {
			t.do1(t.gateways[i%len(t.gateways)], &Call{Door: []string{"http", "etcd"}[i/4%2], Op: "put", Key: fmt.Sprint(prefix, "large-", i), Size: 1 << 20})
		})
	}
	wg.Wait()
	if t.mend(); t.settle() {
		t.loseDisks(false, fmt.Sprint("s", 1+t.rng.IntN(3)))
	}
}

// damage changes a bit in a file of a server that is down, runs it for a while if it will, and replaces the disk.
func damage(t *trial) {
	for range 6 {
		s := fmt.Sprint("s", 1+t.rng.IntN(3))
		t.do([]string{"kill", "stop"}[t.rng.IntN(2)], s)
		files, _ := filepath.Glob(t.path("data", s, []string{"*.batches", valueFiles, "*.[sl][so][tg]"}[t.rng.IntN(3)]))
		name := files[t.rng.IntN(len(files))]
		file, err := os.ReadFile(name)
		must(err)
		if used := len(bytes.TrimRight(file, "\x00")); used > 0 {
			at := used - 1 - t.rng.IntN(min(used, []int{2000, used}[t.rng.IntN(2)]))
			file[at] ^= 1 << t.rng.IntN(8)
			must(os.WriteFile(name, file, 0o644))
			t.note("damaged byte %d of %d in %s", at, used, name)
		}
		t.mayStop[s] = true
		t.tryToStart(s)
		t.pass(5)
		t.loseDisks(false, s)
		if t.do("start", s); !t.settle() {
			return
		}
	}
}

// rot spoils every value on one disk. The server must stop, and no read may return such a value.
func rot(t *trial) {
	t.do("stop", "s1")
	files, err := filepath.Glob(t.path("data", "s1", valueFiles))
	must(err)
	for _, name := range files {
		file, err := os.ReadFile(name)
		must(err)
		must(os.WriteFile(name, bytes.ReplaceAll(file, []byte(marker), bytes.ToLower([]byte(marker))), 0o600))
	}
	t.mayStop["s1"] = true
	t.tryToStart("s1")
	t.rule(damageStops, t.within(minute, func() bool { return t.logged("s1", "damaged") }), "a server whose values have rotted must say so")
	t.loseDisks(false, "s1")
}

// interlude has a server come back on a disk that is older than every ledger, while a peer is away, and then crashes all.
func interlude(t *trial) {
	t.prepare(copied, "s1")
	t.pass(25)
	t.loseDisks(true, "s1")
	t.do("start", "s1")
	t.do("pause", "s3")
	t.pass(10)
	t.fault("partition", "s1")
	t.pass(4)
	t.do("kill", t.names()...)
}

// moveAndLose keeps s1 away until its stand-ins fill, and loses disks as soon as the first of them is seen to.
func moveAndLose(servers ...string) func(*trial) {
	return func(t *trial) {
		seats := len(t.sharedBy(1, "s1"))
		t.do("kill", "s1")
		filling := t.within(minute, func() bool {
			v, standIns := t.view(), 0
			for _, d := range v.StandIns {
				standIns += len(d.Shards)
			}
			return v.server("s1").Seats == 0 && v.Serving == t.shards && (len(v.Filling) > 0 || standIns < seats)
		})
		t.rule(threeMembers, filling, "60 s after s1 was killed, none of its stand-ins fills")
		t.loseDisks(false, servers...)
		t.do("start", servers...)
		t.pass(15)
	}
}

func drainAndWipe(t *trial) {
	t.amend("drain-server s1")
	t.pass(3 * t.rng.Float64())
	t.loseDisks(false, "s2")
	t.do("start", "s2")
	t.pass(10)
}
