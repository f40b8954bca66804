package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
)

// copyCharter takes the founding file, which the servers keep, for the checker to amend.
func (u *union) copyCharter() {
	content := must(os.ReadFile(u.charter))
	var terms struct{ Shards int }
	check(json.Unmarshal(content, &terms))
	u.charter, u.shards = u.write("charter.json", content), terms.Shards
}

func (u *union) fetchCharter() string {
	return u.command("ledgerwatch", "charter", "fetch", u.charter, "--key", u.key("c3"))
}

func (u *union) keygen(name string) string {
	return strings.TrimSpace(string(must(program("ledgerwatch", "keygen", u.key(name)).Output())))
}

func (u *union) addServer(name, firm string) string {
	return fmt.Sprintf("add-server %s %s --firm %s --address %s", name, u.keygen(name), firm, freeAddress())
}

// draft adds changes to the pending amendment.
func (u *union) draft(changes ...string) {
	for _, change := range changes {
		u.command("ledgerwatch", append([]string{"charter", "amend", u.charter}, strings.Fields(change)...)...)
	}
}

// sign has firms sign the pending amendment, by the names of their keys.
func (u *union) sign(keys ...string) {
	for _, key := range keys {
		u.command("ledgerwatch", "charter", "sign", u.charter, "--key", u.key(key))
	}
}

// amendBy publishes changes that are signed with some keys.
func (u *union) amendBy(keys string, changes ...string) {
	u.fetchCharter()
	u.draft(changes...)
	u.sign(strings.Fields(keys)...)
	u.command("ledgerwatch", "charter", "publish", u.charter, "--key", u.key("c3"))
}

// amend does as docs/operate/founding.md says, and on the way tries to pass the changes with too few firms.
func (u *union) amend(changes ...string) {
	u.fetchCharter()
	u.draft(changes...)
	u.sign("f2", "f3")
	before, pending := u.view(1).Version, must(os.ReadFile(u.charter))
	run("ledgerwatch", "charter", "publish", u.charter, "--key", u.key("c3"), "--timeout", "2s")
	var file map[string]any
	check(json.Unmarshal(pending, &file))
	amendments, _ := file["amendments"].([]any) // there are none at first
	file["amendments"] = append(amendments, file["pending"])
	delete(file, "pending")
	statuses := [2]int{u.doors[1].postCharter(pending), u.doors[1].postCharter(must(json.Marshal(file)))}
	after := u.view(1)
	u.verdict(statuses == [2]int{400, 400} && after.Shards > 0 && (after.Version <= before || after.Version < len(amendments)),
		"an amendment needs a quorum", "two firms of four were told %v, at version %d and then %d", statuses, before, after.Version)
	if u.sign("f4"); strings.Contains(strings.Join(changes, " "), "--firm f1 ") {
		u.sign("f1")
	}
	u.command("ledgerwatch", "charter", "publish", u.charter, "--key", u.key("c3"))
}
