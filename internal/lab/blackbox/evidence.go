package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A finding is what ledgerwatch-verify says of a file.
type finding struct {
	Kind, Server, Text string
	Exit               int
	Exports            []struct{ Records int }
}

// verify gives the verifier a file, and the newest charter.
func (t *trial) verify(file []byte) (f finding) {
	must(os.WriteFile(t.path("file.evidence"), file, 0o644))
	return t.verifyFile("file.evidence")
}

func (t *trial) verifyFile(name string) (f finding) {
	charter, err := t.gateways[len(t.gateways)-1].fetch(t.ctx, "/v1/charter")
	must(err)
	must(os.WriteFile(t.path("newest.json"), charter, 0o644))
	out, exit, _ := t.run("ledgerwatch-verify", "--json", "--charter", "newest.json", name)
	_ = json.Unmarshal(out, &f) // the status alone will do
	f.Exit = exit
	return f
}

type evidence struct {
	ID, Kind, Server string
	file             []byte
}

func (t *trial) evidence(g *gateway) (list []evidence) {
	_ = g.fetchJSON(t.ctx, "/v1/evidence", &list) // a gateway that does not answer shows none
	for i := range list {
		list[i].file, _ = g.fetch(t.ctx, "/v1/evidence/"+list[i].ID) // a challenge may be answered meanwhile
	}
	return list
}

func (e evidence) isProof() bool { return e.Kind == "fork" || e.Kind == "deviation" }

// checkEvidence gives the verifier every file that any gateway holds.
func (t *trial) checkEvidence() {
	done := map[string]bool{}
	for _, g := range t.gateways {
		for _, e := range t.evidence(g) {
			t.rule(neverFramed, !e.isProof() || !t.honest(e.Server), "the gateway of %s lists %s %s against %s", g.Firm, e.Kind, e.ID, e.Server)
			if done[digest(e.file)] || e.file == nil {
				continue
			}
			done[digest(e.file)] = true
			f := t.verify(e.file)
			frames := e.isProof() && t.honest(e.Server) || f.Exit == guilty && t.honest(f.Server)
			t.rule(neverFramed, !frames, "%s %s against %s: %.300s", e.Kind, e.ID, e.Server, f.Text)
			if !e.isProof() {
				if f.Exit != genuine {
					t.rule(silenceShown, false, "the verifier's status for %s %s is %d", e.Kind, e.ID, f.Exit)
				}
				continue
			}
			t.rule(noValuesLogged, !bytes.Contains(e.file, []byte(marker)), "proof %s holds a value", e.ID)
			for range 6 {
				damaged := slices.Clone(e.file)
				damaged[t.rng.IntN(len(damaged))] ^= 1 << t.rng.IntN(8)
				flipped, cut := t.verify(damaged), t.verify(e.file[:t.rng.IntN(len(e.file))])
				t.rule(damageInvalid, cut.Exit != 0 && (flipped.Exit != 0 || flipped.Server == f.Server), "statuses %d and %d", flipped.Exit, cut.Exit)
			}
		}
	}
	kept, err := filepath.Glob(t.path("data", "*", "*.evidence")) // a gateway that is down or revoked lists nothing
	must(err)
	for _, name := range kept {
		if file, err := os.ReadFile(name); err == nil && !done[digest(file)] {
			done[digest(file)] = true
			f := t.verify(file)
			t.rule(neverFramed, f.Exit != guilty || !t.honest(f.Server), "%s: %.300s", name, f.Text)
		}
	}
	t.rule(neverFramed, true, "%d files", len(done))
}

// checkExposed is for every status that is seen, since a gateway's proofs may be wiped before the trial ends.
func (t *trial) checkExposed(views ...view) {
	for _, v := range views {
		for _, s := range v.Servers {
			if name, _, _ := strings.Cut(s.Name, "#"); s.State == "exposed" && t.honest(name) {
				t.rule(neverFramed, false, "%s is exposed at the gateway of %s", s.Name, v.Firm)
			}
		}
	}
}

// The verifier's exit statuses.
const guilty, genuine = 0, 3

var signer = regexp.MustCompile(`(\S+) of firm ([^\s,]+)`)

// signersOf gives the verifier a call's receipt, and returns the servers that signed it, by firm.
func (t *trial) signersOf(c *Call) (servers map[string]string, f finding) {
	f, servers = t.verify([]byte(c.Receipt)), map[string]string{}
	_, who, _ := strings.Cut(f.Text, "Servers ")
	who, _, _ = strings.Cut(who, " signed ")
	for _, m := range signer.FindAllStringSubmatch(who, -1) {
		servers[m[2]] = m[1]
	}
	return servers, f
}

// A receipt ends with the salt of the value that was put or got, and a checksum. That of a put which asks for the previous value
// is a transaction's. It ends with the put's digest and salt, then those of the previous value if there was one, and the checksum.
const saltSize, checkSize = 16, 4

func namesValue(receipt, value []byte) bool {
	return slices.ContainsFunc([]int{checkSize, sha256.Size + saltSize + checkSize}, func(after int) bool {
		sum := sha256.Sum256(slices.Concat(receipt[max(len(receipt)-saltSize-after, 0):][:saltSize], value))
		return bytes.Contains(receipt, sum[:])
	})
}

// checkReceipts wants a receipt with every answer, and verifies a sample.
func (t *trial) checkReceipts() {
	salted := map[string]map[int64]string{}
	for _, c := range t.record() {
		if c.Salted != nil && c.answered() {
			salted[c.Key] = c.Salted
		}
	}
	calls := slices.DeleteFunc(t.record(), func(c *Call) bool { return !c.answered() || c.Op != "get" && !c.writes() })
	values := map[string]sizedKey{}
	for name, digest := range t.sent {
		values[digest] = name
	}
	for _, c := range calls {
		receipt, err := base64.StdEncoding.DecodeString(c.Receipt)
		if err != nil || len(receipt) < saltSize+checkSize {
			t.rule(receipts, false, "%v has none", c)
			continue
		}
		if name, ok := values[cmp.Or(c.Got, c.Value)]; ok && !c.Conflict && !namesValue(receipt, name.value()) {
			t.rule(receipts, false, "%v: its receipt is not for that value", c)
		}
		if want, _ := hex.DecodeString(salted[c.Key][c.Rev]); !c.Conflict && !bytes.Contains(receipt, want) {
			t.rule(historyTrue, false, "%v: its receipt lacks the digest that the key's history gives", c)
		}
	}
	for range min(len(calls), 12) {
		c := calls[t.rng.IntN(len(calls))]
		firms, f := t.signersOf(c)
		if f.Exit != genuine || len(firms) != 3 || c.Rev != 0 && !strings.Contains(f.Text, fmt.Sprint(c.Rev)) {
			t.rule(receipts, false, "%v: status %d, %.400s", c, f.Exit, f.Text)
		}
	}
	t.rule(receipts, true, "%d answers", len(calls))
}
