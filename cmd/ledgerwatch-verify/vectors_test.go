package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// This pins a new format. It is off by default, as it would hide an accidental change. Give it after a deliberate one. Nothing was
// measured, and it has no journal entry.
var update = flag.Bool("update", false, "write the test vectors afresh")

const vectorsDir, secondVerifier = "../../docs/vectors", "../../docs/verify.py"

// A vector is a line of index.json, which docs/evidence-format.md describes.
type vector struct {
	Charter  string   `json:"charter"`
	Files    []string `json:"files"`
	Verdict  string   `json:"verdict"`
	Server   string   `json:"server,omitempty"`
	Replay   bool     `json:"replay,omitempty"`
	Unproven bool     `json:"unproven,omitempty"`
}

// paths returns those of the charter and the files.
func (v *vector) paths(dir string) []string {
	paths := []string{filepath.Join(dir, v.Charter)}
	for _, name := range v.Files {
		paths = append(paths, filepath.Join(dir, name))
	}
	return paths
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

// The committed files need not be those that would be written today. What counts is that old evidence keeps its verdict.
func TestVectors(t *testing.T) {
	s, fresh := makeVectors(), t.TempDir()
	if s.write(fresh); *update {
		s.write(vectorsDir)
	}
	for _, dir := range []string{fresh, vectorsDir} {
		for i, v := range s.vectors {
			paths := v.paths(dir)
			var out bytes.Buffer
			var got report
			run(append([]string{"--json", "--charter"}, paths...), &out, t.Output())
			if json.Unmarshal(out.Bytes(), &got) != nil || got.Verdict != v.Verdict || got.Server != v.Server || !strings.Contains(got.Text, s.reasons[i]) {
				t.Errorf("want %+v, for %q, and got %s", v, s.reasons[i], &out)
			}
			if strings.Contains(got.Text, "NOT PROVEN") != v.Unproven {
				t.Errorf("%+v is said to prove too much or too little: %s", v, &out)
			}
		}
	}
	if !reflect.DeepEqual(s.vectors, committed()) || t.Failed() {
		t.Error("if the format or the rules were meant to change, bring docs/evidence-format.md and docs/verify.py up to date, and run this test with -update")
	}
}

// LEDGERWATCH_PYTHON keeps a missing Python from hiding this test. It is off by default, as only Go is required. Set
// it where Python is installed, as CI does. Nothing was measured, and it has no journal entry.
func TestVectorsInPython(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil && os.Getenv("LEDGERWATCH_PYTHON") == "" {
		t.Skip("there is no python3; set LEDGERWATCH_PYTHON=1 to fail without it")
	}
	must(os.ReadFile(secondVerifier)) // so that a change to it is not answered from Go's cache
	exits := map[string]int{"guilty": exitGuilty, "invalid": exitInvalid, "none": exitNoVerdict, "genuine": exitGenuine, "open": exitGenuine, "cleared": exitGenuine}
	byCharter := map[string][]vector{}
	for _, v := range committed() {
		if v.Replay {
			v.Verdict, v.Server = "none", ""
		}
		byCharter[v.Charter] = append(byCharter[v.Charter], v)
	}
	for name, vectors := range byCharter {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var files []string
			for _, v := range vectors {
				files = append(files, v.paths(vectorsDir)[1:]...)
			}
			// The flags keep out every package but the standard library.
			cmd := exec.CommandContext(t.Context(), "python3", append([]string{"-I", "-S", secondVerifier, filepath.Join(vectorsDir, name)}, files...)...)
			out, err := cmd.CombinedOutput()
			lines := strings.Split(strings.TrimSpace(string(out)), "\n")
			if len(lines) != len(files) || cmd.ProcessState.ExitCode() != exits[vectors[len(vectors)-1].Verdict] {
				t.Fatalf("%v, with this for %d files:\n%s", err, len(files), out)
			}
			for _, v := range vectors {
				if got := lines[len(v.Files)-1]; !strings.HasPrefix(got, v.Verdict+": "+v.Server) || strings.Contains(got, "NOT PROVEN") != v.Unproven {
					t.Errorf("want %+v, and got %s", v, got)
				}
				lines = lines[len(v.Files):]
			}
		})
	}
}
