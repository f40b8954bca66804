package lab

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
)

// A node is a server, councillor or gateway on this host, through all its runs.
type node struct {
	name, firm string
	site       string
	address    string // a server's, or a gateway's for HTTP
	etcd       string
	pprof      string
	rogue      bool
	command    []string
	procs      int

	fault sync.Mutex // held while a fault is made on it
	// Changed only with that lock and the union's mu held.
	run    *process // the latest
	paused bool
}

func (u *Union) newNode(c *charter.Charter, m *charter.Member, command ...string) *node {
	name := labName(c, m)
	n := &node{name: name, firm: c.FirmName(m.Firm), site: m.Site, address: m.Address}
	n.command = append(command, "--charter", u.CharterFile(), "--data", u.DataDir(name))
	if u.hasRoutes(m.Name) {
		n.command = append(n.command, "--routes", u.RoutesFile(m.Name))
	}
	if m.Role == charter.Councillor {
		n.procs = councillorProcs
	} else {
		n.command = append(n.command, "--key", u.KeyFile(name))
	}
	return n
}

// stagger waits for the turn of one of many launches. Hundreds of servers that start
// and open their epochs at once would swamp the machine.
func stagger(ctx context.Context, turn int) error {
	const atOnce = 64
	if turn < atOnce {
		return nil
	}
	return Sleep(ctx, time.Second/time.Duration(runtime.NumCPU()))
}

// launch starts a new run of a node.
func (u *Union) launch(n *node) error {
	cmd := exec.Command(n.command[0], n.command[1:]...)
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", n.procs))
	u.mu.Lock()
	defer u.mu.Unlock()
	run, err := spawn(cmd, u.LogFile(n.name), func(p *process) { u.ended(n, p) })
	if err != nil {
		return fmt.Errorf("cannot start %s: %w", n.name, err)
	}
	n.run, n.paused = run, false
	return u.publish()
}

// ended records a run that ended unasked, or failed while stopping. Nothing
// restarts the node, since that would hide the crash.
func (u *Union) ended(n *node, p *process) {
	if p.doomed.Load() && p.cmd.ProcessState.ExitCode() <= 0 {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.log.Warn("a process ended by itself", "name", n.name, "how", p.cmd.ProcessState, "log", u.LogFile(n.name))
	if len(u.crashes) < len(u.servers) {
		u.crashes = append(u.crashes, fmt.Errorf("%s ended by itself (%v); %s", n.name, p.cmd.ProcessState, lastWords(u.LogFile(n.name))))
	}
	if err := u.publish(); err != nil {
		u.log.Warn("cannot keep lab.json current", "why", err)
	}
}

func (n *node) state() string {
	switch {
	case !n.run.alive():
		return "down"
	case n.paused:
		return "paused"
	}
	return "running"
}
