package main

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// saveRecord keeps the calls, one to a line, so that a verdict can be looked into.
func (u *union) saveRecord() {
	file := must(os.Create(filepath.Join(*out, u.name+".calls.jsonl.gz")))
	zip := gzip.NewWriter(file)
	lines := json.NewEncoder(zip)
	for _, c := range u.load.calls() {
		check(lines.Encode(c))
	}
	check(zip.Close())
	check(file.Close())
}

// completeRecord reads every key back, and saves the record with those reads.
func (u *union) completeRecord() {
	for _, d := range u.doors {
		d.confirms = false // a second's wait for each key would take minutes
	}
	unread := u.load.readBack()
	u.verdict(unread == 0, "every key can be read", "%d could not", unread)
	u.saveRecord()
}

// judgeRecord holds the calls against P1, P2 and the promises to callers, and demands
// that more than so many puts succeeded. It returns the record.
func (u *union) judgeRecord(leastPuts int) []*call {
	record := u.load.calls()
	blamed := anomalies(record)
	counts, puts, last := map[string]int{}, map[string]*call{}, map[string]*call{}
	var odd, lost, ghosts []*call
	for _, c := range record {
		counts[c.Kind+":"+c.Outcome]++
		switch {
		case c.Outcome == "odd", c.Outcome == "denied" && !strings.HasPrefix(c.Key, "locked/"):
			odd = append(odd, c)
		case c.Kind == "put":
			puts[c.Value] = c
		case c.Kind == "get" && c.answered():
			last[c.Key] = c
		}
	}
	u.verdict(len(odd) == 0 && counts["put:ok"] > leastPuts, "every answer is as documented, with a receipt", "%d calls, %v %v", len(record), counts, few(odd))

	once, revisions := 0, map[string]int64{}
	for _, c := range record {
		if read := last[c.Key]; c.wrote() && strings.HasPrefix(c.Key, "once/") {
			if once++; read == nil || read.Value != c.Value || read.Revision != c.Revision {
				lost = append(lost, c)
			}
		}
		if value := c.shown(); value != "" {
			put, earlier := puts[value], revisions[value]
			if put == nil || put.Key != c.Key || !put.wrote() && !put.doubtful() || earlier != 0 && earlier != c.Revision ||
				c.Writer != "" && c.Writer != u.doors[put.Door].client {
				ghosts = append(ghosts, c)
			}
			revisions[value] = c.Revision
		}
	}
	u.verdict(len(lost) == 0 && once > 0, "P1 nothing acknowledged is lost", "%d records written once, %d lost or unread %v", once, len(lost), few(lost))
	u.verdict(len(ghosts) == 0, "R3 a write applies at most once, and a refused one never", "%d puts refused and %d in doubt; %d values seen that were refused, invented, at two revisions or under the wrong writer %v",
		counts["put:refused"], counts["put:unknown"], len(ghosts), few(ghosts))
	u.verdict(len(blamed) == 0, "P2 linearizable, and revisions only rise", "%d keys, %d wrong %v", len(last), len(blamed), few(blamed))
	return record
}

// lastReads returns each key's last read that was answered.
func lastReads(record []*call) map[string]*call {
	last := map[string]*call{}
	for _, c := range record {
		if c.Kind == "get" && c.answered() {
			last[c.Key] = c
		}
	}
	return last
}

// anomalies returns the calls to blame in each key that is not linearizable.
func anomalies(record []*call) (blamed [][]*call) {
	for _, history := range byKey(record) {
		if blame := linearize(history); blame != nil {
			blamed = append(blamed, blame)
		}
	}
	return blamed
}

// plantStaleRead falsifies one read of the real record, to show that the search can fail.
func (u *union) plantStaleRead(record []*call) {
	first, second := map[string]*call{}, map[string]*call{}
	for _, c := range record {
		switch a, b := first[c.Key], second[c.Key]; {
		case c.Outcome != "ok":
		case c.Kind == "put" && a == nil:
			first[c.Key] = c
		case c.Kind == "put" && b == nil && c.Began > a.Ended:
			second[c.Key] = c
		case c.Kind == "get" && b != nil && c.Began > b.Ended:
			stale := *c
			stale.Value, stale.Revision = a.Value, a.Revision
			u.verdict(linearize(append(byKey(record)[c.Key], &stale)) != nil, "the checker notices a planted stale read", "%s", c.Key)
			return
		}
	}
	u.verdict(false, "the checker notices a planted stale read", "the record has no place for one")
}

// settle ends the load once the faults are over, and judges all that it left.
func (u *union) settle() {
	u.load.halt()
	u.loaded = len(u.load.calls())
	took, ok := await(time.Minute, func() bool { return u.whole() && u.allTrusted() })
	if u.verdict(ok, "P4 every honest server is trusted again, and every shard serves", "after %v %v", took, few(u.mistrusted())); !ok {
		u.note("%+v", u.view(1))
	}
	u.completeRecord()
	u.fetchCharter()
	u.plantStaleRead(u.judgeRecord(1000))
	u.judgeReceipts(u.load.calls())
	u.judgeConfirmations()
}
