//go:build unix

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// piped returns a path from which a vector can be read only once.
func piped(t *testing.T, name string) string {
	r, w, err := os.Pipe()
	must(0, err)
	t.Cleanup(func() { _ = r.Close() })
	content := must(os.ReadFile(filepath.Join(vectorsDir, name)))
	go func() {
		_, _ = w.Write(content)
		_ = w.Close()
	}()
	return fmt.Sprint("/dev/fd/", r.Fd())
}

func TestFileThatComesByAPipeGetsNoOtherVerdict(t *testing.T) {
	verdict := func(paths ...string) (int, string) {
		var out strings.Builder
		return run(append([]string{"--charter", filepath.Join(vectorsDir, founding)}, paths...), &out, &out), out.String()
	}
	if exit, said := verdict(piped(t, "export.evidence")); exit != exitNoVerdict || !strings.Contains(said, "pipe") {
		t.Errorf("an export: exit %d and %s", exit, said)
	}
	page := filepath.Join(vectorsDir, "history-second-page.evidence")
	_, want := verdict(filepath.Join(vectorsDir, "history-first-page.evidence"), page, page)
	if _, said := verdict(piped(t, "history-first-page.evidence"), page, page); said != want {
		t.Errorf("three pages give %q, and by name %q", said, want)
	}
}
