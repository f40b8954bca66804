package main

import (
	"encoding/json"
	"os"
	"strings"
	"time"
)

// transfer moves a union's records to one with other shards, as docs/use/export.md says: by an export
// under load and amid a crash, and by another of what has changed since, once the writers have stopped.
func transfer(name string) {
	from := up(name, "--servers 4 --shards 4")
	if from == nil {
		return
	}
	defer from.stopLab()
	from.startLoad(300)
	sleep(15)
	full, rest := from.dir+"/full.export", from.dir+"/rest.export"
	from.fault("kill", "s1")
	began := from.now()
	from.command("ledgerwatch", "export", "--quiet", "--gateway", from.doors[0].url, "--out", full)
	from.judgeExportUnderLoad(full, began)
	from.fault("start", "s1")
	from.recover("a crash")
	from.settle()
	from.command("ledgerwatch", "export", "--quiet", "--gateway", from.doors[1].url, "--out", rest, "--since", full)
	said, exit := from.verify(full, rest)
	from.verdict(exit == genuine, "an export and its continuation verify offline", "exit %d: %.60q", exit, said)

	to := up(name+"+import", "--servers 4 --shards 7")
	if to == nil {
		return
	}
	defer to.stopLab()
	importing := func(file string, flags ...string) []string {
		return append([]string{"import", file, "--quiet", "--gateway", to.doors[0].url, "--charter", from.charter}, flags...)
	}
	listed := func() int {
		return len(strings.Fields(to.command("ledgerwatch", "list", "--quiet", "--gateway", to.doors[0].url)))
	}
	damaged := must(os.ReadFile(full))
	damaged[len(damaged)*9/10] ^= 1
	_, exit = run("ledgerwatch", importing(to.write("damaged.export", damaged))...)
	keys := listed()
	to.verdict(exit != 0 && keys == 0, "an import of a damaged file writes nothing", "exit %d, and %d keys", exit, keys)

	interrupted := program("ledgerwatch", importing(full, "--parallel", "4")...)
	check(interrupted.Start())
	await(time.Minute, func() bool { return listed() > 50 })
	_ = interrupted.Process.Kill() // if it has ended, the next verdict says so
	cutShort := interrupted.Wait() != nil
	to.verdict(cutShort && listed() > 0, "an import was interrupted", "after %d keys", listed())
	to.command("ledgerwatch", importing(full)...)
	to.command("ledgerwatch", importing(rest)...)
	to.judgeImport(lastReads(from.load.calls()))
}

// judgeExportUnderLoad demands every record that was acknowledged before an export began, and no value that nobody put.
func (u *union) judgeExportUnderLoad(path string, began time.Duration) {
	if said, exit := u.verify(path); exit != genuine {
		u.verdict(false, "an export verifies offline", "exit %d: %s", exit, said)
		return
	}
	sleep(11) // until every call that it may hold has ended
	var lacking []*call
	values, due := exportedValues(path), 0
	for _, c := range u.load.calls() {
		if c.wrote() && c.Ended < began && strings.HasPrefix(c.Key, "once/") {
			if due++; !values[c.Value] {
				lacking = append(lacking, c)
			}
		}
		if c.wrote() || c.doubtful() {
			delete(values, c.Value)
		}
	}
	u.verdict(lacking == nil && due > 0 && len(values) == 0, "an export under load has every earlier record, and no value that nobody put",
		"%d records, %d lacking %v; %d strange values", due, len(lacking), few(lacking), len(values))
}

// judgeImport holds this union to another's last reads. A record that was written once there must have one version here.
func (u *union) judgeImport(want map[string]*call) {
	var wrong, twice []string
	for key, c := range want {
		got := &call{Kind: "get", Key: key, Shard: shardOf(key, u.shards)}
		if u.doors[1].viaHTTP(got, nil); got.Outcome != c.Outcome || got.Value != c.Value {
			wrong = append(wrong, got.String())
		}
		if c.Outcome != "ok" || !strings.HasPrefix(key, "once/") {
			continue
		}
		var page struct{ Versions []json.RawMessage }
		if json.Unmarshal(u.doors[1].get("/v1/history/"+key+"?format=json"), &page) != nil || len(page.Versions) != 1 {
			twice = append(twice, key)
		}
	}
	u.verdict(wrong == nil && twice == nil && len(want) > 0, "an import gives the old union's records, and writes none twice",
		"%d keys, %d wrong %v, %d without exactly one version %v", len(want), len(wrong), few(wrong), len(twice), few(twice))
}
