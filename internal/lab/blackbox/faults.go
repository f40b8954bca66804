package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
)

func (t *trial) fault(args ...string) {
	_, _, err := t.run("ledgerwatch-lab", append([]string{"fault", "--dir", t.dir}, args...)...)
	t.note("%s", strings.Join(args, " "))
	must(err)
}

// mend ends every fault.
func (t *trial) mend() {
	if t.elsewhere != "" {
		return
	}
	t.fault("heal")
	cures := map[string][]string{}
	for node, action := range t.ailing {
		if cure := map[string]string{"kill": "start", "stop": "start", "pause": "resume"}[action]; cure != "" && !t.evicted[node] {
			cures[cure] = append(cures[cure], node)
		}
	}
	for cure, nodes := range cures {
		t.do(cure, nodes...)
	}
}

func (t *trial) copyDir(from, to string) {
	must(os.RemoveAll(to))
	if out, err := exec.Command("cp", "-a", "--sparse=always", from, to).CombinedOutput(); err != nil {
		must(fmt.Errorf("cp: %w: %s", err, out))
	}
}

// saveDisks copies the disks of nodes that are paused, or else stopped as planned, and lets them go on.
func (t *trial) saveDisks(planned bool, nodes ...string) {
	halt, goOn := "pause", "resume"
	if planned {
		halt, goOn = "stop", "start"
	}
	t.do(halt, nodes...)
	for _, node := range nodes {
		t.copyDir(t.path("data", node), t.path("old-"+node))
	}
	t.note("copied the disks of %v", nodes)
	t.do(goOn, nodes...)
}

// loseDisks kills nodes, and leaves each with an empty disk or the one that was saved.
func (t *trial) loseDisks(old bool, nodes ...string) {
	t.do("kill", nodes...)
	for _, node := range nodes {
		must(os.RemoveAll(t.path("data", node)))
		if t.lostDisk[node] = true; old {
			t.copyDir(t.path("old-"+node), t.path("data", node))
		}
	}
	t.note("%v lost their disks (old copies: %v)", nodes, old)
}

func (t *trial) tryToStart(server string) {
	_, _, err := t.run("ledgerwatch-lab", "fault", "--dir", t.dir, "start", server)
	t.note("started %s, which may refuse: %v", server, err)
}

// reroute has a member dial a server at another address, or with none at the charter's.
func (t *trial) reroute(member, server, address string) {
	routes := "{}"
	if address != "" {
		routes = fmt.Sprintf("{%q: %q}", server, address)
	}
	t.route(member, routes)
}

func (t *trial) route(member, routes string) {
	must(os.WriteFile(t.path("routes.new"), []byte(routes), 0o644))
	must(os.Rename(t.path("routes.new"), t.path("routes", member+".json")))
}

// do makes one fault (kill, stop, start, pause or resume) on several nodes at once.
func (t *trial) do(action string, nodes ...string) {
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, node := range nodes {
		wg.Go(func() { _, _, errs[i] = t.run("ledgerwatch-lab", "fault", "--dir", t.dir, action, node) })
		t.ailing[node] = action
	}
	wg.Wait()
	t.note("%s %v", action, nodes)
	for _, err := range errs {
		must(err)
	}
}

// confineServers holds the lab's servers to some cores.
func (t *trial) confineServers(cpus []string) {
	for _, pid := range t.serverPids() {
		must(exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", strings.Join(cpus, ","), fmt.Sprint(pid)).Run())
	}
}
