package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// startLab runs this machine's servers, and reports whether the union came to serve.
func (u *union) startLab(flags ...string) bool {
	os.Remove(u.dir + "/lab.json") // a power cut leaves the last one
	u.lab = program("ledgerwatch-lab", append([]string{"up", "--dir", u.dir, "--procs", "2"}, flags...)...)
	u.lab.Stdout, u.lab.Stderr = u.events, u.events
	check(u.lab.Start())
	return u.awaitLab()
}

func (u *union) awaitLab() bool {
	_, ok := await(time.Minute, func() bool {
		manifest, err := os.ReadFile(u.dir + "/lab.json")
		return err == nil && json.Unmarshal(manifest, u) == nil
	})
	if !ok {
		u.verdict(false, "the lab starts", "see %s", u.events.Name())
	}
	return ok
}

// stopLab ends every process, and reads what they printed.
func (u *union) stopLab() {
	for _, d := range u.doors {
		d.etcd.Close()
	}
	for name := range u.own {
		u.slay(name)
	}
	_ = u.lab.Process.Signal(os.Interrupt) // it may have ended
	_ = u.lab.Wait()                       // it fails after a full or damaged disk, which the scenario has judged
	var bad []string
	for _, path := range must(filepath.Glob("/proc/[0-9]*/cmdline")) {
		if line, _ := os.ReadFile(path); bytes.Contains(line, []byte(u.dir+"/")) {
			bad = append(bad, fmt.Sprintf("%q still runs", line))
		}
	}
	for _, path := range must(filepath.Glob(u.dir + "/logs/*.log")) {
		log := must(os.ReadFile(path))
		for _, text := range []string{"panic:", "fatal error:", secret} {
			if bytes.Contains(log, []byte(text)) {
				bad = append(bad, text+" in "+path)
			}
		}
	}
	u.verdict(len(bad) == 0, "nothing panicked, printed a value or outlived the lab", "%v", bad)
	if os.RemoveAll(u.backups()); !u.failed.Load() {
		os.RemoveAll(u.dir + "/data")
	}
}

func (u *union) fault(args ...string) {
	u.troubledAt.CompareAndSwap(0, int64(u.now()))
	u.command("ledgerwatch-lab", append([]string{"fault", "--dir", u.dir}, args...)...)
}

// faultAll makes one fault on all of this machine's servers.
func (u *union) faultAll(verb string) {
	var all sync.WaitGroup
	for _, s := range u.Servers {
		all.Go(func() { u.fault(verb, s.Name) })
	}
	all.Wait()
}

// crashAll kills them in the same instant, which the lab cannot.
func (u *union) crashAll() {
	u.awaitLab()
	for _, s := range u.Servers {
		if s.Pid > 1 {
			_ = syscall.Kill(s.Pid, syscall.SIGKILL) // it may be down
		}
	}
	u.faultAll("kill")
}

// spawn starts a member that the lab does not run.
func (u *union) spawn(name string, args ...string) {
	cmd := program("ledgerwatch", append(args, "--charter", u.charter, "--key", u.key(name), "--data", u.disk(name))...)
	check(os.MkdirAll(u.dir+"/logs", 0o755))
	log := must(os.OpenFile(u.dir+"/logs/"+name+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	defer log.Close()
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=2"), log
	check(cmd.Start())
	u.own[name] = cmd
	u.note("started %s", name)
}

func (u *union) slay(name string) {
	_ = u.own[name].Process.Kill() // it may have ended
	_ = u.own[name].Wait()         // and has failed if not
	delete(u.own, name)
	u.note("killed %s", name)
}

func (u *union) disk(member string) string { return filepath.Join(u.dir, "data", member) }
func (u *union) backups() string           { return filepath.Join(*out, u.name+".backups") }

// backUp copies the disk of a server that is down or paused.
func (u *union) backUp(server string) {
	check(os.MkdirAll(u.backups(), 0o755))
	os.RemoveAll(u.backups() + "/" + server)
	check(exec.Command("cp", "-a", u.disk(server), u.backups()).Run())
	u.note("copied %s's disk", server)
}

func (u *union) wipe(server string) {
	check(os.RemoveAll(u.disk(server)))
	u.loseReplies(server)
	u.note("wiped %s's disk", server)
}

// rollBack gives a server that is down the last copy of its disk.
func (u *union) rollBack(server string) {
	check(os.RemoveAll(u.disk(server)))
	check(exec.Command("cp", "-a", u.backups()+"/"+server, u.disk(server)).Run())
	for _, path := range must(filepath.Glob(u.disk(server) + "/*")) { // or a power cut would damage it
		restored := must(os.Open(path))
		check(restored.Sync())
		restored.Close()
	}
	u.loseReplies(server)
	u.note("rolled %s's disk back", server)
}

// struck reports whether a rogue has acted on its orders. If not, nothing was tested.
func (u *union) struck(server, behaviour string) bool {
	log, _ := os.ReadFile(u.dir + "/orders/" + server + ".struck") // missing until it strikes
	return strings.Contains(string(log), fmt.Sprintf(" %s\n", behaviour))
}
