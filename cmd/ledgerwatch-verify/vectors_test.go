package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/trie"
)

// This pins a new format. It is off by default, as it would hide an accidental change. Give it after a deliberate one. Nothing was
// measured, and it has no journal entry.
var update = flag.Bool("update", false, "write the test vectors afresh")

const vectorsDir, secondVerifier = "../../docs/vectors", "../../docs/verify.py"

var exits = map[string]int{"guilty": exitGuilty, "invalid": exitInvalid, "none": exitNoVerdict, "genuine": exitGenuine, "open": exitGenuine, "cleared": exitGenuine}

// A vector is a line of index.json, which docs/evidence-format.md describes.
type vector struct {
	Charter  string `json:"charter"`
	Evidence string `json:"evidence"`
	Answer   string `json:"answer,omitempty"`
	Verdict  string `json:"verdict"`
	Basic    string `json:"basic,omitempty"`
	Server   string `json:"server,omitempty"`
	About    string `json:"about"`

	says string // a phrase of our own verdict, so that a case cannot pass for another reason
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func committed() (vectors []vector) {
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(vectorsDir, "index.json"))), &vectors))
	return vectors
}

func (s *suite) write(dir string) {
	var lines [][]byte
	for _, v := range s.vectors {
		lines = append(lines, must(json.Marshal(v)))
	}
	s.files["index.json"] = []byte("[\n" + string(bytes.Join(lines, []byte(",\n"))) + "\n]\n")
	must(0, errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)))
	for name, content := range s.files {
		must(0, os.WriteFile(filepath.Join(dir, name), content, 0o644))
	}
}

// The committed files need not be those that would be written today. What counts is
// that old evidence keeps its verdict.
func TestVectors(t *testing.T) {
	s, fresh := makeVectors(t), t.TempDir()
	if s.write(fresh); *update {
		s.write(vectorsDir)
	}
	for _, dir := range []string{fresh, vectorsDir} {
		for _, v := range s.vectors {
			args := []string{"--json", "--charter", filepath.Join(dir, v.Charter), filepath.Join(dir, v.Evidence)}
			if v.Answer != "" {
				args = append(args, filepath.Join(dir, v.Answer))
			}
			var out bytes.Buffer
			var got report
			exit := run(args, &out, io.Discard)
			if json.Unmarshal(out.Bytes(), &got) != nil || got.Verdict != v.Verdict || got.Server != v.Server || exit != exits[v.Verdict] || !strings.Contains(got.Text, v.says) {
				t.Errorf("%v: exit %d and %swant %+v", args[2:], exit, &out, v)
			}
		}
	}
	for i := range s.vectors {
		s.vectors[i].says = ""
	}
	if !reflect.DeepEqual(s.vectors, committed()) || t.Failed() {
		t.Error("if the format or the rules were meant to change, bring docs/evidence-format.md and docs/verify.py up to date, and run this test with -update")
	}
}

// LEDGERWATCH_PYTHON keeps a missing Python from hiding the second verifier's test. It is off by default, as only Go is required. Set
// it where Python is installed, as CI does. Nothing was measured, and it has no journal entry.
func findPython(t *testing.T) string {
	python, err := exec.LookPath("python3")
	if err != nil && os.Getenv("LEDGERWATCH_PYTHON") == "" {
		t.Skip("there is no python3; set LEDGERWATCH_PYTHON=1 to fail without it")
	} else if err != nil {
		t.Fatal(err)
	}
	must(os.ReadFile(secondVerifier)) // so that a change to it is not answered from Go's cache
	return python
}

func TestVectorsInPython(t *testing.T) {
	python := findPython(t)
	byCharter := map[string][]vector{}
	for _, v := range committed() {
		if v.Basic != "" {
			byCharter[v.Charter] = append(byCharter[v.Charter], v)
		}
	}
	for name, vectors := range byCharter {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The flags keep out every package but the standard library.
			args := []string{"-I", "-S", secondVerifier, filepath.Join(vectorsDir, name)}
			var last []int // the line that has each case's verdict
			for _, v := range vectors {
				if args = append(args, filepath.Join(vectorsDir, v.Evidence)); v.Answer != "" {
					args = append(args, filepath.Join(vectorsDir, v.Answer))
				}
				last = append(last, len(args)-5)
			}
			cmd := exec.CommandContext(t.Context(), python, args...)
			out, err := cmd.CombinedOutput()
			lines := strings.Split(strings.TrimSpace(string(out)), "\n")
			if len(lines) != len(args)-4 || cmd.ProcessState.ExitCode() != exits[vectors[len(vectors)-1].Basic] {
				t.Fatalf("%v, with this for %d files:\n%s", err, len(vectors), out)
			}
			for i, v := range vectors {
				if !strings.HasPrefix(lines[last[i]], v.Basic+": "+v.Server) {
					t.Errorf("%s: %s\nwant %+v", v.Evidence, lines[last[i]], v)
				}
			}
		})
	}
}

// These cases are too large to be kept among the vectors. The second verifier judges no deviation, but knows the bounds on one.
func TestBothVerifiersAndTheDocumentAgreeOnTheBounds(t *testing.T) {
	python, document := findPython(t), string(must(os.ReadFile("../../docs/evidence-format.md")))
	for _, figure := range []int{evidence.MaxFile, evidence.MaxSegment, evidence.MaxEntries, evidence.MaxTrail, trie.MaxMade} {
		if !strings.Contains(strings.ReplaceAll(document, ",", ""), fmt.Sprintf("| %d |", figure)) {
			t.Errorf("the document's table of bounds lacks %d", figure)
		}
	}
	u := replicatest.NewUnion("Test vectors", 4)
	for name, sized := range replicatest.ProofsAtTheBounds(u.Signer(u.Charter().Seats(0)[0]), 0) {
		for excess, want := range []string{"guilty", "invalid"} {
			proof, path, charterPath := sized(excess), filepath.Join(t.TempDir(), "proof"), filepath.Join(vectorsDir, founding)
			must(0, os.WriteFile(path, evidence.File(u.Charter(), proof), 0o600))
			if got := verify(charterPath, []string{path}, ""); got.Verdict != want {
				t.Errorf("%s, %d beyond the bound: %s", name, excess, got.Text)
			}
			if want == "guilty" && proof.Kind() == evidence.KindDeviation {
				want = "none"
			}
			if said, _ := exec.CommandContext(t.Context(), python, "-I", "-S", secondVerifier, charterPath, path).CombinedOutput(); !bytes.HasPrefix(said, []byte(want+":")) {
				t.Errorf("%s, %d beyond the bound, in Python: %s", name, excess, said)
			}
		}
	}
}
