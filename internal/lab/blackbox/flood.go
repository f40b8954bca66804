package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"time"
)

// flood has two firms ask for more than the servers can give, one with three times as
// many callers as the other, while the two other firms go on as before.
func (u *union) flood(*rand.Rand) {
	// With one processor between them it is the servers that run short, and not their callers.
	allowed := regexp.MustCompile(`Cpus_allowed_list:\s*((\d+)\S*)`).FindStringSubmatch(string(must(os.ReadFile("/proc/self/status"))))
	u.confine(allowed[2])
	defer u.confine(allowed[1])
	var callers sync.WaitGroup
	from := u.now()
	to := from + 15*time.Second
	for door, n := range []int{6000, 2000} {
		for caller := range n {
			callers.Go(func() {
				sleep(float64(caller) / float64(n))
				for turn := 0; u.now() < to; turn++ {
					c := &call{Door: door, Etcd: true, Kind: "put", Key: fmt.Sprintf("once/%d/%d/%d", door, caller, turn)}
					u.load.do(c, fmt.Append(nil, secret, c.Key), 2*time.Second)
				}
			})
		}
	}
	var lag float64
	var doubts []string
	for ; u.now() < to; sleep(1) {
		lag, doubts = max(lag, u.view(2).Lag), append(doubts, u.mistrusted()...)
	}
	callers.Wait()

	var served, shed, doubted [4]int
	var starved []*call
	for _, c := range u.load.calls() {
		switch {
		case c.Began < from+3*time.Second || c.Began > to-2*time.Second: // while the flood rises and falls
		case c.answered():
			served[c.Door]++
		case c.Door >= 2:
			starved = append(starved, c)
		case c.Outcome == "refused" && strings.Contains(c.Error, "overloaded"):
			shed[c.Door]++
		case c.doubtful():
			doubted[c.Door]++
		}
	}
	u.verdict(served[0] > 0 && 2*max(served[0], served[1]) <= 3*min(served[0], served[1]), "firms that flood get equal shares", "%v answered", served[:2])
	// The smaller flooder may have no excess, but the other's refusals must not hide its doubts.
	u.verdict(shed[0] > 100 && doubted[0] < shed[0] && doubted[1] < max(1, shed[1]), "the excess is refused early", "%v refused as overloaded, and %v in doubt", shed[:2], doubted[:2])
	u.verdict(len(starved) == 0 && min(served[2], served[3]) > 0, "a flood fails no call of another firm", "%v answered, %d not %v", served[2:], len(starved), few(starved))
	u.verdict(lag < 10 && doubts == nil, "R12 a flood gets nobody suspected, and the audit keeps up", "worst lag %.1f s %v", lag, few(doubts))
}

// confine holds all servers to some processors, given as taskset takes them.
func (u *union) confine(processors string) {
	for _, s := range u.Servers {
		check(exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", processors, fmt.Sprint(s.Pid)).Run())
	}
}
