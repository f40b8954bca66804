package sim

import (
	"fmt"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
)

// upheavals are the further faults of a storm that has deals.
var upheavals = []fault{
	{"deaths of gateways", func(w *world, _ *machine, d time.Duration) { w.crash(pick(w, w.clients...), d) }},
	{"long pauses", (*world).freeze},
	{"leaps of time", (*world).leap},
	{"amendments of any kind", func(w *world, _ *machine, _ time.Duration) { w.amendAnything() }},
}

// freeze pauses many machines for longer than a shard remembers a transaction.
func (w *world) freeze(m *machine, _ time.Duration) {
	for _, m := range pick(w, w.everyone(), w.servers, w.clients[:1], []*machine{m}) {
		w.pause(m, min(13*time.Second, w.stormFor-w.now))
	}
}

// leap has the whole union down or asleep while time passes. One server's clock may miss that for a while.
func (w *world) leap(slow *machine, d time.Duration) {
	by := 5 * time.Minute
	if w.oneIn(2) {
		by = 25 * time.Hour
	}
	if w.result.Counts["leaps of time"] > 4 {
		return
	}
	halt := pick(w, w.crash, w.pause)
	for _, m := range w.everyone() {
		halt(m, d/2)
	}
	if w.leapt += by; w.oneIn(2) {
		slow.skew = -by
		w.after(d, func() { slow.skew = 0 })
	}
}

func (w *world) amendAnything() {
	if w.now+3*time.Second > w.stormFor {
		return
	}
	c, newest, onlyOne := w.charter, w.clients[len(w.clients)-1], []string{"f2"}
	access := func(rules ...charter.Rule) charter.Change {
		return charter.Change{Kind: charter.SetAccess, Rules: rules}
	}
	changes := [][]charter.Change{
		w.someChanges(), w.someChanges(), w.someChanges(),
		{access(charter.Rule{Prefix: dealPrefix, Read: pick(w, onlyOne, []string{charter.Everyone}), Write: onlyOne})},
		{access(charter.Rule{Prefix: dealPrefix + "/a", Read: []string{charter.Everyone}, Create: []string{charter.Everyone}})},
		{chartertest.AddClient(fmt.Sprint("c", len(w.machines)+1), "f1")},
	}
	if len(c.Access()) > 0 {
		changes = append(changes, []charter.Change{access()}, []charter.Change{access()})
	}
	if len(w.clients) > firstClients {
		changes = append(changes, []charter.Change{{Kind: charter.RevokeClient, Name: newest.Name}})
	}
	if c.Version() == 0 {
		changes = append(changes, []charter.Change{chartertest.RotateFirmKey("f1", 1)})
	}
	changes = append(changes, []charter.Change{{Kind: charter.SetTerm, Name: "quota-mib", Term: pick(w, "0", "100000")}})
	w.amend(pick(w, changes...)...)
}
