package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// A scene is something that befalls an honest union under load.
type scene func(*union, *rand.Rand)

// local plays every scenario, each on a small union of this machine. They come in five
// waves, since the first needs more than six processors and a flood would starve any other.
func local(wanted func(string) bool) {
	fmt.Println("seed", *seed)
	var all sync.WaitGroup
	honest := func(name, flags string, scenes ...scene) {
		if wanted(name) {
			all.Go(func() { playHonest(name, flags, scenes) })
		}
	}
	honest("crashes", "--servers 4 --shards 4 --rtt 2ms", (*union).crashes, (*union).disks)
	honest("amnesia", "--servers 4 --shards 2", (*union).amnesia)
	honest("relay", "--servers 4 --shards 4", (*union).relay)
	honest("interlude", "--servers 4 --shards 1 --retention 30s", (*union).interlude)
	honest("clone", "--servers 4 --shards 4", (*union).clone)
	honest("storm", "--servers 8 --shards 12 --retention 10s --absence 3s", (*union).storm)
	honest("steady", "--servers 4 --shards 4 --retention 5s", (*union).steady)
	honest("theseus", "--servers 4 --shards 6", (*union).theseus)
	honest("absences", "--servers 5 --shards 6 --absence 4s", (*union).absences, (*union).relapse)
	honest("amendments", "--servers 5 --shards 6", (*union).access, (*union).waiver)
	honest("operator", "--servers 4 --shards 8", (*union).limits, (*union).rolling, (*union).accusation, (*union).trace, (*union).damage, (*union).idle)
	rogues := func(runs []rogueRun) {
		room := make(chan struct{}, 4)
		for _, r := range runs {
			if wanted(r.name()) {
				room <- struct{}{}
				all.Go(func() { r.play(sync.OnceFunc(func() { <-room })) })
			}
		}
	}
	rogues(rogueRuns())
	all.Wait()

	honest("floor+wipe", "--servers 4 --shards 1", belowFloor(wiped), belowFloor(wipedAndAudited))
	honest("floor+rollback", "--servers 4 --shards 1", belowFloor(rolledBack))
	honest("keeping", "--servers 4 --shards 1 --retention 4s", (*union).versions, (*union).linkage, (*union).browsing, keeping("pause", "resume", "s3"))
	honest("keeping+cut", "--servers 4 --shards 1 --retention 4s", keeping("partition", "heal"))
	if wanted("two-liars") {
		all.Go(func() { twoLiars("two-liars") })
	}
	rogues(plots)
	all.Wait()

	honest("flood", "--servers 4 --shards 1", (*union).flood)
	all.Wait()

	honest("confirming", "--servers 4 --shards 1", (*union).unconfirmable, (*union).crashes, (*union).disks)
	honest("upgrade", "--servers 4 --shards 4", (*union).upgrade)
	rogues([]rogueRun{{behaviour: "fork", twist: "+confirming", end: "proven"}, {behaviour: "wrong-value", twist: "+upgraded", end: "proven"}})
	all.Wait()

	honest("farewell", "--servers 4 --shards 4", (*union).farewell)
	honest("two-losses", "--servers 4 --shards 1", (*union).twoLosses)
	honest("firms", "--servers 4 --shards 8", (*union).firms)
	honest("kept", "--servers 4 --shards 4", (*union).keptReceipts)
	for name, play := range map[string]func(string){"transfer": transfer, "restore": restore} {
		if wanted(name) {
			all.Go(func() { play(name) })
		}
	}
	all.Wait()
}

// up starts a union of four firms, or returns nil.
func up(name, flags string) *union {
	u := newUnion(name, filepath.Join(*out, name))
	if !u.startLab(strings.Fields("--firms 4 " + flags)...) {
		u.stopLab()
		return nil
	}
	u.copyCharter()
	for _, g := range u.Gateways {
		u.addDoor("gateway-"+g.Firm, g.HTTP, g.Etcd, nil)
	}
	return u
}

func playHonest(name, flags string, scenes []scene) {
	u := up(name, flags)
	if u == nil {
		return
	}
	defer u.stopLab()
	if name == "operator" || name == "flood" || name == "firms" { // where no call may fail, callers wait as long as the gateway does
		u.patiences = []time.Duration{15 * time.Second}
	}
	if name == "confirming" {
		u.confirmAll()
	}
	if name == "kept" {
		u.addKeeper()
	}
	u.startLoad(300)
	sleep(4)
	r := rand.New(rand.NewPCG(*seed, uint64(len(name))))
	for _, play := range scenes {
		play(u, r)
	}
	u.settle()
	u.judgeExpiries()
	u.judgeEvidence()
	if name != "flood" { // whose log would take as long again to replay
		u.auditReceipts(strings.Contains(flags, "--retention"))
	}
	u.auditEarlierReceipts(strings.Contains(flags, "--retention"))
	u.judgeSeats()
	u.judgeHistories()
	u.judgeExport()
}

// recover waits as an operator must before the next fault.
func (u *union) recover(from string) {
	sleep(2)
	took, ok := await(30*time.Second, u.whole)
	if u.note("whole after %s: %v in %v", from, ok, took); !ok {
		u.verdict(false, "the union recovers", "not within 30 s of %s: %+v", from, u.view(1))
	}
	sleep(3)
	u.troubledAt.Store(0)
}
