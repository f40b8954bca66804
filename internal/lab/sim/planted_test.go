package sim_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/lab/sim"
)

const root = "../../.."

// A plant is a bug. All are put into one build, each behind a switch, and the tree is never touched.
type plant struct {
	name       string
	digit      int    // the last of the seeds that may notice it
	scenario   string // or the test that does
	pkg        string // that has it
	isPayments bool   // those seeds must make payments
	isDeals    bool   // or deals
	isRandom   bool   // or have a random rogue
	outside    string // a scenario of the check from outside that notices it too, if any
	edits      []edit
}

// An edit finds some text in a file, and inserts code where that has the marks « and ». In that code, BUG is the plant's switch.
type edit struct{ file, text, opening, closing string }

func always(file, condition string) edit { return edit{file, condition, "(BUG || (", "))"} }
func never(file, condition string) edit  { return edit{file, condition, "(!BUG && (", "))"} }

// before runs some code ahead of the statement that begins with text.
func before(file, text, code string) edit {
	return edit{file, "«»" + text, "if BUG { " + code + " }; ", ""}
}

// plantedSources returns the files that the plants change or add, by name.
func plantedSources(t *testing.T) map[string]string {
	type insertion struct {
		at   int
		code string
	}
	sources, insertions := map[string]string{}, map[string][]insertion{}
	for _, p := range plants {
		for _, e := range p.edits {
			source, err := os.ReadFile(filepath.Join(root, e.file))
			if err != nil {
				t.Fatal(err)
			}
			head, rest, _ := strings.Cut(e.text, "«")
			marked, tail, _ := strings.Cut(rest, "»")
			if n := strings.Count(string(source), head+marked+tail); n != 1 {
				t.Errorf("%s has %q %d times, not once: bring the plant %s up to date", e.file, e.text, n, p.name)
				continue
			}
			at, opening := strings.Index(string(source), head+marked+tail)+len(head), strings.ReplaceAll(e.opening, "BUG", fmt.Sprintf("(planted == %q)", p.name))
			sources[e.file], insertions[e.file] = string(source), append(insertions[e.file], insertion{at, opening}, insertion{at + len(marked), e.closing})
		}
	}
	for name, list := range insertions {
		slices.SortStableFunc(list, func(a, b insertion) int { return b.at - a.at })
		for _, i := range list {
			sources[name] = sources[name][:i.at] + i.code + sources[name][i.at:]
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, sources[name], 0)
		if err != nil {
			t.Fatal(err)
		}
		sources[filepath.Join(filepath.Dir(name), "planted.go")] = "package " + file.Name.Name + `; import "os"; var planted = os.Getenv("LEDGERWATCH_PLANT")`
	}
	return sources
}

func TestPlantsFitTheSource(t *testing.T) { plantedSources(t) }

// TestPlantedBugsAreNoticed shows that the oracle can still fail. It runs each plant's scenario, or else seeds until one breaks a promise.
// It is off by default, as it takes minutes. Turn it on after a change to the simulator (journal/third-simulator.md).
func TestPlantedBugsAreNoticed(t *testing.T) {
	needPlants(t)
	lab, tests := buildPlanted(t, "./cmd/ledgerwatch-lab", "build"), map[string]string{}
	for _, p := range plants {
		if p.pkg != "" && tests[p.pkg] == "" {
			tests[p.pkg] = buildPlanted(t, p.pkg, "test", "-c", "-vet=off")
		}
	}
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			if t.Parallel(); p.scenario == "" {
				expectNoticed(t, lab, p)
			} else {
				expectAttack(t, tests[p.pkg], p)
			}
		})
	}
}

// TestPlantedBugsAreNoticedFromOutside is the same for the check from outside, on real processes. Timing differs from run to run, so it has three seeds.
func TestPlantedBugsAreNoticedFromOutside(t *testing.T) {
	needPlants(t)
	bin := t.TempDir()
	for _, pkg := range []string{"./cmd/ledgerwatch", "./cmd/ledgerwatch-lab", "./cmd/ledgerwatch-verify", "./internal/lab/blackbox"} {
		if err := os.Rename(buildPlanted(t, pkg, "build"), filepath.Join(bin, filepath.Base(pkg))); err != nil {
			t.Fatal(err)
		}
	}
	for _, p := range slices.DeleteFunc(slices.Clone(plants), func(p plant) bool { return p.outside == "" }) {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			for seed := range 3 {
				check := exec.CommandContext(t.Context(), filepath.Join(bin, "blackbox"), "-only", p.outside, "-seed", fmt.Sprint(seed), "-out", t.TempDir())
				check.Env = append(os.Environ(), "LEDGERWATCH_PLANT="+p.name)
				out, _ := check.Output() // its verdicts say more than its status
				if breach := wrongAnswer.Find(out); breach != nil {
					t.Logf("%.400s", breach)
					return
				}
			}
			t.Error("no seed noticed")
		})
	}
}

// wrongAnswer matches a broken promise about payments, but for that on how soon locks end, which a full machine can break too.
var wrongAnswer = regexp.MustCompile(`BROKEN (58|59|60|61|62) .*`)

func needPlants(t *testing.T) {
	if os.Getenv("LEDGERWATCH_PLANTS") != "1" {
		t.Skip("set LEDGERWATCH_PLANTS=1 to run it")
	}
}

// expectAttack demands that a scenario passes without the plant, and fails with it under every seed.
func expectAttack(t *testing.T, program string, p plant) {
	run := func(planted string) (string, error) {
		test := exec.CommandContext(t.Context(), program, "-test.v", "-test.run", "^"+p.scenario+"$")
		test.Env = append(os.Environ(), "LEDGERWATCH_PLANT="+planted)
		out, err := test.CombinedOutput()
		return string(out), err
	}
	if out, err := run(""); err != nil || !strings.Contains(out, "--- PASS") {
		t.Fatalf("it fails without the plant: %v\n%s", err, out)
	}
	out, err := run(p.name)
	if t.Log(out); err == nil || strings.Contains(out, "--- PASS") || strings.Contains(out, "panic:") {
		t.Error("the attack did not succeed under every seed")
	}
}

func expectNoticed(t *testing.T, program string, p plant) {
	ctx, stop := context.WithCancel(t.Context())
	lab := exec.CommandContext(ctx, program, "sim", "--seed", fmt.Sprint(p.digit), "--step", "10", "--seeds", "2000", "--parallel", "4",
		fmt.Sprint("--payments=", p.isPayments), fmt.Sprint("--deals=", p.isDeals), fmt.Sprint("--random-rogue=", p.isRandom))
	lab.Env = append(os.Environ(), "LEDGERWATCH_PLANT="+p.name)
	out, err := lab.StdoutPipe()
	if err == nil {
		err = lab.Start()
	}
	defer func() {
		stop()
		_ = lab.Wait() // it was killed
	}()
	if err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(out); lines.Scan(); {
		var seed uint64
		if _, err := fmt.Sscanf(lines.Text(), "seed %d BROKE", &seed); err != nil {
			continue
		}
		t.Logf("%.200s", lines.Text())
		if broken := sim.Run(seed, sim.Options{Payments: p.isPayments, Deals: p.isDeals, RandomRogue: p.isRandom}).Broken; broken != nil {
			t.Errorf("seed %d breaks a promise without the plant too: %v", seed, broken)
		}
		return
	}
	t.Error("no seed noticed")
}

func buildPlanted(t *testing.T, pkg string, command ...string) (program string) {
	dir := t.TempDir()
	write := func(name, content string) string {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	replace := map[string]string{}
	for name, source := range plantedSources(t) {
		replace[name] = write(fmt.Sprint(len(replace), ".go"), source)
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	program = filepath.Join(dir, "lab")
	build := exec.CommandContext(t.Context(), "go", append(command, "-ldflags=-w", "-overlay", write("overlay.json", string(overlay)), "-o", program, pkg)...)
	build.Dir = root
	if out, err := build.CombinedOutput(); err != nil || t.Failed() {
		t.Fatalf("the plants do not build: %v\n%s", err, out)
	}
	return program
}
