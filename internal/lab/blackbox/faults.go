package main

import (
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

func (u *union) anyServer(r *rand.Rand) string { return u.Servers[r.IntN(len(u.Servers))].Name }
func (u *union) anyFirm(r *rand.Rand) string   { return u.Servers[r.IntN(len(u.Servers))].Firm }

// hold makes a fault, and undoes it after some seconds.
func (u *union) hold(do, undo, member string, seconds float64) {
	u.fault(do, member)
	sleep(seconds)
	if undo == "heal" {
		u.fault(undo)
	} else {
		u.fault(undo, member)
	}
}

func (u *union) bounceGateway(r *rand.Rand) { u.hold("kill", "start", "gateway-"+u.anyFirm(r), 1) }

// whileDown kills a server, does something to its disk, and starts it again.
func (u *union) whileDown(server string, do func(server string), what string) {
	u.fault("kill", server)
	do(server)
	u.fault("start", server)
	u.recover(what)
}

func (u *union) crashes(r *rand.Rand) {
	u.hold("kill", "start", u.anyServer(r), 7) // far enough behind for a snapshot
	sleep(2)
	u.bounceGateway(r)
	u.hold("pause", "resume", u.anyServer(r), 6)
	sleep(2)
	u.fault("partition", "--one-way", u.anyServer(r))
	sleep(4)
	u.bounceGateway(r)
	u.fault("heal")
	sleep(2)
	u.hold("partition", "heal", u.anyFirm(r), 8)
	took, ok := await(30*time.Second, u.allTrusted)
	u.verdict(ok, "R12 all are trusted within 30 s of a firm's return", "%v %v", took, few(u.mistrusted()))
	u.hold("partition", "heal", "f1,f2", 3)
	sleep(3)
	for range 2 {
		u.crashAll()
		sleep(1)
		u.faultAll("start")
		u.recover("killing all")
	}
	for range 4 {
		u.hold("kill", "start", u.anyServer(r), 0)
		sleep(r.Float64() * 1.5)
	}
	u.recover("quick restarts")
}

func (u *union) disks(r *rand.Rand) {
	order := r.Perm(len(u.Servers))
	a, b := u.Servers[order[0]].Name, u.Servers[order[1]].Name
	u.whileDown(a, u.backUp, "copying a disk")
	u.whileDown(b, u.wipe, "a wipe")
	sleep(6)
	u.whileDown(a, u.rollBack, "a rollback")
	sleep(4)
}

// amnesia leaves writes on two replicas only, takes them from one, and hides the
// other. The two that remain are a quorum, and must not serve what they lack.
func (u *union) amnesia(r *rand.Rand) {
	for _, forget := range []func(string){u.rollBack, u.wipe, u.rollBack, u.wipe} {
		order := r.Perm(3) // s1 to s3 hold shard 0
		behind, victim, holder := u.Servers[order[0]].Name, u.Servers[order[1]].Name, u.Servers[order[2]].Name
		u.whileDown(victim, u.backUp, "copying a disk")
		u.fault("partition", behind)
		sleep(5)
		u.fault("kill", victim)
		forget(victim)
		u.fault("partition", holder)
		u.fault("start", victim)
		sleep(5)
		u.fault("heal")
		u.recover("amnesia")
		sleep(3)
	}
}

// relay takes one disk after another, each as soon as docs/operations.md allows.
func (u *union) relay(r *rand.Rand) {
	for _, s := range u.Servers {
		u.whileDown(s.Name, u.backUp, "copying a disk")
	}
	for turn := range 12 {
		server := u.Servers[turn%len(u.Servers)].Name
		u.fault("kill", server)
		[]func(string){u.wipe, u.rollBack}[r.IntN(2)](server)
		u.fault("start", server)
		sleep(3) // a status may be so old
		if _, ok := await(time.Minute, func() bool { return u.whole() && u.allTrusted() && u.view(1).Lag <= calmLag }); !ok {
			u.verdict(false, "the union recovers", "not within a minute of losing %s's disk: %+v", server, u.view(1))
			return
		}
		u.troubledAt.Store(0)
	}
}

// interlude has a server serve for a moment from a disk so old that its history is
// released, while one of its witnesses is away. That one must still come to confirm the
// receipts of the short incarnation.
func (u *union) interlude(*rand.Rand) {
	u.fault("pause", "s1")
	u.backUp("s1")
	u.fault("resume", "s1")
	sleep(45) // more than retention
	u.fault("kill", "s1")
	u.rollBack("s1")
	u.fault("start", "s1")
	sleep(0.05) // enough for s3 to grant its join, and too little to audit it
	u.fault("pause", "s3")
	sleep(10)
	u.fault("partition", "s1")
	sleep(4)
	u.crashAll()
	u.fault("heal")
	u.faultAll("start")
	u.recover("an interlude")
}

// clone runs a second process with a server's key, on a copy of its disk. That is an
// operator's mistake, and must neither convict the server nor give a wrong answer.
func (u *union) clone(*rand.Rand) {
	u.whileDown("s2", u.backUp, "copying a disk")
	check(os.Rename(u.backups()+"/s2", u.disk("clone")))
	check(os.Link(u.key("s2"), u.key("clone")))
	u.troubledAt.Store(int64(u.now()))
	u.spawn("clone", "serve", "--listen", freeAddress())
	sleep(10)
	u.hold("pause", "resume", "s2", 3)
	sleep(5)
	u.slay("clone")
	u.loseReplies("s2") // each process lacks what the other has signed
	u.whileDown("s2", func(string) {}, "a clone")
}

// storm overlaps faults at random, and touches no disk.
func (u *union) storm(r *rand.Rand) {
	var undo [][]string
	for end := time.Now().Add(90 * time.Second); time.Now().Before(end); sleep(r.Float64() * 1.5) {
		server := u.anyServer(r)
		switch p := r.IntN(12); {
		case p < 1:
			u.bounceGateway(r)
		case p < 2:
			u.fault("partition", "--one-way", u.anyFirm(r)+","+server)
		case p < 3:
			u.fault("partition", u.anyFirm(r))
		case p < 5:
			u.fault("heal")
		case p < 9 || len(undo) >= 3:
			if len(undo) > 0 {
				u.fault(undo[0]...)
				undo = undo[1:]
			}
		case slices.ContainsFunc(undo, func(fault []string) bool { return fault[1] == server }):
		case p < 11:
			u.fault("kill", server)
			undo = append(undo, []string{"start", server})
		default:
			u.fault("pause", server)
			undo = append(undo, []string{"resume", server})
		}
	}
	for _, fault := range append(undo, []string{"heal"}) {
		u.fault(fault...)
	}
	u.recover("the storm")
}

// steady watches the logs and the audit's lag over many truncations.
func (u *union) steady(*rand.Rand) {
	var sizes []int
	var lag float64
	at := []time.Duration{u.now()}
	for range 12 {
		sleep(10)
		v := u.view(0)
		sizes, lag, at = append(sizes, v.logBytes()>>10), max(lag, v.Lag), append(at, u.now())
	}
	// A log's size follows the rate, so the two minutes compare only under a like load.
	a, b := u.load.tally(at[0], at[6]).answered, u.load.tally(at[6], at[12]).answered
	alike := a > 0 && max(a, b)*10 <= min(a, b)*11
	u.verdict(alike && slices.Min(sizes) > 0 && slices.Max(sizes[6:]) < slices.Max(sizes[:6])*3/2 && lag < 60, "R15 the logs and the lag stay flat",
		"KiB %v, worst lag %.1f s, %d and then %d calls a minute", sizes, lag, a, b)
}
