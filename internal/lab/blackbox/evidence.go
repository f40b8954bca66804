package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// The verifier's exit statuses.
const guilty, invalid, undecided, genuine = 0, 1, 2, 3

func (u *union) verify(files ...string) (string, int) {
	return run("ledgerwatch-verify", append([]string{"--charter", u.charter}, files...)...)
}

// A file is a piece of evidence, with the verifier's word on it.
type file struct {
	ID, Kind, Server string
	content          []byte
	path, said       string
	exit             int
}

func (f file) proof() bool { return f.Kind == "fork" || f.Kind == "deviation" }

// evidence downloads and verifies all that any gateway lists.
func (u *union) evidence() (all []file) {
	u.fetchCharter()
	seen := map[string]bool{}
	for _, d := range u.doors {
		var listed []file
		if err := json.Unmarshal(d.get("/v1/evidence"), &listed); err != nil {
			u.verdict(false, "a gateway lists its evidence", "%s: %v", d.client, err)
		}
		for _, f := range listed {
			if seen[f.ID] {
				continue
			}
			if f.content = d.get("/v1/evidence/" + f.ID); f.content == nil && f.Kind == "challenge" {
				continue // answered meanwhile
			}
			seen[f.ID], f.path = true, u.write(f.ID, f.content)
			f.said, f.exit = u.verify(f.path)
			all = append(all, f)
		}
	}
	return all
}

// admitsLoss reports whether every gateway holds an admission of loss by a server.
func (u *union) admitsLoss(server string) bool {
	return !slices.ContainsFunc(u.doors, func(d *door) bool {
		var listed []file
		_ = json.Unmarshal(d.get("/v1/evidence"), &listed) // empty if it does not answer
		return !slices.ContainsFunc(listed, func(f file) bool { return f.Server == server && f.Kind == "loss" })
	})
}

// judgeEvidence demands that proofs are against liars alone and are sound, and that
// every other file is genuine. It returns the files.
func (u *union) judgeEvidence(liars ...string) []file {
	all, kinds, largest := u.evidence(), map[string]int{}, 0
	var bad []string
	for _, f := range all {
		switch kinds[f.Kind]++; {
		case !f.proof() && f.exit == genuine:
		case f.proof() && f.exit == guilty && slices.Contains(liars, f.Server) && strings.Contains(f.said, "GUILTY: server "+f.Server+" "):
			largest = max(largest, len(f.content))
			bad = append(bad, u.flaws(f)...)
		default:
			bad = append(bad, fmt.Sprint(f.Kind, " against ", f.Server, " in ", f.path, ": exit ", f.exit))
		}
	}
	bad = append(bad, u.mistrusted()...)
	u.verdict(len(bad) == 0, "P4, R10 no proof against an honest server, and every file is sound", "%v, the largest proof of %d B %v", kinds, largest, few(bad))
	return all
}

// flaws checks that a proof is bounded, holds no value, and is invalid if it is damaged.
func (u *union) flaws(f file) (flaws []string) {
	if len(f.content) > 8<<20 || bytes.Contains(f.content, []byte(secret)) {
		flaws = append(flaws, f.path+" is too large, or discloses a value")
	}
	for i := range 12 {
		damaged := slices.Clone(f.content)
		at := len(damaged) * (i + 1) / 13
		if damaged[at] ^= 1; i%4 == 0 {
			damaged = damaged[:at]
		}
		if _, exit := u.verify(u.write("damaged", damaged)); exit != invalid {
			flaws = append(flaws, fmt.Sprintf("%s, damaged at byte %d: exit %d", f.path, at, exit))
		}
	}
	return flaws
}

// auditReceipts replays the logs behind the last two receipts, as any member may.
func (u *union) auditReceipts(mayBeReleased bool) {
	kept := receipted(u.load.calls())
	u.audit("R1 an audit on demand finds no deviation", kept[max(0, len(kept)-2):], mayBeReleased, false)
}

// auditEarlierReceipts does so for three from the time of the faults, whose servers may
// have crashed or lost their disks since.
func (u *union) auditEarlierReceipts(mayBeReleased bool) {
	var chosen []*call
	for _, percent := range []int{30, 60, 90} {
		later := receipted(u.load.calls()[u.loaded*percent/100 : u.loaded])
		if i := slices.IndexFunc(later, func(c *call) bool { return !u.gone[c.signer()] }); i >= 0 {
			chosen = append(chosen, later[i])
		}
	}
	u.audit("R11 the logs from the time of the faults are shown, or accounted for", chosen, mayBeReleased, true)
}

func (u *union) audit(promise string, calls []*call, mayBeReleased, mayBeLost bool) {
	const noVerdict = 9
	var bad []string
	for _, c := range calls {
		said, exit := run("ledgerwatch", "audit", "--charter", u.charter, "--key", u.key("c1"), "--timeout", "15s", "-o", u.dir+"/audit.evidence", u.write("receipt", []byte(c.Receipt)))
		u.note("audit of %v: exit %d: %s", c, exit, said)
		accounted := mayBeReleased && strings.Contains(said, "have released it") || mayBeLost && strings.Contains(said, "admits that it lost it")
		if exit != 0 && (exit != noVerdict || !accounted) {
			bad = append(bad, fmt.Sprint(exit, said))
		}
	}
	u.verdict(len(bad) == 0 && len(calls) > 0, promise, "%d receipts %v", len(calls), bad)
}
