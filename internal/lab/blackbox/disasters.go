package main

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// recoverIfAsked signs the `recover` that the status names, as long as it goes on naming one.
func (t *trial) recoverIfAsked() (signed bool) {
	defer func() { t.bank.endRecovery(t.now()) }()
	for range 3 {
		began := t.now()
		if t.within(20*time.Second, func() bool { return t.unserved(began) == nil }) {
			break
		}
		v, stopped := t.view(), t.unserved(began)
		for _, s := range v.Stopped {
			stopped = slices.DeleteFunc(stopped, func(shard int) bool { return slices.Contains(s.Shards, shard) })
		}
		t.rule(statusTrue, len(stopped) == 0, "shards %v have not served for 20 s, and status shows %v", stopped, v.Stopped)
		if v.Needed != "" {
			t.signRecover(v.Needed)
			signed = true
		}
	}
	return signed
}

// signRecover passes the amendment. It excuses only the writes that the scenario has taken from all three disks of a shard.
// Its caller waits for the shards to serve, and then ends the bank's recovery.
func (t *trial) signRecover(change string) {
	t.bank.beginRecovery()
	t.draft(change)
	t.sign(t.firmKeys(t.quorum()))
	_, evicted, _ := strings.Cut(change, "--evict ")
	for s := range strings.SplitSeq(evicted, ",") {
		t.evicted[s] = true
	}
	for arg := range strings.FieldsSeq(change) {
		number, _, _ := strings.Cut(arg, "/")
		shard, err := strconv.Atoi(number)
		if from, isForfeit := t.forfeit[shard]; err == nil && isForfeit {
			t.setBack(shard, from)
		}
	}
	must(t.publish())
}

// setBack notes that the firms have just given up a shard's writes since some time. To sign again for the same loss only prolongs that.
func (t *trial) setBack(shard int, from time.Duration) {
	next := setback{from: from, signed: t.now()}
	if last, ok := t.setbacks[shard]; ok && last.signed < from {
		next.earlier = &last
	} else if ok {
		next.earlier = last.earlier
	}
	t.setbacks[shard] = next
}

// allGoBack rolls back every server and councillor, so that only the gateways know better. They must refuse
// what a gateway with no memory is given, and go on refusing after a restart.
func allGoBack(t *trial) {
	nodes := append(t.names(), t.councillors()...)
	t.saveDisks(false, nodes...)
	t.pass(8)
	t.replaced()
	t.do("pause", nodes...)
	t.loseDisks(true, nodes...)
	since := t.now()
	t.do("start", nodes...)
	newcomer := t.newGateway("c1", "charter.json")
	t.reach("the old disks serve a new gateway", func() bool { return newcomer.statusOf("PUT", "/v1/kv/"+unrecorded) == http.StatusOK })
	t.pass(10)
	t.do("kill", "gateway-f1")
	t.do("start", "gateway-f1")
	for end := t.now() + 10*time.Second; t.now() < end; t.pass(0.002) { // until the new ledgers are the longer
		newcomer.statusOf("PUT", fmt.Sprint("/v1/kv/", unrecorded, t.rng.IntN(100)))
	}
	t.pass(3)
	for _, c := range t.during(since, t.now()) {
		t.rule(goneBack, !c.answered(), "%v", c)
	}
}

// restore loses every disk, and founds a successor union on backups that were taken under load, as docs/operate/recovering.md says.
func restore(t *trial) {
	k := t.newKeeper()
	k.writeAndCrash()
	backedUp := t.now()
	for _, s := range t.shuffled() {
		t.say("backup", "--data", "data/"+s, "old-"+s)
		k.writeAndCrash()
	}
	t.draft()
	k.kill()
	t.do("kill", t.gatewayNames()...)
	t.loseDisks(false, t.councillors()...)
	t.loseDisks(true, t.names()...)
	t.proposeSuccessor()
	t.foundSuccessor(backedUp)
	k.start()
	t.expectService(restored, "the founding of a successor")
	k.checkMissing()
}

// proposeSuccessor gives the councillors new keys, and returns what `charter succeed` says of the servers' copies.
func (t *trial) proposeSuccessor() string {
	for _, c := range t.councillors() {
		must(t.charter(fmt.Sprintf("amend amended.json rotate-key %s %s", c, t.newCouncillorKey(c))))
	}
	succeed := []string{"charter", "succeed", "amended.json"}
	for _, s := range t.shuffled() {
		succeed = append(succeed, "old-"+s)
	}
	return t.say(succeed...)
}

// foundSuccessor has the firms sign that, adopt their disks and start everything. It excuses the writes since a time.
func (t *trial) foundSuccessor(keptUntil time.Duration) {
	t.sign(t.firmKeys(t.firms))
	must(t.charter("found amended.json"))
	must(os.Rename(t.path("amended.json"), t.path("charter.json")))
	for shard := range t.shards {
		t.setBack(shard, keptUntil)
	}
	for _, s := range t.names() {
		t.say("adopt", "--charter", "charter.json", "--data", "data/"+s)
	}
	t.mend()
}
