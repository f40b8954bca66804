package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// The intended size and load.
const peakServers, peakRate = 240, 190_000

// scenariosElsewhere judge a union that runs on other machines, whose charter and keys are in a directory.
// Whoever has those machines makes the load or the fault, as docs/develop/machines.md says. Each scenario waits to see it.
func scenariosElsewhere(dir string) []scenario {
	return []scenario{
		{name: "peak", elsewhere: dir, mix: mix{300, true}, script: watchPeak},
		{name: "power", elsewhere: dir, payments: usualPayments, disks: synced, script: watchPowerCut},
		{name: "clocks", elsewhere: dir, payments: usualPayments, disks: synced, script: watchClocks},
	}
}

// visit starts four gateways to a union that runs elsewhere, and lists them as a lab would.
func (t *trial) visit() {
	dir, err := filepath.Abs(t.elsewhere)
	must(errors.Join(err, os.Mkdir(t.path("logs"), 0o755), os.Mkdir(t.path("data"), 0o755)))
	var lab struct{ Gateways []gateway }
	for _, firm := range numbered("f", 4) {
		g, name := gateway{Firm: firm, Etcd: t.newAddress(), HTTP: t.newAddress()}, "gateway-"+firm
		t.spawn(name, "gateway", "--charter", filepath.Join(dir, "charter.json"), "--key", filepath.Join(dir, "keys", name+".key"), "--etcd", g.Etcd, "--http", g.HTTP)
		lab.Gateways = append(lab.Gateways, g)
	}
	file, err := json.Marshal(lab)
	must(errors.Join(err, os.WriteFile(t.path("lab.json"), file, 0o644)))
}

// survey learns the size of a union that runs elsewhere. An earlier record's writes would pass for invented ones.
func (t *trial) survey() {
	t.reach("every shard serves", func() bool {
		v := t.view()
		t.firms, t.servers, t.shards = len(v.Council.Councillors), len(v.Servers), v.Shards
		return v.Serving == v.Shards
	})
	if t.say("list", "--quiet", "--gateway", t.lastGateway().HTTP, "--prefix", prefix) != "" {
		must(errors.New("this union has been checked before: give each scenario a new one"))
	}
}

// onOwnKeys keeps a listing or an export off the keys of other loads, if there can be any.
func (t *trial) onOwnKeys(args ...string) []string {
	if t.elsewhere != "" {
		return append(args, "--prefix", prefix)
	}
	return args
}

// request asks for something that only the machines' keeper can do, and waits to see it done.
func (t *trial) request(what string, isDone func(view) bool) {
	fmt.Printf("%s: now %s\n", t.name, what)
	if !t.within(3*minute, func() bool { return isDone(t.view()) }) {
		must(fmt.Errorf("nobody was seen to %s", what))
	}
	t.note("done: %s", what)
}

func (v view) reachable() int {
	return len(slices.DeleteFunc(slices.Clone(v.Servers), func(s serverView) bool { return !s.Reachable }))
}

func watchPowerCut(t *trial) {
	t.pass(10)
	t.request("cut the power of all servers", func(v view) bool { return v.reachable() == 0 })
	t.request("start them again", func(v view) bool { return v.reachable() == t.servers })
}

func watchClocks(t *trial) {
	warns := func(v view) bool { return strings.Contains(fmt.Sprint(v.Warnings), "clock") }
	t.request("set some servers' clocks apart", warns)
	t.pass(20)
	t.expectService(synced, "the clocks were set apart")
	t.request("put the clocks right", func(v view) bool { return !warns(v) })
}

// watchPeak counts what the servers take in two minutes of somebody else's load. None of its own calls may fail meanwhile.
func watchPeak(t *trial) {
	t.request("start the load", func(v view) bool {
		rate := 0.0
		for _, s := range v.Servers {
			rate += s.Rate
		}
		return rate > float64(5*t.mix.rate)
	})
	t.pass(minute.Seconds()) // in which the load stores its keys
	since, before := t.now(), t.view()
	t.pass(2 * minute.Seconds())
	after := t.view()
	rate, isCarried := carried(before, after, t.now()-since)
	t.noneFails(peakCarried, since, callTimeout)
	t.rule(peakCarried, isCarried, "%d servers took %.0f calls a second", after.reachable(), rate)
}

// carried returns the calls that servers counted each second between two views, and whether that is the intended load at the intended size.
func carried(before, after view, between time.Duration) (rate float64, isPeak bool) {
	for _, s := range after.Servers {
		if earlier := before.server(s.Name); earlier.Reachable {
			rate += float64(s.Served-earlier.Served) / between.Seconds()
		}
	}
	return rate, rate >= peakRate && after.reachable() >= peakServers
}
