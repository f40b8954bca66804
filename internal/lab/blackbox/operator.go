package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"
)

func (u *union) limits(*rand.Rand) {
	var got []any
	d := u.doors[0]
	u.unrecorded = append(u.unrecorded, strings.Repeat("k", 1024))
	for _, size := range []struct{ key, value int }{{1024, 1 << 20}, {1025, 1}, {1, 1<<20 + 1}} {
		if r, err := d.web.Do(must(http.NewRequest("PUT", d.url+"/v1/kv/"+strings.Repeat("k", size.key), bytes.NewReader(make([]byte, size.value))))); err == nil {
			got = append(got, r.StatusCode)
			r.Body.Close()
		}
	}
	_, err := d.etcd.Get(context.Background(), "hot", etcd.WithPrefix())
	got = append(got, status.Code(err), len(u.doors[1].get("/v1/kv/"+strings.Repeat("k", 1024))))
	u.verdict(fmt.Sprint(got) == "[200 414 413 Unimplemented 1048576]", "keys up to 1 KiB, values up to 1 MiB, and no scans", "%v", got)
}

// rolling stops each server as an operator would, and then kills one. No call may fail.
func (u *union) rolling(*rand.Rand) {
	var slowest time.Duration
	for _, s := range u.Servers {
		began := time.Now()
		u.fault("stop", s.Name)
		slowest = max(slowest, time.Since(began).Round(time.Millisecond))
		u.fault("start", s.Name)
		u.recover("a graceful restart")
	}
	killed := u.now()
	calls := u.load.tally(0, killed)
	u.verdict(calls.unanswered == 0 && slowest < 4*time.Second, "a rolling restart fails no call", "%d failed; the slowest stop took %v", calls.unanswered, slowest)
	u.hold("kill", "start", "s1", 8)
	calls = u.load.tally(killed, never)
	u.verdict(calls.unanswered == 0, "a leader's death fails no call", "%d failed; the longest took %v", calls.unanswered, calls.longest)
	u.recover("a crash")
}

// farewell restarts each server gracefully while s3 is down, and every shard must serve again without s3.
// Then s1 goes back to the disk of its planned stop. That farewell is spent, so the writes since must survive.
func (u *union) farewell(*rand.Rand) {
	u.fault("kill", "s3")
	sleep(4)
	for _, server := range []string{"s1", "s2", "s4", "s1"} {
		u.fault("stop", server)
		u.backUp(server)
		u.fault("start", server)
		from := u.now()
		u.expect("after a graceful restart every shard takes writes, though a replica is down", func() bool {
			written := map[int]bool{}
			for _, c := range u.load.calls() {
				if c.Began > from && c.wrote() {
					written[c.Shard] = true
				}
			}
			return len(written) == u.shards
		})
		sleep(4)
	}
	u.fault("kill", "s1")
	u.rollBack("s1")
	u.fault("start", "s1")
	sleep(8)
	u.fault("start", "s3")
	u.recover("a rollback to a planned stop")
}

// accusation has an honest server suspected, and cleared offline by its answer.
func (u *union) accusation(*rand.Rand) {
	u.fault("partition", "f4")
	var open string
	u.expect("R12 silence leaves a challenge that anyone can check", func() bool {
		if u.view(1).server("s4").State == "suspected" {
			for _, f := range u.evidence() {
				if f.Server == "s4" && f.exit == genuine && strings.HasPrefix(f.said, "OPEN") {
					open = f.path
				}
			}
		}
		return open != ""
	})
	u.command("ledgerwatch", "evidence", "retry", "--charter", u.charter, "--key", u.key("c4"), "--routes", u.dir+"/routes/c4.json", open)
	said, exit := u.verify(open, open+".answer")
	answer, err := os.ReadFile(open + ".answer")
	u.verdict(err == nil && exit == genuine && strings.HasPrefix(said, "CLEARED") && !bytes.Contains(answer, []byte(secret)), "R11 its answer clears it offline, and holds no value", "%.60q", said)
	u.fault("heal")
	u.expect("it is trusted again", u.allTrusted)
	u.recover("an accusation")
}

// trace has every firm write to a key, and looks for each write in its history.
func (u *union) trace(*rand.Rand) {
	var puts []*call
	for door := range u.doors {
		puts = append(puts, &call{Door: door, Kind: "put", Key: "traced"})
		u.load.do(puts[door], fmt.Append(nil, secret, "traced", door), 0)
	}
	lines := strings.Split(u.command("ledgerwatch", "trace", "--charter", u.charter, "--key", u.key("c2"), "traced"), "\n")
	missing := slices.DeleteFunc(puts, func(c *call) bool {
		return slices.ContainsFunc(lines, func(line string) bool {
			return strings.HasPrefix(line, fmt.Sprint(c.Revision, " ")) && strings.Contains(line, c.Value[:16]) && strings.Contains(line, u.doors[c.Door].client)
		})
	})
	u.verdict(len(missing) == 0, "trace lists each write, with its revision, digest and signer", "%v", missing)
}

// damage spoils every value on one disk, which the reads that follow must not return.
func (u *union) damage(*rand.Rand) {
	u.fault("stop", "s2")
	for _, path := range must(filepath.Glob(u.disk("s2") + "/*.batches")) {
		check(os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), []byte(secret), []byte(strings.ToLower(secret))), 0o600))
	}
	run("ledgerwatch-lab", "fault", "--dir", u.dir, "start", "s2") // it may notice at once
	u.expect("a server with a damaged disk stops, and says why", func() bool {
		u.load.readBack()
		return bytes.Contains(must(os.ReadFile(u.dir+"/logs/s2.log")), []byte("the data directory is damaged"))
	})
	u.whileDown("s2", u.wipe, "damage")
}

func (u *union) idle(*rand.Rand) {
	u.load.halt()
	sleep(8)
	before := u.view(0).logBytes()
	sleep(12)
	after := u.view(0).logBytes()
	u.verdict(0 < after && after <= before, "an idle union logs nothing", "%d and then %d bytes", before, after)
}

// linkage looks in the programs for the names of packages, which Go keeps in them.
// Of the internal ones, the verifier may have only that which names its version.
func (u *union) linkage(*rand.Rand) {
	has := func(name, pkg string) bool {
		content := regexp.MustCompile(`ledgerwatch/internal/program([^/\w]|/program\.go)`).ReplaceAll(must(os.ReadFile(program(name).Path)), nil)
		return bytes.Contains(content, []byte("ledgerwatch/"+pkg))
	}
	u.verdict(has("ledgerwatch-lab", "internal/lab/rogue.") && !has("ledgerwatch", "internal/lab") && has("ledgerwatch-verify", "replica.") && !has("ledgerwatch-verify", "internal/"),
		"rogues are linked into the lab only, and nothing internal but its version into the verifier", "")
}

// browsing asks as a browser would, which another site may have led to the gateway.
func (u *union) browsing(*rand.Rand) {
	var got []any
	for _, host := range []string{"localhost", "elsewhere.example"} {
		q := must(http.NewRequest("GET", u.doors[0].url+"/", nil))
		q.Host = host
		if r, err := u.doors[0].web.Do(q); err == nil {
			r.Body.Close()
			if got = append(got, r.StatusCode); r.StatusCode == http.StatusOK {
				policy := r.Header.Get("Content-Security-Policy")
				got = append(got, strings.Contains(policy, "default-src 'none'") && !strings.ContainsAny(policy, "*:") && !strings.Contains(policy, "unsafe"))
			}
		}
	}
	u.verdict(fmt.Sprint(got) == "[200 true 403]", "the console may load nothing from elsewhere, and is served to loopback names only", "%v", got)
}
