package main

import (
	"fmt"
	"os"
	"strings"
)

func (t *trial) addServer(name, firm string) string {
	return fmt.Sprintf("add-server %s %s --firm %s --address %s", name, t.keygen(name), firm, t.newAddress())
}

// serve starts a server that an amendment has added.
func (t *trial) serve(name string) (kill func()) {
	t.copyDir(t.path("amended.json"), t.path(name+".json"))
	return t.spawn(name, "serve", "--charter", name+".json", "--key", "keys/"+name+".key", "--log-level", "debug")
}

// expectUnseated waits until every shard is at a home that leaves a server out.
func (t *trial) expectUnseated(server, how string) {
	t.settle()
	var v view
	ok := t.within(minute, func() bool {
		v = t.view()
		return v.server(server).Seats == 0 && v.AtHome == t.shards && t.unwell(v) == ""
	})
	t.rule(threeMembers, ok, "%s is %s, and has %d seats; %d shards are at home; %s", server, how, v.server(server).Seats, v.AtHome, t.unwell(v))
}

// theseus replaces every server, each in another way and each with a fault in the middle,
// so that the records are read back from no server that they were written to.
func theseus(t *trial) {
	join := func(name, firm, change string) (kill func()) {
		t.amendByAll(t.addServer(name, firm), change)
		kill = t.serve(name)
		t.pass(1.5 * t.rng.Float64())
		return kill
	}
	join("n1", "f1", "drain-server s1")()
	killN1 := t.serve("n1")
	t.expectUnseated("s1", "drained, while its successor crashes")

	t.loseDisks(false, "s2")
	t.evicted["s2"] = true
	killN2 := join("n2", "f2", "evict-server s2")
	t.do("pause", "s3")
	t.pass(2)
	t.do("resume", "s3")
	t.expectUnseated("s2", "dead and evicted, while another is paused")

	join("n3", "f3", "drain-server s3")
	killN1()
	killN2()
	t.do("kill", "s3", "s4")
	t.serve("n1")
	killN2 = t.serve("n2")
	t.do("start", "s3", "s4")
	t.expectUnseated("s3", "drained, while all others crash")

	t.amendByAll(fmt.Sprintf("rotate-key s4 %s --address %s", t.keygen("n4"), t.newAddress()))
	t.serve("n4")
	t.expectUnseated("the former s4", "replaced by a new key")
	t.do("kill", t.names()...)
	for _, s := range t.names() {
		t.evicted[s] = true
	}
	killN2()
	must(os.RemoveAll(t.path("data", "n2")))
	t.serve("n2")
	t.expectService(changes, "every founding server had gone")
}

// anotherTerm is an amendment that every shard's state must take up.
const anotherTerm = "set-term quota-mib 200000"

// firmJoinsAndLeaves also has a term change, and a firm and a councillor change their keys. No call may fail.
func firmJoinsAndLeaves(t *trial) {
	by := func(keys string, change string) { must(t.amendBy(strings.Fields(keys), change)) }
	sit := func(name string) {
		t.copyDir(t.path("amended.json"), t.path(name+".json"))
		t.spawn(name, "council", "--charter", name+".json")
	}
	since := t.now()
	by("f1 f2 f3", anotherTerm)
	by("f1 f2 f3", fmt.Sprintf("add-firm f5 %s council-f5 %s --address %s", t.keygen("f5"), t.newCouncillorKey("council-f5"), t.newAddress()))
	sit("council-f5")
	by("f1 f2 f3 f5", t.addServer("n5", "f5"))
	t.serve("n5")
	t.rule(changes, t.within(minute, func() bool { return t.view().server("n5").Seats > 0 }), "a new firm's server has %d seats", t.view().server("n5").Seats)
	t.settle()
	by("f1 f2 f3 f5", "rotate-firm-key f1 "+t.keygen("f1-new"))
	t.evicted["council-f2"] = true
	by("f1-new f2 f3 f4", fmt.Sprintf("rotate-key council-f2 %s --address %s", t.newCouncillorKey("council-f2-new"), t.newAddress()))
	sit("council-f2-new")
	t.settle()
	by("f1-new f2 f3 f4", "remove-firm f5")
	t.expectUnseated("n5", "of a firm that has left")
	t.noneFails(changes, since, callTimeout)
}

// relapse restores a disk from before a change of terms, and before seats moved to its server and from it.
func relapse(t *trial) {
	t.prepare(copied, "s2")
	t.amend(anotherTerm)
	t.amendByAll("drain-server s1", t.addServer("n2", "f2"))
	t.serve("n2")
	t.expectUnseated("s1", "drained")
	t.loseDisks(true, "s2")
}

// absences lets stand-ins become full in place of servers that then return, with an empty disk or their own.
func absences(t *trial) {
	for i, s := range t.shuffled()[:3] {
		switch i {
		case 0:
			t.loseDisks(false, s)
		case 1:
			t.do("kill", s)
		default:
			t.fault("partition", s)
		}
		var v view
		ok := t.within(minute, func() bool {
			v = t.view()
			return v.Serving == t.shards && v.server(s).Seats == 0 && len(v.StandIns) == 0
		})
		t.rule(threeMembers, ok, "%s is absent, and has %d seats; stand-ins %v", s, v.server(s).Seats, v.StandIns)
		if t.mend(); !t.settle() {
			return
		}
	}
}
