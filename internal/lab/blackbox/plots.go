package main

import "time"

// In a plot two of a shard's three firms are rogues, and one honest witness is left.
var plots = []rogueRun{
	{behaviour: "lie-then-wipe", end: "admitted", accomplice: "lazy-witness"},
	{behaviour: "fork-client", end: "proven", accomplice: "lazy-witness"},
	{behaviour: "twin", end: "proven", accomplice: "lazy-witness"},
	{behaviour: "unreplicated-ack", end: "proven", accomplice: "lazy-witness"},
	{behaviour: "wrong-value", end: "proven", accomplice: "challenge-flood"},
	{behaviour: "lie-then-silent", end: "proven", accomplice: "frame"},
}

// twoLiars has two of a shard's replicas lie at once. The shard may then stop, so nothing
// is read back. But the third must still convict both, and be believed.
func twoLiars(name string) {
	u := up(name, "--shards 1 --rogues s1,s2 --servers 4")
	if u == nil {
		return
	}
	defer u.stopLab()
	u.rogues = []string{"s1", "s2"}
	u.startLoad(150)
	sleep(4)
	u.fault("rogue", "s1", "wrong-value")
	u.fault("rogue", "s2", "bad-checkpoint")
	took, ok := await(time.Minute, func() bool { return u.holdThat("s1", "exposed")+u.holdThat("s2", "exposed") == 2*len(u.doors) })
	u.verdict(ok, "P3 two liars of one shard are both exposed", "in %v", took)
	u.load.halt()
	await(30*time.Second, u.allTrusted)
	u.judgeEvidence(u.rogues...)
	u.saveRecord()
	blamed := anomalies(u.load.calls())
	u.verdict(len(blamed) == 0, "P2 linearizable, and revisions only rise", "%d wrong %v", len(blamed), few(blamed))
}
