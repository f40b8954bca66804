package main

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// judgeRecord holds the calls against P1, P2 and the promises to callers, and demands
// that more than so many puts succeeded. It returns the record without the answers that
// were lies, and how many those were.
func (u *union) judgeRecord(leastPuts int) ([]*call, int) {
	record := u.load.calls()
	lies, blamed := u.anomalies(record)
	record = discount(record, lies, u.sprees)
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
	u.verdict(len(blamed) == 0, "P2 linearizable, and revisions only rise", "%d keys, %d lies, %d wrong %v", len(last), len(lies), len(blamed), few(blamed))
	return record, len(lies)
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

func receipted(record []*call) []*call {
	return slices.DeleteFunc(slices.Clone(record), func(c *call) bool { return c.Receipt == "" })
}

func (u *union) judgeReceipts(record []*call) {
	var bad []string
	sampled, kept := 0, receipted(record)
	for i := 0; i < len(kept); i += len(kept)/100 + 1 {
		c := kept[i]
		said, exit := u.verify(u.write("receipt", []byte(c.Receipt)))
		if sampled++; exit != genuine || !strings.Contains(said, c.Key) || c.Kind == "get" && c.Outcome == "ok" && !strings.Contains(said, c.Value[:16]) {
			bad = append(bad, fmt.Sprint(c, exit, said))
		}
	}
	u.verdict(len(bad) == 0 && sampled > 0, "receipts verify offline, and name their key and value", "%d sampled %v", sampled, few(bad))
}
