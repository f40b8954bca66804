// Package programtest holds formats to their versions.
package programtest

import (
	_ "embed"
	"fmt"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/wire"
)

// Pin fails a test unless formats.txt has the digest of a sample under that name and version. The sample must
// be the same in every run, and change whenever the format does.
func Pin(t *testing.T, name string, version int, sample []byte) {
	t.Helper()
	prefix := fmt.Sprintf("%s %d ", name, version)
	want := prefix + wire.Sum(sample).Short()
	for line := range strings.Lines(formats) {
		if line = strings.TrimSpace(line); line == want {
			return
		} else if strings.HasPrefix(line, prefix) {
			t.Errorf("this format has changed without its version: see release/README.md\nit was    %s\nand is now %s", line, want)
			return
		}
	}
	t.Errorf("add this line to formats.txt:\n%s", want)
}

//go:embed formats.txt
var formats string
