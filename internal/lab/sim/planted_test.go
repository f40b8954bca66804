package sim

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A plant is a bug, put into the source for one build. The tree is never touched.
// It must break a promise that matches breaks.
type plant struct {
	name, breaks string
	edits        []edit
}

// harm is any of the promises about what clients are told.
const harm = linearizable + "|" + notInvented + "|" + notLost + "|" + confirmedHolds + "|" + lastCopy + "|" + onlyGrows

type edit struct{ file, sound, buggy string }

// Most plants take out one rule of the protocol. A rule that is enforced in two places goes from both.
var plants = []plant{
	// Verify, then act.
	{"unverified-message-is-acted-on", harm + "|" + serves, []edit{{"replica/receive.go", "case !in.Verified:", "case false:"}}},

	// Two firms sign every result.
	{"one-signature-is-enough", harm, []edit{{"internal/session/replies.go", "item.Ack != nil && holds(item.Ack.Authenticator.Stream.Server)", "true"}}},
	{"leader-signs-twice", harm, []edit{{"evidence/receipt.go", " || roster.Seats[m.Seat] == follower.Server", ""}}},
	{"follower-signs-without-the-log", harm + "|" + noError, []edit{{"replica/receive.go", "if holds && m.Term == r.term && m.Results", "if m.Term == r.term && m.Results"}}},
	{"reads-at-the-commit-index", linearizable, []edit{{"replica/serve.go", "index := r.lookAhead()", "index := min(r.lookAhead(), r.commit)"}}},
	{"logs-compared-by-term-and-index", harm, []edit{
		{"replica/log.go", " && l.pointAt(p.Index) == p", ""},
		{"replica/log.go", "l.pointAt(p.Index) != p", "false"},
	}},
	{"confirms-what-it-has-not-committed", harm, []edit{{"internal/witness/report.go", "if position > r.committed && ", "if false && "}}},
	{"sent-write-is-refused", linearizable, []edit{{"internal/session/calls.go", "if c.inDoubt() {", "if false {"}}},
	{"writes-apply-twice", linearizable, []edit{{"replica/sessions.go", "if !found {\n\t\t*slot = apply()", "if found {\nt.size--\n}\n{\n*slot = apply()"}}},

	// A server's history is one line.
	{"streams-are-unordered", harm, []edit{
		{"replica/join.go", "if stream.Number <= p.stream.Number {", "if stream == p.stream {"},
		{"internal/witness/audit.go", "case c.stream.Number > a.target.stream.Number || rejoins:", "case c.stream.Number > a.target.stream.Number || c.message != nil && c.message.Input.Message.Type.Joins() || rejoins:"},
		{"internal/witness/adopt.go", "case tip != nil && line.Start <= tip.last.stream.Number && !a.waived():", "case tip != nil && !p.Blank:\nreturn unseen, true"},
		{"internal/witness/adopt.go", " || s.End.Stream.Number > a.target.stream.Number", ""},
	}},
	{"grants-need-not-pair", harm, []edit{
		{"replica/join.go", " && a.grant.Third == b.stream && b.grant.Third == a.stream", ""},
		{"internal/witness/audit.go", "unpaired := !v.Waiting", "unpaired := true || !v.Waiting"},
	}},
	{"one-grant-is-enough", harm, []edit{
		{"replica/join.go", "return grant.Waives && r.peers[r.seat.Third(seat)].condemned", "return true"},
		{"internal/witness/audit.go", "unpaired := !v.Waiting", "unpaired := true || !v.Waiting"},
	}},
	{"no-floor", harm, []edit{{"replica/join.go", "return candidate.behind(r.floor)", "return false"}}},
	{"two-losses-do-not-wait", harm, []edit{{"replica/join.go", " && !r.lostWith(grant)", ""}}},
	{"old-disk-is-never-told", serves, []edit{{"internal/witness/audit.go", "if now >= a.remindAt ", "if false "}}},
	// Clients' receipts show a fork as well as the witnesses' own reports do, and both are compared here.
	{"witnesses-do-not-compare", harm, []edit{
		{"internal/witness/witness.go", "\tw.swap(now)\n", ""},
		{"internal/witness/report.go", "if frame.DigestOf(salt, hashes) != s.Digest {", "if false {"},
	}},

	// What is committed only grows.
	{"any-snapshot-descends", onlyGrows, []edit{{"internal/server/descent.go", "if own.Index > 0 && !s.walkPasses(own) {", "if false {"}}},

	// Nothing is left undone once the faults are over.
	{"lead-is-not-handed-back", leadsReturn, []edit{{"internal/server/steer.go", "case s.seat != 0 && now >= s.transferAt && ", "case false && "}}},
	{"late-receipt-is-gone", givenUp, []edit{{"internal/witness/report.go", "place != coming {", "place != coming || true {"}}},

	// Audits start at certified checkpoints.
	{"nothing-is-certified", serves, []edit{{"internal/witness/certify.go", "if c.certified == c.newest ||", "if true ||"}}},
	{"nobody-stands-in", truncated, []edit{{"internal/witness/certify.go", "(w.isOutside(id) || ", "(false || "}}},

	// Loss, and nuisance.
	{"loss-settles-nothing", cleared, []edit{{"evidence/answer.go", "a.Segment == nil && a.Loss != nil:", "a.Segment == nil && false:"}}},
	{"calls-are-not-relayed", serves, []edit{{"internal/session/relay.go", "if !due ||", "if true || !due ||"}}},

	// Evidence, and moves.
	{"verifier-accepts-unsigned-tail", noFraming, []edit{{"evidence/replay.go", "if head.Hash != s.End.Hash() {", "if false {"}}},
	{"challenge-may-reverse-range", noFraming, []edit{{"evidence/challenge.go", "if a.From >= a.Target.Position {", "if false {"}}},
	{"challenge-may-be-badly-signed", noFraming, []edit{{"evidence/challenge.go", "s.Sender.Signature); err != nil {", "s.Sender.Signature); err != nil && false {"}}},
	{"proofs-do-not-spread", spread, []edit{{"internal/dispute/gossip.go", "if standing.Exposed && d.maySee(to.Member, s) && d.mayOblige(to) {", "if false {"}}},
	{"move-needs-no-third-signature", oneMove, []edit{
		{"charter/move.go", "if m.Approver != m.Leaver() && ", "if false && "},
		{"internal/server/moving.go", "\t\ts.n.send(transport.Peer{Member: id}, &frame.ApprovalAsk{Move: *move})", "s.n.approve(transport.Peer{Member: id}, *move)"},
		{"internal/server/approving.go", "\tif permitted == mayNot {", "if permitted = may; false {"},
		{"internal/server/approving.go", "s != nil && s.replica.Marked()", "s != nil && false"},
		asksNoStayer,
	}},
	{"any-successor-approves", oneMove, []edit{{"internal/server/approving.go", "return n.exposed(move.Leaver()) || ", "return true || "}}},
	{"leaver-approves-a-rival", oneMove, []edit{{"internal/server/approving.go", "s != nil && s.replica.Marked()", "s != nil && false"}, asksNoStayer}},
	{"draining-keeps-its-seats", refilled, []edit{{"internal/server/moving.go", "\t\treturn draining\n", "return settled\n"}}},

	// Histories.
	{"delete-breaks-the-chain", versioned, []edit{{"replica/execution.go", "f.before = true, Newest(&old)\n", "f.before = true, Newest(&old)\nif old.Deleted() {\nf.before = Link{}\n}\n"}}},
	{"leaver-forgets-its-branch", versioned, []edit{{"internal/server/history.go", "if s.empty() || s.state.HasLeft() {", "if !s.seated {"}}},
	{"refill-skips-old-versions", versioned, []edit{{"internal/storage/staging.go", "\ts.skipVersions(newest)\n", ""}}},

	// These were real, and the simulator found them.
	{"hand-over-never-ends", serves, []edit{{"internal/server/steer.go", " && !v.Transferring", ""}}},
	{"status-blames-the-honest-peer", serves, []edit{{"internal/witness/witness.go", "return a != nil && a.grant != nil", "return a != nil && false"}}},
	{"admitted-loss-is-awaited", confirms, []edit{{"internal/witness/report.go", "if a.admittedLost(stream, position) {", "if false {"}}},
	{"one-relay-a-second", serves, []edit{{"internal/session/relay.go", " || h.relayCredit > 0", ""}}},
}

// asksNoStayer lets a server approve a move while it does not reach both stayers, as across a partition.
var asksNoStayer = edit{"internal/server/approving.go", "!n.seekAffirmation(from, move)", "false"}

// plantsForLongRuns take out the rules that keep the last copy, which matter most where seats come and go.
var plantsForLongRuns = []plant{
	{"old-disk-does-not-ask", lastCopy, []edit{{"internal/server/opening.go", "case !atStake || s.canBeRefilled():", "case true:"}, keepsNoOldLog}},
	{"leaver-does-not-ask", lastCopy, []edit{{"internal/server/keeping.go", "case s.released():", "case true:"}}},
	{"unfilled-holder-says-that-it-has-records", lastCopy, []edit{{"internal/server/keeping.go", "return a.copy == frame.CopySound }", "return a.given() }"}, {"internal/server/keeping.go", "return a.sound() && a.hasHistory }", "return a.sound() }"}}},
	{"two-old-disks-rely-on-each-other", lastCopy, []edit{
		{"internal/server/opening.go", "above = max(above, s.blankFrom())", ""},
		{"internal/server/keeping.go", "s.shownOld(), s.inquiry.underWay(now):", "false:"},
		keepsNoOldLog,
	}},
}

// plantsForAimedRuns take out rules for which others cover in nearly all runs, but not in one that is aimed at them.
var plantsForAimedRuns = []plant{
	{"any-hash-is-verified", harm, []edit{{"internal/witness/audit.go", "case !a.replay.agrees(c.Head):", "case false:"}}},
	{"stream-continues-from-anywhere", harm, []edit{
		{"internal/witness/adopt.go", "case tip != nil && line.Start <= tip.last.stream.Number && !a.waived():", "case tip != nil && !p.Blank:\nreturn unseen, true"},
	}},
	{"any-checkpoint-will-do", harm, []edit{{"internal/witness/adopt.go", "if c == nil || c.Stream != s.end.Stream ||", "if true {\nreturn true\n}\nif c == nil || c.Stream != s.end.Stream ||"}}},
	{"nuisance-is-not-ignored", serves, []edit{{"internal/server/nuisance.go", "return now < max(peer.nuisance.until, peer.nuisance.unpairedUntil) && ", "return false && "}}},
	{"stayer-needs-no-mark", harm, []edit{
		{"replica/edition.go", " && next.Mark == r.orders.markHash", ""},
		{"internal/server/steer.go", " && s.holdsMark()", ""},
	}},
}

var keepsNoOldLog = edit{"internal/server/opening.go", "s.keepOldLog()", ""}

// rarePlants were noticed by none of their first 200 seeds. Any change to the store moves the few seeds that do notice
// them, and a search can take many minutes, so -short leaves them out.
var rarePlants = []string{
	"leader-signs-twice", "grants-need-not-pair", "two-losses-do-not-wait", "witnesses-do-not-compare", "nothing-is-certified", "nobody-stands-in",
	"leaver-approves-a-rival", "admitted-loss-is-awaited", "one-relay-a-second", "two-old-disks-rely-on-each-other",
}

const moduleRoot = "../../.."

// sources returns the files that the plant changes, by name.
func (p plant) sources(t *testing.T) map[string]string {
	sources := map[string]string{}
	for _, e := range p.edits {
		if sources[e.file] == "" {
			source, err := os.ReadFile(filepath.Join(moduleRoot, e.file))
			if err != nil {
				t.Fatal(err)
			}
			sources[e.file] = string(source)
		}
		if n := strings.Count(sources[e.file], e.sound); n != 1 {
			t.Errorf("%s has %q %d times, not once: bring the plant %s up to date", e.file, e.sound, n, p.name)
		}
		sources[e.file] = strings.Replace(sources[e.file], e.sound, e.buggy, 1)
	}
	return sources
}

func TestPlantsFitTheSource(t *testing.T) {
	for _, p := range slices.Concat(plants, plantsForLongRuns, plantsForAimedRuns) {
		p.sources(t)
	}
}

// TestPlantedBugsAreNoticed builds the lab once for each plant, and runs seeds
// until one breaks a promise. It may take thousands, so it has a switch of its own.
// It shows that the oracle can still fail. CI's share of it takes some 40 minutes of processor time. Turn it on after a change to the
// simulator (journal/bug-t8-what-ci-left-out.md).
func TestPlantedBugsAreNoticed(t *testing.T) {
	if os.Getenv("LEDGERWATCH_PLANTS") != "1" {
		t.Skip("set LEDGERWATCH_PLANTS=1 to run it")
	}
	expectNoticed(t, plants, 1)
	expectNoticed(t, plantsForLongRuns, LongFrom)
	expectNoticed(t, plantsForAimedRuns, AimedFrom)
}

func expectNoticed(t *testing.T, plants []plant, firstSeed uint64) {
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			if testing.Short() && slices.Contains(rarePlants, p.name) {
				t.Skip("few seeds notice it")
			}
			t.Parallel()
			ctx, stop := context.WithCancel(t.Context())
			lab := exec.CommandContext(ctx, p.build(t), "sim", "--seed", fmt.Sprint(firstSeed), "--seeds", "10000")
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
				if _, err := fmt.Sscanf(lines.Text(), "seed %d BROKE", &seed); err == nil && regexp.MustCompile(p.breaks).MatchString(lines.Text()) && Run(seed, Options{}).Broken == nil {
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
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "lab")
	replace, files := map[string]string{}, map[string]string{}
	for name, source := range p.sources(t) {
		replace[name] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		files[replace[name]] = source
	}
	encoded, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	files[overlay] = string(encoded)
	for name, content := range files {
		if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	build := exec.CommandContext(t.Context(), "go", "build", "-ldflags=-w", "-overlay", overlay, "-o", program, "./cmd/ledgerwatch-lab")
	build.Dir = moduleRoot
	if out, err := build.CombinedOutput(); err != nil || t.Failed() {
		t.Fatalf("the plant does not build: %v\n%s", err, out)
	}
	return program
}
