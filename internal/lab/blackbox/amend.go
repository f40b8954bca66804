package main

import (
	"fmt"
	"strings"
)

func (t *trial) quorum() int { return 2*t.firms/3 + 1 }

// amend has a quorum of the founding firms pass some changes.
func (t *trial) amend(changes ...string) { must(t.amendBy(t.firmKeys(t.quorum()), changes...)) }

// amendByAll is for changes that give a firm's member a key, which that firm must sign.
func (t *trial) amendByAll(changes ...string) { must(t.amendBy(t.firmKeys(t.firms), changes...)) }

// firmKeys names the keys of the last few founding firms.
func (t *trial) firmKeys(n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprint("f", t.firms-i))
	}
	return keys
}

// amendBy signs one amendment with some keys, and publishes it.
func (t *trial) amendBy(keys []string, changes ...string) error {
	t.draft(changes...)
	t.sign(keys)
	return t.publish()
}

func (t *trial) draft(changes ...string) {
	t.note("amending: %s", changes)
	t.copyDir(t.path("charter.json"), t.path("amended.json"))
	must(t.charter("fetch amended.json --key keys/observer.key"))
	for _, change := range changes {
		must(t.charter("amend amended.json " + change))
	}
}

func (t *trial) sign(keys []string) {
	for _, key := range keys {
		must(t.charter("sign amended.json --key keys/" + key + ".key"))
	}
}

func (t *trial) publish() error { return t.charter("publish amended.json --key keys/observer.key") }

func (t *trial) charter(step string) error {
	_, _, err := t.run("ledgerwatch", strings.Fields("charter "+step)...)
	return err
}

func (t *trial) keygen(name string) string { return t.say("keygen", "keys/"+name+".key") }

func (t *trial) newCouncillorKey(name string) string {
	return t.say("council", "init", "--data", "data/"+name)
}
