package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "quayside.example/ledgerwatch/"

// pure lists the packages on which a verdict rests.
var pure = []string{"wire", "keys", "charter", "chain", "trie", "replica", "evidence", "export", "internal/slips", "internal/strictjson", "internal/textfile"}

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
	return strings.Fields(string(out))
}

func under(path string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return path == root || strings.HasPrefix(path, root+"/") })
}

// The next two tests list what is allowed, so that a new dependency is a decision.

func TestLinksNoNetworkOrStorage(t *testing.T) {
	around := []string{"cmd/ledgerwatch-verify", "internal/program", "internal/pasted", "internal/textfile"}
	libraries := []string{
		"github.com/oasisprotocol/curve25519-voi", "golang.org/x/crypto", "golang.org/x/sys/cpu", "golang.org/x/text",
		"go.etcd.io/raft/v3", "google.golang.org/protobuf",
	}
	for _, path := range list(t, "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".") {
		name, ours := strings.CutPrefix(path, module)
		if ours && !slices.Contains(pure, name) && !slices.Contains(around, name) || !ours && !under(path, libraries...) {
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
		"bytes", "cmp", "crypto/ed25519", "crypto/sha256", "encoding/binary", "encoding/hex", "encoding/json",
		"errors", "fmt", "iter", "maps", "math", "math/bits", "net/netip", "regexp", "slices", "sort", "strconv",
		"strings", "sync", "sync/atomic", "unicode", "unicode/utf8", "reflect", "golang.org/x/text/encoding/unicode", "golang.org/x/text/transform",
		"github.com/oasisprotocol/curve25519-voi/curve", "github.com/oasisprotocol/curve25519-voi/primitives/ed25519",
		"go.etcd.io/raft/v3", "go.etcd.io/raft/v3/raftpb", "go.etcd.io/raft/v3/tracker",
	}
	for _, name := range pure {
		for _, path := range list(t, "-f", `{{join .Imports " "}}`, module+name) {
			// The charter names time limits, and a history has dates. Neither reads a clock.
			times := (name == "charter" || name == "evidence" || name == "export") && path == "time"
			// An export is too large to hold, so it comes from a reader that the caller has opened.
			streams := name == "export" && (path == "io" || path == "hash/crc32")
			if !times && !streams && !slices.Contains(allowed, path) && !slices.Contains(pure, strings.TrimPrefix(path, module)) {
				t.Errorf("%s imports %s; if that does no I/O and reads no clock or randomness, list it here", name, path)
			}
		}
		for _, file := range list(t, "-f", `{{join .GoFiles " "}}`, module+name) {
			if use := impure.FindString(readFromRoot(t, name, file)); use != "" {
				t.Errorf("%s/%s has %q", name, file, use)
			}
		}
	}
}

func TestReadmeCountsTheLinesToTrust(t *testing.T) {
	lines := 0
	for _, name := range append([]string{"cmd/ledgerwatch-verify"}, pure...) {
		for _, file := range list(t, "-f", `{{join .GoFiles " "}}`, module+name) {
			lines += strings.Count(readFromRoot(t, name, file), "\n")
		}
	}
	claim := fmt.Sprintf("trust about %d,000 lines", (lines+500)/1000)
	if !strings.Contains(readFromRoot(t, "README.md"), claim) {
		t.Errorf("the verifier has %d lines, so the README should say %q", lines, claim)
	}
}

func readFromRoot(t *testing.T, path ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("../..", filepath.Join(path...)))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}
