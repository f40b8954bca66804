package sim

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A plant is a bug, put into one file for one build. The tree is never touched.
// It must break the promise that it names, or any if it names none.
type plant struct{ name, breaks, file, sound, buggy string }

var plants = []plant{
	{"no-quorum-round", linearizable, "replica/serve.go", "r.reads = append(r.reads, pendingRead{reply: p, after: asked})\n\t\t\tr.readBytes += readSize(q)", "_ = asked\nr.reply(p)"},
	{"no-floor", linearizable, "replica/receive.go", "if r.belowFloor(logPoint{m.LogTerm, m.Index}) {", "if false {"},
	{"voucher-waived-without-proof", linearizable, "replica/vouch.go", "m.Flag && third.condemned {", "true {"},
	{"writes-apply-twice", linearizable, "replica/sessions.go", "if !found {\n\t\t*slot = apply()", "if found {\nt.size--\n}\n{\n*slot = apply()"},
	{"verifier-accepts-unsigned-tail", noFraming, "evidence/replay.go", "if head.Hash != s.End.Hash() {", "if false {"},
	{"challenge-may-reverse-range", noFraming, "evidence/challenge.go", "if a.From >= a.Target.Position {", "if false {"},
	{"challenge-may-be-badly-signed", noFraming, "evidence/challenge.go", "s.Sender.Signature); err != nil {", "s.Sender.Signature); err != nil && false {"},
	{"nobody-stands-in", truncated, "internal/witness/release.go", "&& !w.isOutside(a.Stream.Shard)", ""},
	{"proofs-do-not-spread", spread, "internal/witness/gossip.go", "if line.Exposed && s.proof != nil {", "if false {"},

	// These were real, and the simulator found them.
	{"acknowledges-at-once", cleared, "internal/witness/pledge.go", "if t == nil { // the server", "if true { // the server"},
	{"pledges-only-in-memory", cleared, "internal/witness/pledge.go", "w.Disk.Set(pledgeRow(j.next), j.row)", ""},
	{"no-testimony", cleared, "internal/witness/bearout.go", " || w.hasTestified(a)", ""},
	{"floor-on-one-disk", serves, "replica/vouch.go", "shown := r.floorFor(in.Seat)", "shown := r.log.last().orLater(r.floor)"},
	{"old-segment-fetched-for-ever", noSpinning, "internal/witness/fetch.go", "end.shown = true", ""},
	{"senders-compared-again", noSpinning, "internal/witness/fetch.go", "uint64(i) > audited {", "uint64(i) > audited || true {"},
	{"loss-is-never-regained", "", "internal/witness/loss.go", "t.kept = max(t.kept, position)", ""},
	{"owed-reply-blocks-release", truncated, "internal/witness/release.go", "position = min(position, t.kept)", "position = 0"},
	{"hand-over-never-ends", serves, "internal/server/steer.go", " && !v.Transferring", ""},
	{"unfounded-stream-never-released", truncated, "internal/witness/release.go", " && !t.beyondComparison()", ""},

	{"waiver-needs-no-vouchers", "", "replica/edition.go", "\t\t\tp.vouched = false\n", "p.vouched = true\n"},
	{"rules-are-never-enacted", oneCharter, "replica/orders.go", "case r.leads() && r.table.version <", "case false && r.table.version <"},
	{"draining-keeps-its-seats", refilled, "internal/server/moving.go", "\t\treturn draining\n", "return settled\n"},

	// These were real.
	{"former-holder-forgets", cleared, "internal/witness/bearout.go", "; !held ||", "; !held || w.shards[a.Stream.Shard] == nil ||"},
	{"retired-server-hears-no-proof", spread, "internal/witness/docket.go", "d.tellRetired(from, f)", ""},
}

const moduleRoot = "../../.."

func (p plant) source(t *testing.T) string {
	source, err := os.ReadFile(filepath.Join(moduleRoot, p.file))
	if err != nil {
		t.Fatal(err)
	}
	if n := strings.Count(string(source), p.sound); n != 1 {
		t.Errorf("%s has %q %d times, not once: bring the plant %s up to date", p.file, p.sound, n, p.name)
	}
	return strings.Replace(string(source), p.sound, p.buggy, 1)
}

func TestPlantsFitTheSource(t *testing.T) {
	for _, p := range plants {
		p.source(t)
	}
}

// TestPlantedBugsAreNoticed builds the lab once for each plant, and runs seeds
// until one breaks a promise. It may take thousands, so it has a switch of its own.
func TestPlantedBugsAreNoticed(t *testing.T) {
	if os.Getenv("LEDGERWATCH_PLANTS") != "1" {
		t.Skip("set LEDGERWATCH_PLANTS=1 to run it")
	}
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			lab := exec.CommandContext(ctx, p.build(t), "sim", "--seeds", "10000")
			out, err := lab.StdoutPipe()
			if err == nil {
				err = lab.Start()
			}
			if err != nil {
				t.Fatal(err)
			}
			defer func() {
				stop()
				_ = lab.Wait() // it was killed
			}()
			for lines := bufio.NewScanner(out); lines.Scan(); {
				// The seed must keep its promises without the plant, or it shows nothing.
				var seed uint64
				if _, err := fmt.Sscanf(lines.Text(), "seed %d BROKE", &seed); err == nil && strings.Contains(lines.Text(), p.breaks) && Run(seed, Options{}).Broken == nil {
					t.Logf("%.240s", lines.Text())
					return
				}
			}
			t.Error("no seed noticed")
		})
	}
}

func (p plant) build(t *testing.T) (program string) {
	dir := t.TempDir()
	source, overlay, program := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "lab")
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{p.file: source}}) // strings always encode
	for name, content := range map[string][]byte{source: []byte(p.source(t)), overlay: replace} {
		if err := os.WriteFile(name, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", program, "./cmd/ledgerwatch-lab")
	build.Dir = moduleRoot
	if out, err := build.CombinedOutput(); err != nil || t.Failed() {
		t.Fatalf("the plant does not build: %v\n%s", err, out)
	}
	return program
}
