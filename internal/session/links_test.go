package session

import (
	"os/exec"
	"strings"
	"testing"
)

// A program that uses the client should not have to link a storage engine.
func TestTheClientLinksNoStorageEngine(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".", "../../client", "../gateway").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range strings.Fields(string(out)) {
		if strings.Contains(path, "/pebble") || strings.HasSuffix(path, "/internal/witness") || strings.HasSuffix(path, "/internal/storage") {
			t.Errorf("%s is linked", path)
		}
	}
}
