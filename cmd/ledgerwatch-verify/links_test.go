package main

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "quayside.example/ledgerwatch/"

// pure lists the packages on which a verdict rests.
var pure = []string{
	"wire", "keys", "internal/textfile", "internal/strictjson",
	"merkle", "charter", "chain", "trie", "reference", "epoch", "evidence", "export",
}

// impure matches the I/O, clocks and goroutines that the allowed imports would still let in.
var impure = regexp.MustCompile(`\bfmt\.(Print|Scan)|\btime\.(Now|Since|Until|Sleep|After|Tick|New)|(?m)^\s*go \w`)

func list(t *testing.T, args ...string) []string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "go", append([]string{"list"}, args...)...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("go list %v: %v", args, err)
	}
	return strings.FieldsFunc(string(out), func(r rune) bool { return r == '\n' })
}

func under(path string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return path == root || strings.HasPrefix(path, root+"/") })
}

// The next two tests list what is allowed, so that a new dependency is a decision.

func TestLinksNoNetworkOrStorage(t *testing.T) {
	ours := append([]string{"cmd/ledgerwatch-verify", "internal/program", "internal/pasted"}, pure...)
	libraries := []string{"github.com/oasisprotocol/curve25519-voi", "golang.org/x/crypto", "golang.org/x/sys/cpu", "golang.org/x/text"}
	for _, path := range list(t, "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".") {
		if !slices.Contains(ours, strings.TrimPrefix(path, module)) && !under(path, libraries...) {
			t.Errorf("the verifier links %s", path)
		}
	}
	for _, path := range list(t, "-deps", ".") {
		// netip only parses addresses.
		if under(path, "net", "os/exec", "crypto/tls", "database", "plugin") && path != "net/netip" {
			t.Errorf("the verifier links %s", path)
		}
	}
}

func TestVerdictRestsOnNoIO(t *testing.T) {
	allowed := []string{
		"bytes", "cmp", "crypto/ed25519", "crypto/hmac", "crypto/sha256", "encoding/binary", "encoding/hex", "encoding/json",
		"errors", "fmt", "hash", "io", "iter", "maps", "math", "math/big", "math/bits", "net/netip", "reflect", "regexp", "slices", "sort", "strconv",
		"strings", "sync", "sync/atomic", "time", "unicode", "unicode/utf8", "unicode/utf16",
	}
	for _, name := range pure {
		for _, path := range list(t, "-f", `{{join .Imports "\n"}}`, module+name) {
			isLibrary := under(path, "github.com/oasisprotocol/curve25519-voi", "golang.org/x/text")
			if !isLibrary && !slices.Contains(allowed, path) && !slices.Contains(pure, strings.TrimPrefix(path, module)) {
				t.Errorf("%s imports %s; if that does no I/O and reads no clock or randomness, list it here", name, path)
			}
		}
		for _, file := range list(t, "-f", "{{range .GoFiles}}{{$.Dir}}/{{.}}\n{{end}}", module+name) {
			if use := impure.Find(must(os.ReadFile(file))); use != nil {
				t.Errorf("%s has %q", file, use)
			}
		}
	}
}

func TestNeitherTheVerifierNorTheClientLinksTheCouncil(t *testing.T) {
	const library = "github.com/cometbft"
	isCouncil := func(path string) bool { return under(path, library, module+"internal/council") }
	if !slices.ContainsFunc(list(t, "-deps", module+"internal/council"), func(path string) bool { return under(path, library) }) {
		t.Fatalf("the council no longer uses %s: name its library here", library)
	}
	if linked := list(t, "-deps", ".", module+"client"); slices.ContainsFunc(linked, isCouncil) {
		t.Errorf("the verifier or the client links %s", linked[slices.IndexFunc(linked, isCouncil)])
	}
}

func TestAnAuditorTrustsFewLines(t *testing.T) {
	const most = 13_300 // that are neither blank nor comments
	isCode, code, all := regexp.MustCompile(`(?m)^\t*[^\s/]`), 0, 0
	for _, name := range pure {
		for _, file := range list(t, "-f", "{{range .GoFiles}}{{$.Dir}}/{{.}}\n{{end}}", module+name) {
			text := must(os.ReadFile(file))
			code, all = code+len(isCode.FindAll(text, -1)), all+strings.Count(string(text), "\n")
		}
	}
	if t.Logf("a verdict rests on %d lines of code, or %d with comments and blanks", code, all); code > most {
		t.Errorf("that is over %d", most)
	}
}
