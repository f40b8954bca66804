package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "quayside.example/ledgerwatch/"

// pure lists the packages on which a verdict rests.
var pure = []string{"wire", "keys", "charter", "chain", "trie", "replica", "evidence"}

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

// Both tests list what is allowed, so that a new dependency is a decision.

func TestLinksNoNetworkOrStorage(t *testing.T) {
	libraries := []string{
		"github.com/oasisprotocol/curve25519-voi", "golang.org/x/crypto", "golang.org/x/sys/cpu",
		"go.etcd.io/raft/v3", "google.golang.org/protobuf",
	}
	for _, path := range list(t, "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".") {
		name, ours := strings.CutPrefix(path, module)
		if ours && !slices.Contains(pure, name) && name != "cmd/ledgerwatch-verify" || !ours && !under(path, libraries...) {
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
		"strings", "sync", "sync/atomic", "unicode", "unicode/utf8",
		"github.com/oasisprotocol/curve25519-voi/curve", "github.com/oasisprotocol/curve25519-voi/primitives/ed25519",
		"go.etcd.io/raft/v3", "go.etcd.io/raft/v3/raftpb", "go.etcd.io/raft/v3/tracker",
	}
	for _, name := range pure {
		for _, path := range list(t, "-f", `{{join .Imports " "}}`, module+name) {
			durations := name == "charter" && path == "time" // the charter names time limits, and reads no clock
			if !durations && !slices.Contains(allowed, path) && !slices.Contains(pure, strings.TrimPrefix(path, module)) {
				t.Errorf("%s imports %s; if that does no I/O and reads no clock or randomness, list it here", name, path)
			}
		}
	}
}
