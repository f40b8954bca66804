package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// historiesSampled is how many histories are fetched of the hot keys, and how many of the others.
const historiesSampled = 60

// A listed version is one of a key's history, as the verifier reports it.
type listed struct {
	Revision   int64
	Op, Writer string
	Digest     string `json:"value_sha256"`
}

// judgeHistories holds a sample of keys' history files to what their callers sent and were told.
func (u *union) judgeHistories() {
	var bad []string
	calls, files, versions := byKey(u.load.calls()), 0, 0
	for i, key := range sampleKeys(calls) {
		d := u.doors[i%len(u.doors)]
		if strings.HasPrefix(key, "locked/") {
			d = u.doors[0]
		}
		content, err := d.fetch("/v1/history/" + key)
		if err != nil {
			u.note("no history of %s from %s: %v", key, d.client, err)
			bad = append(bad, fmt.Sprintf("%s, of shard %d, was not served by %s: %v", key, shardOf(key, u.shards), d.client, err))
			continue
		}
		said, exit := u.verify("--json", u.write("history", content))
		var report struct {
			History struct {
				Key      []byte `json:"key_base64"`
				Earlier  int64  `json:"earlier_revision"`
				Versions []listed
			}
		}
		h := &report.History
		if json.Unmarshal([]byte(said), &report) != nil || exit != genuine || string(h.Key) != key || h.Earlier != 0 {
			bad = append(bad, fmt.Sprintf("%s: exit %d, lacks revision %d: %.200s", key, exit, h.Earlier, said))
		} else if flaw := u.historyFlaw(h.Versions, calls[key]); flaw != "" {
			bad = append(bad, key+": "+flaw)
		}
		files, versions = files+1, versions+len(h.Versions)
	}
	u.verdict(len(bad) == 0 && versions > 0, "a history verifies offline, with every acknowledged write and no other than was sent",
		"%d files, %d versions, %d wrong %v", files, versions, len(bad), few(bad))
}

// sampleKeys picks evenly from the hot keys, and from the others.
func sampleKeys(calls map[string][]*call) (sample []string) {
	for _, hot := range []bool{true, false} {
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(calls)), func(key string) bool { return strings.HasPrefix(key, "hot/") != hot })
		for i := 0; i < len(keys); i += len(keys)/historiesSampled + 1 {
			sample = append(sample, keys[i])
		}
	}
	return sample
}

// historyFlaw says how a key's versions differ from its calls, if they do. Each acknowledged write must be
// there at its revision, and each value that was read. Any other version needs a write in doubt of its own.
func (u *union) historyFlaw(versions []listed, calls []*call) string {
	at := map[int64]listed{}
	for i, v := range versions {
		if at[v.Revision] = v; i > 0 && v.Revision <= versions[i-1].Revision {
			return fmt.Sprint("out of order at ", v)
		}
	}
	made := func(c *call, v listed) bool {
		return c.Kind == v.Op && u.doors[c.Door].client == v.Writer && strings.HasPrefix(v.Digest, c.Value)
	}
	var doubts []*call
	unexplained := maps.Clone(at)
	for _, c := range calls {
		switch {
		case c.doubtful():
			doubts = append(doubts, c)
		case c.wrote() && !made(c, unexplained[c.Revision]), !strings.HasPrefix(at[c.Revision].Digest, c.shown()):
			return fmt.Sprint("it lacks ", c)
		case c.wrote():
			delete(unexplained, c.Revision)
		}
	}
	for _, v := range slices.SortedFunc(maps.Values(unexplained), func(a, b listed) int { return cmp.Compare(a.Revision, b.Revision) }) {
		i := slices.IndexFunc(doubts, func(c *call) bool { return made(c, v) })
		if i < 0 {
			return fmt.Sprint("nobody sent ", v)
		}
		doubts = slices.Delete(doubts, i, i+1)
	}
	return ""
}
