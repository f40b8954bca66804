package main

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// keeper is the client whose gateway keeps receipts. It is the union's last door.
const keeper = "c5"

// addKeeper opens one more door, before the load begins.
func (u *union) addKeeper() {
	httpAddress, etcdAddress := freeAddress(), freeAddress()
	u.keeperFlags = []string{"gateway", "--http", httpAddress, "--etcd", etcdAddress, "--keep-receipts", "24h"}
	u.addDoor(keeper, httpAddress, etcdAddress, nil)
	u.startKeeper()
}

func (u *union) startKeeper() {
	u.spawn(keeper, u.keeperFlags...)
	await(10*time.Second, func() bool { return u.view(len(u.doors)-1).Serving > 0 })
}

// keepersWrites returns the writes that the keeper has told its callers of.
func (u *union) keepersWrites() []*call {
	return slices.DeleteFunc(slices.Clone(u.load.calls()), func(c *call) bool { return c.Door != len(u.doors)-1 || !c.wrote() })
}

// keptReceipts kills the keeper again and again, and then demands a receipt for every write that it acknowledged.
func (u *union) keptReceipts(r *rand.Rand) {
	for range 6 {
		sleep(3 + r.Float64())
		u.slay(keeper)
		u.startKeeper()
	}
	sleep(3)
	u.load.halt()
	var lacking []*call
	writes := u.keepersWrites()
	for key, calls := range byKey(writes) {
		kept := u.receiptsKeptFor(key)
		for _, c := range calls {
			if kept[c.Revision] == "" || r.IntN(20) == 0 && !u.receiptShows(kept[c.Revision], c) {
				lacking = append(lacking, c)
			}
		}
	}
	u.verdict(lacking == nil && len(writes) > 0, "a gateway keeps a receipt for every write that it acknowledged, through six crashes",
		"%d writes, %d without %v", len(writes), len(lacking), few(lacking))
}

// receiptsKeptFor returns the keeper's receipts for a key, by revision.
func (u *union) receiptsKeptFor(key string) map[int64]string {
	kept := map[int64]string{}
	for before := int64(math.MaxInt64); ; {
		var page []struct {
			Revision int64
			Receipt  string
		}
		_ = json.Unmarshal(u.doors[len(u.doors)-1].get(fmt.Sprint("/v1/receipts/", url.PathEscape(key), "?before=", before)), &page) // empty if it does not answer
		if len(page) == 0 {
			return kept
		}
		for _, k := range page {
			kept[k.Revision], before = k.Receipt, k.Revision
		}
	}
}

func (u *union) receiptShows(receipt string, c *call) bool {
	said, exit := u.verify(u.write("receipt", []byte(receipt)))
	return exit == genuine && strings.Contains(said, c.Key) && strings.Contains(said, fmt.Sprintf("done, at index %d,", c.Revision))
}

// restore loses every disk, and goes back to copies that were taken under load, as docs/operate/changing.md says.
// Nothing from before the first copy may be lost, and the keeper must name exactly those of its records that are.
func restore(name string) {
	u := up(name, "--servers 4 --shards 4")
	if u == nil {
		return
	}
	defer u.stopLab()
	u.addKeeper()
	u.startLoad(300)
	sleep(8)
	check(os.MkdirAll(u.backups(), 0o755))
	firstCopy, change := u.now(), "restore --accept-possible-loss"
	for _, s := range u.Servers {
		u.command("ledgerwatch", "backup", "--data", u.disk(s.Name), u.backups()+"/"+s.Name)
		change += " " + u.backups() + "/" + s.Name
		sleep(1)
	}
	sleep(5)
	u.load.halt()
	u.fetchCharter()
	u.crashAll()
	u.draft(change)
	u.sign("f1", "f2", "f3")
	check(exec.Command("cp", u.charter, u.dir+"/charter.json").Run())
	for _, s := range u.Servers {
		u.rollBack(s.Name)
	}
	u.faultAll("start")
	u.recover("a restore")
	u.expect("P4 every honest server is trusted again", u.allTrusted)
	u.completeRecord()
	u.judgeRestore(firstCopy)

	u.patiences = []time.Duration{15 * time.Second}
	u.startLoad(300) // of the same keys, whose revisions have gone back, so only its answers are counted
	sleep(5)
	u.load.halt()
	calls := u.load.tally(0, never)
	u.verdict(calls.answered > 0 && calls.unanswered == 0, "a restored union serves", "%d calls answered and %d not", calls.answered, calls.unanswered)
	u.judgeEvidence()
}

func (u *union) judgeRestore(firstCopy time.Duration) {
	said, _ := program("ledgerwatch", "missing", "--json", "--gateway", u.doors[len(u.doors)-1].url).Output() // it fails if any is missing
	u.write("missing.json", said)
	var report struct{ Missing []struct{ Key []byte } }
	_ = json.Unmarshal(said, &report) // empty if there is none
	reported := map[string]bool{}
	for _, m := range report.Missing {
		reported[string(m.Key)] = true
	}
	var early, misreported []*call
	last, safe, lost := lastReads(u.load.calls()), 0, 0
	for _, c := range u.load.calls() {
		if !c.wrote() || !strings.HasPrefix(c.Key, "once/") {
			continue
		}
		gone := last[c.Key] == nil || last[c.Key].Value != c.Value
		if c.Ended < firstCopy {
			if safe++; gone {
				early = append(early, c)
			}
		}
		if c.Door == len(u.doors)-1 && gone != reported[c.Key] {
			misreported = append(misreported, c)
		} else if reported[c.Key] {
			lost++
		}
	}
	u.verdict(early == nil && safe > 0, "a restore keeps every write from before the first copy", "%d records, %d lost %v", safe, len(early), few(early))
	u.verdict(misreported == nil && lost > 0, "a gateway names the writes that a restore has lost, and no others", "%d rightly, %d wrongly %v", lost, len(misreported), few(misreported))
}
