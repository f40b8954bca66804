package main

import (
	"slices"
	"strings"
	"time"
)

// A rogueRun turns s1 of a fresh union. With a twist, something else happens as it lies.
type rogueRun struct {
	behaviour, twist string
	end              string // proven, suspected, admitted or harmless
	accomplice       string // what s2 does meanwhile, in a union whose one shard they share
}

func (r rogueRun) name() string { return strings.TrimSuffix(r.behaviour+r.twist+"&"+r.accomplice, "&") }

// rogueRuns covers every behaviour that the lab lists, so a new one cannot be missed.
func rogueRuns() []rogueRun {
	listed, _ := run("ledgerwatch-lab", "rogues")
	var runs []rogueRun
	for line := range strings.Lines(listed) {
		fields := strings.Fields(line)
		runs = append(runs, rogueRun{behaviour: fields[0], end: fields[1]})
	}
	slices.Reverse(runs) // the slowest first
	for _, run := range [][2]string{{"wrong-value", "+cut"}, {"wrong-value", "+moved"}, {"fork", "+moved"}, {"wrong-value", "+leaves"}, {"wrong-value", "+crash"}} {
		runs = append(runs, rogueRun{behaviour: run[0], twist: run[1], end: "proven"})
	}
	return append(runs, rogueRun{behaviour: "zombie", twist: "+evicted", end: "harmless"}, rogueRun{behaviour: "end-terms", twist: "+evicted", end: "harmless"})
}

// play calls leave once its load has ended, and another run has room.
func (r rogueRun) play(leave func()) {
	defer leave()
	flags := "--shards 8 --rogues s1 --servers 4"
	if r.twist != "" { // or no server could be drained or evicted
		flags = "--shards 8 --rogues s1 --servers 6"
	}
	if r.accomplice != "" {
		flags = "--shards 1 --rogues s1,s2 --servers 4"
	}
	if r.hasty() {
		flags += " --retention 3s --grace 6s"
	}
	u := up(r.name(), flags)
	if u == nil {
		return
	}
	defer u.stopLab()
	u.rogues, u.outlasted = []string{"s1"}, r.hasty()
	if r.twist == "+confirming" {
		u.confirmAll()
	}
	u.startLoad(150)
	await(20*time.Second, func() bool { return u.view(1).server("s1").Leads > 0 })
	if r.accomplice != "" {
		u.rogues = append(u.rogues, "s2")
		u.fault("rogue", "s2", r.accomplice)
		u.expect("an accomplice is at work", func() bool { return u.struck("s2", r.accomplice) })
	}
	sleep(2)
	r.turn(u)

	var took time.Duration
	var ok bool
	switch r.end {
	case "proven":
		took, ok = await(time.Minute, func() bool { return u.exposed("s1") })
		u.gone["s1"] = true
		u.expect("an exposed server's seats are refilled", func() bool { return u.unseated("s1") })
	case "suspected":
		doubted := func() bool { return u.holdThat("s1", "suspected", "exposed") > 0 }
		took, ok = await(time.Minute, doubted)
		sleep(12)
		ok = ok && doubted()
	case "admitted":
		took, ok = await(time.Minute, func() bool { return u.admitsLoss("s1") })
		u.loseReplies("s1")
	default: // give it an honest suspect to harm
		sleep(8)
		u.hold("partition", "heal", "f3", 7)
		took, ok = await(30*time.Second, u.allTrusted)
	}
	u.load.stopped.Store(true)
	await(30*time.Second, u.allTrusted)
	files := slices.DeleteFunc(u.judgeEvidence("s1"), func(f file) bool {
		shows := f.proof() || r.end == "suspected" && f.Kind == "challenge" || r.end == "admitted" && f.Kind == "loss"
		return f.Server != "s1" || !shows
	})
	u.verdict(ok && u.struck("s1", r.behaviour) && (len(files) > 0 || r.end == "harmless"), "P3 it ends "+r.end, "in %v, with %d files", took, len(files))
	if r.twist != "" && len(files) > 0 {
		u.amend("evict-server s1")
		_, exit := u.verify(files[0].path)
		u.verdict(exit == guilty, "R6 a proof outlives an amendment", "exit %d", exit)
	}

	u.load.halt()
	leave()
	r.judge(u)
}

// judge holds a rogue's union to all that an honest one is held to. A lie needs a second
// firm's signature before any caller gets it, so no answer is excused.
func (r rogueRun) judge(u *union) {
	u.completeRecord()
	u.plantStaleRead(u.judgeRecord(0))
	u.judgeReceipts(u.load.calls())
	if r.confirmsNothing() || r.twist == "+evicted" {
		u.judgeHistories()
		u.judgeExport()
		r.stop(u)
	}
	u.judgeConfirmations()
	u.judgeExpiries()
	if r.twist == "+evicted" {
		u.expect("an evicted server's seats are refilled", func() bool { return u.unseated("s1") })
	}
	u.judgeSeats()
	u.judgeHistories()
	u.judgeExport()
}

// confirmsNothing reports whether the rogue keeps its seats, and yet does not do a witness's part for some member.
// A receipt waits for every holder that is not proven guilty, which is the known issue P29.
func (r rogueRun) confirmsNothing() bool { return r.end == "suspected" || r.behaviour == "zombie" }

// stop ends that wait. The rogue gives up, unless the run is of the remedy that docs/threat-model.md gives.
func (r rogueRun) stop(u *union) {
	if r.twist != "+evicted" {
		u.fault("rogue", "s1", "honest")
		return
	}
	u.amend("evict-server s1")
	if u.gone["s1"] = true; r.behaviour == "end-terms" { // which hides nothing, so its own receipts must be confirmed too
		u.unexcused = "s1"
	}
}

// hasty reports whether the run needs checkpoints and releases to fall due. Its cut then outlasts grace.
func (r rogueRun) hasty() bool {
	return strings.HasPrefix(r.behaviour, "withhold-") || r.behaviour == "lazy-witness"
}

// turn gives the order, amid whatever else the run needs.
func (r rogueRun) turn(u *union) {
	switch r.twist {
	case "+cut":
		u.fault("partition", "s2")
		sleep(3)
	case "+upgraded":
		u.switchRules()
		sleep(3)
	case "+moved": // it lies about shards whose other seats have changed hands
		u.amend("drain-server s2")
		u.expectUnseated("s2", "drained")
	}
	u.fault("rogue", "s1", r.behaviour)
	if r.behaviour == "false-grant" {
		u.hold("kill", "start", "s2", 0)
	}
	if r.twist != "" {
		await(10*time.Second, func() bool { return u.struck("s1", r.behaviour) })
	}
	switch r.twist {
	case "+cut":
		u.fault("heal")
	case "+crash":
		u.crashAll()
		u.fault("rogue", "s1", "honest")
		u.faultAll("start")
	case "+leaves":
		u.amend("drain-server s1")
	}
}
