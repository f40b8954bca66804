package main

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"
)

func (t *trial) setAccess(rules string, more ...string) {
	must(os.WriteFile(t.path("rules.json"), []byte(rules), 0o644))
	t.amendByAll(append(more, "set-access rules.json")...)
	t.pass(3)
}

// access holds calls against a table of rules, before and after every server has restarted from the founding charter, and revokes a client.
func access(t *trial) {
	t.setAccess(`[{"prefix": "locked/", "read": ["f4", "f2"], "write": ["f4"], "create": ["f3"]}]`, "add-client extra "+t.keygen("extra")+" --firm f1")
	probe := func() {
		for _, key := range numbered("locked/", 16) {
			put, get := t.do1(t.gateways[3], &Call{Op: "put", Key: key, Size: 32}), t.do1(t.gateways[1], &Call{Door: "etcd", Op: "get", Key: key})
			t.rule(accessBinds, put.Outcome == wrote && get.Outcome == saw, "%v, %v", put, get)
			for firm, denied := range []string{"GET PUT DELETE", "PUT DELETE", "GET PUT DELETE"} {
				for method := range strings.FieldsSeq(denied) {
					got := t.statusOf(t.gateways[firm], method, "/v1/kv/"+key)
					t.rule(accessBinds, got == http.StatusForbidden, "%s %s by f%d got %d", method, key, firm+1, got)
				}
			}
		}
	}
	probe()
	t.do("kill", t.names()...)
	t.loseDisks(false, "s3")
	t.mend()
	t.settle()
	probe()

	extra, path := t.newGateway("extra", "amended.json", "--timeout", "2s"), "/v1/kv/"+unrecorded
	t.rule(accessBinds, t.within(minute, func() bool { return extra.statusOf("PUT", path) == http.StatusOK }), "an added client must be able to write")
	t.amend("revoke-client extra")
	t.pass(3)
	get, del, kept := extra.statusOf("GET", path), extra.statusOf("DELETE", path), t.statusOf(t.lastGateway(), "GET", path)
	t.rule(accessBinds, get != http.StatusOK && del != http.StatusOK && kept == http.StatusOK, "a revoked client's get and delete got %d and %d, and a read after them %d", get, del, kept)
	t.setAccess("[]") // so that all can be read back
}

// secrets has a firm that does not hold the one shard gather all that it is given, and searches that for what the rules hide from it.
func secrets(t *trial) {
	const name = "THE-HIDDEN-NAME"
	t.setAccess(`[{"prefix": "k/hot-1/", "read": ["f1"], "write": ["f1"]}]`)
	t.reach("f4 does not hold the shard", func() bool { return t.sharedBy(1, "s4") == nil })
	telltales := [][]byte{[]byte(name)}
	for _, key := range numbered(prefix+"hot-1/"+name, 20) {
		c := t.do1(t.gateways[0], &Call{Op: "put", Key: key, Size: 40})
		t.rule(hidden, c.Outcome == wrote, "%v", c)
		value := sizedKey{key, c.Size}.value()
		ofKey, ofValue := sha256.Sum256([]byte(key)), sha256.Sum256(value)
		telltales = append(telltales, value, ofKey[:], ofValue[:], hex.AppendEncode(nil, ofValue[:])) // a bare digest lets a guess be tested
	}
	g, given := t.lastGateway(), map[string][]byte{}
	for _, path := range []string{"/v1/history/k/hot-1", "/v1/history/k/hot-1?format=json", "/v1/history/k/hot-10", "/v1/status", "/metrics"} {
		given[path], _ = g.fetch(t.ctx, path) // a refusal is searched too
	}
	for _, c := range t.record() {
		if c.Firm == g.Firm {
			given[fmt.Sprint("the receipt of call ", c.ID)], _ = base64.StdEncoding.DecodeString(c.Receipt) // it may have none
		}
	}
	for _, e := range t.evidence(g) {
		given[e.ID] = e.file
	}
	for i, under := range []string{"", prefix, prefix + "hot-1", prefix + "hot-1/", prefix + "hot-2"} {
		file := fmt.Sprint(i, ".export")
		given["the listing of "+under], _, _ = t.run("ledgerwatch", "list", "--quiet", "--gateway", g.HTTP, "--prefix", under) // most are refused
		_, _, err := t.run("ledgerwatch", "export", "--quiet", "--gateway", g.HTTP, "--prefix", under, "--out", file)
		given["the export of "+under], _ = os.ReadFile(t.path(file))
		if isOpen := under == prefix+"hot-2"; isOpen {
			must(err)
		}
	}
	for what, content := range given {
		for _, telltale := range telltales {
			if bytes.Contains(content, telltale) {
				t.rule(hidden, false, "%s has %q", what, telltale)
			}
		}
	}
	t.rule(hidden, true, "in %d files", len(given))
	t.setAccess("[]") // so that all can be read back
}

// tryStrangers comes to the union's ports without a member's key, and calls a gateway by a name that is not loopback's.
func (t *trial) tryStrangers() {
	var lab struct {
		Servers, Councillors []struct{ Name, Address string }
	}
	file, err := os.ReadFile(t.path("lab.json"))
	must(errors.Join(err, json.Unmarshal(file, &lab)))
	for _, node := range slices.Concat(lab.Servers, lab.Councillors) {
		plain, err := net.Dial("tcp", node.Address)
		must(err)
		must(plain.SetDeadline(time.Now().Add(callTimeout)))
		_, err = tls.Client(plain, &tls.Config{InsecureSkipVerify: true}).Read(make([]byte, 1))
		t.rule(strangers, err != nil && !errors.Is(err, os.ErrDeadlineExceeded), "%s met a stranger with %v", node.Name, err)
		plain.Close()
	}
	req, err := http.NewRequestWithContext(t.ctx, "GET", "http://"+t.lastGateway().HTTP+"/v1/status", nil)
	must(err)
	req.Host = "elsewhere.example" // as from a browser that another site has led here
	resp, err := t.lastGateway().web.Do(req)
	must(err)
	resp.Body.Close()
	t.rule(strangers, resp.StatusCode == http.StatusForbidden, "a gateway that was called by another name said %s", resp.Status)
}
