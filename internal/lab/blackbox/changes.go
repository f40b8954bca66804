package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

func (u *union) expectUnseated(server, how string) {
	u.expect("seats leave a server that is "+how, func() bool { return u.unseated(server) })
	sleep(3)
}

// theseus replaces every server, each in another way and each with a fault in the middle,
// so that the records are read back from no server that they were written to.
func (u *union) theseus(r *rand.Rand) {
	join := func(name, firm, change string) {
		u.amend(u.addServer(name, firm), change)
		u.spawn(name, "serve")
		sleep(r.Float64() * 1.5)
	}
	join("n1", "f1", "drain-server s1")
	u.slay("n1")
	u.spawn("n1", "serve")
	u.expectUnseated("s1", "drained, while its successor crashes")

	u.fault("kill", "s2")
	u.wipe("s2")
	u.gone["s2"] = true
	join("n2", "f2", "evict-server s2")
	u.hold("pause", "resume", "s3", 2)
	u.expectUnseated("s2", "dead and evicted, while a stayer is paused")

	join("n3", "f3", "drain-server s3")
	u.slay("n1")
	u.slay("n2")
	u.fault("kill", "s3")
	u.fault("kill", "s4")
	u.spawn("n1", "serve")
	u.spawn("n2", "serve")
	u.fault("start", "s3")
	u.fault("start", "s4")
	u.expectUnseated("s3", "drained, while all others crash")

	u.amend(fmt.Sprintf("rotate-key s4 %s --address %s", u.keygen("s4new"), freeAddress()))
	u.spawn("s4new", "serve")
	u.expect("seats follow a rotated key", func() bool { return strings.Contains(u.fetchCharter(), "Every seat is at home") && u.whole() })
	sleep(3)
	u.slay("n2")
	u.wipe("n2")
	u.spawn("n2", "serve")
	u.recover("wiping a newcomer")
}

// absences lets seats move away from servers that then return with an empty disk or their own.
func (u *union) absences(r *rand.Rand) {
	order := r.Perm(len(u.Servers))
	for i, fault := range []string{"kill", "kill", "partition"} {
		server := u.Servers[order[i]].Name
		had := u.view(0).server(server).Seats
		u.fault(fault, server)
		u.expect("seats leave an absent server", func() bool {
			v := u.view(0)
			return v.Shards > 0 && v.Serving == v.Shards && v.server(server).Seats == 0
		})
		if i == 0 {
			u.wipe(server)
		}
		u.fault("heal")
		u.fault("start", server)
		u.expect("seats come home", func() bool { return u.view(0).server(server).Seats == had && u.whole() })
		u.recover("an absence")
	}
}

// relapse restores a disk from before seats moved to its server, and from it.
func (u *union) relapse(*rand.Rand) {
	u.whileDown("s2", u.backUp, "copying a disk")
	u.amend("drain-server s1", u.addServer("n2", "f2"))
	u.spawn("n2", "serve")
	u.expectUnseated("s1", "drained")
	u.recover("the moves")
	u.whileDown("s2", u.rollBack, "a rollback to before an amendment and its moves")
}

// waiver has one replica gone and another restarted. Their shards must wait and say so,
// and a waiver must then lose nothing, since the restarted one kept its disk.
func (u *union) waiver(*rand.Rand) {
	u.fault("kill", "s1")
	u.gone["s1"] = true
	sleep(3)
	u.hold("kill", "start", "s2", 0)
	sleep(6)
	var shards []string
	v := u.view(1)
	for _, t := range v.Troubles {
		for _, shard := range t.Shards {
			if t.Condition == "waiting" && t.Server == "s1" {
				shards = append(shards, fmt.Sprint(shard))
			}
		}
	}
	u.verdict(len(shards) > 0 && v.Serving <= v.Shards-len(shards), "R14 shards wait for a join grant, and say so", "%v; %d of %d serve", shards, v.Serving, v.Shards)
	u.amend("waive-grant "+strings.Join(shards, ",")+" s1 --accept-possible-loss", "evict-server s1")
	u.expect("a waiver ends the wait", u.whole)
	sleep(4)
}

// twoLosses wipes two of the one shard's disks, once the third is known to have every write. The shard must
// answer nothing and say that it needs an amendment, which must then bring every record back.
func (u *union) twoLosses(*rand.Rand) {
	sleep(8)
	u.load.halt()
	u.judgeConfirmations()
	for _, step := range []func(string){func(s string) { u.fault("kill", s) }, u.wipe, func(s string) { u.fault("start", s) }} {
		step("s1")
		step("s2")
	}
	u.expect("a shard that has lost two disks says so", func() bool { return u.view(1).Ailing.Lost == 1 })
	var answered []*call
	for door := range u.doors {
		c := &call{Door: door, Etcd: true, Kind: "get", Key: hotName(0, 0)}
		if u.load.do(c, nil, 3*time.Second); c.answered() {
			answered = append(answered, c)
		}
	}
	u.verdict(answered == nil, "R14 a shard that has lost two disks answers nothing", "%v", answered)
	u.amend("waive-grant 0 --accept-possible-loss")
	u.expect("a waiver ends the wait", u.whole)
}

// upgrade switches to the program's newest rules, and then kills a server, and gives one a disk from before the switch.
func (u *union) upgrade(r *rand.Rand) {
	u.whileDown("s2", u.backUp, "copying a disk")
	u.switchRules()
	u.hold("kill", "start", u.anyServer(r), 3)
	u.recover("a switch of rules")
	u.whileDown("s2", u.rollBack, "a rollback to before the switch")
}

func (u *union) switchRules() { u.amend(fmt.Sprint("set-term rules ", u.newestRules())) }

// firms has a firm join, another change its key, and the first leave again. No call may fail.
func (u *union) firms(*rand.Rand) {
	u.amendBy("f1 f2 f3", "add-firm f5 "+u.keygen("f5"))
	u.amendBy("f1 f2 f3 f5", u.addServer("n5", "f5"))
	u.spawn("n5", "serve")
	u.expect("a new firm's server gets seats", func() bool {
		return u.view(1).server("n5").Seats > 0 && strings.Contains(u.fetchCharter(), "Every seat is at home") && u.whole()
	})
	u.amendBy("f1 f2 f3 f5", "rotate-firm-key f1 "+u.keygen("f1new"))
	u.amendBy("f1new f2 f3 f4", "remove-firm f5")
	u.expectUnseated("n5", "of a firm that has left")
	calls := u.load.tally(0, never)
	u.verdict(calls.unanswered == 0, "a firm joins and leaves, and no call fails", "%d failed; the longest took %v", calls.unanswered, calls.longest)
}

// access amends who may do what, and records the calls with the rest.
func (u *union) access(*rand.Rand) {
	rules := u.write("rules.json", []byte(`[{"prefix": "locked/", "read": ["f1", "f2"], "write": ["f1"]}]`))
	u.amend("set-access "+rules, "add-client extra "+u.keygen("extra")+" --firm f2")
	sleep(2)
	var wrong []*call
	tries := []call{{Kind: "put", Outcome: "ok"}, {Door: 1, Kind: "put", Outcome: "denied"}, {Door: 1, Kind: "delete", Outcome: "denied"},
		{Door: 1, Kind: "get", Outcome: "ok"}, {Door: 2, Kind: "get", Outcome: "denied"}}
	probe := func() {
		for i := range 16 {
			for _, want := range tries {
				c := &call{Door: want.Door, Etcd: i%2 == 0, Kind: want.Kind, Key: fmt.Sprint("locked/", i)}
				var value []byte
				if c.Kind == "put" {
					value = fmt.Append(nil, secret, u.now())
				}
				if u.load.do(c, value, 12*time.Second); c.Outcome != want.Outcome {
					wrong = append(wrong, c)
				}
			}
		}
	}
	probe()
	u.whileDown("s3", u.wipe, "a wipe")
	u.crashAll()
	u.faultAll("start")
	u.recover("killing all")
	probe()
	u.verdict(len(wrong) == 0, "access rules bind, also after restarts from the founding file", "160 calls %v", few(wrong))

	address := freeAddress()
	u.unrecorded = append(u.unrecorded, "extra")
	u.spawn("extra", "gateway", "--http", address, "--etcd", freeAddress(), "--timeout", "2s")
	works := func(args ...string) bool {
		_, exit := run("ledgerwatch", append(args, "--gateway", address)...)
		return exit == 0
	}
	u.expect("an added client can write", func() bool { return works("put", "extra", "1") })
	u.amend("revoke-client extra")
	sleep(2)
	extra := door{url: "http://" + address, web: u.doors[0].web}
	u.verdict(!works("put", "extra", "2") && !works("get", "extra") && extra.get("/healthz") != nil && string(u.doors[0].get("/v1/kv/extra")) == "1", "a revoked client can neither read nor write", "")
	u.slay("extra")
}
