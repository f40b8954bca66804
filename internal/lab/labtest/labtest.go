// Package labtest runs unions for tests.
package labtest

import (
	"cmp"
	"context"
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
)

// Patience bounds a wait for something that must happen. It is long enough for
// a busy machine with two cores, and so says nothing about speed.
const Patience = 2 * time.Minute

// Long skips the test unless the long suites are asked for.
// They put real processes under faults, and sweep more seeds. They are off by default, as `go test ./...` must suit two cores. CI
// turns them on, and so should whoever changes the protocol. What they gain was not measured (journal/chaos.md).
func Long(t testing.TB) {
	t.Helper()
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1 to run this")
	}
}

var seedFlag = flag.Uint64("seed", 0, "repeats a test's random choices")

// Seed returns the one that -seed gives, or else a new one, and logs it.
func Seed(t testing.TB) uint64 {
	t.Helper()
	seed := cmp.Or(*seedFlag, rand.Uint64())
	t.Logf("-seed %d", seed)
	return seed
}

// Context returns a context that ends after Patience, or with the test.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Dir returns a new directory, which is removed unless the test fails.
func Dir(t testing.TB) string {
	t.Helper()
	dependOnSources()
	dir, err := os.MkdirTemp("", "ledgerwatch-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs and disks are kept in %s", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

// Up starts a union that lasts as long as the test, in a new [Dir] unless cfg
// names one. The test fails if any of its processes crashes.
func Up(t testing.TB, cfg lab.Config) *lab.Union {
	t.Helper()
	if cfg.Dir == "" {
		cfg.Dir = Dir(t)
	}
	// This may have to compile the programs first.
	ctx, cancel := context.WithTimeout(t.Context(), 3*Patience)
	defer cancel()
	u, err := lab.Up(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := u.Close(); err != nil {
			t.Error(err)
		}
	})
	return u
}

// Client opens a client that lasts as long as the test.
func Client(t testing.TB, u *lab.Union, name string) *client.Client {
	t.Helper()
	c, err := u.OpenClient(name)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// Tool returns the path of someone else's program. Without it the test is skipped,
// or under LEDGERWATCH_TOOLS=1 fails.
// That setting keeps a missing program from hiding a test. It is off by default, as only Go is required. Set it where they are all
// installed, as CI does. Nothing was measured, and it has no journal entry.
func Tool(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("LEDGERWATCH_TOOLS") == "1" {
		t.Fatal(err)
	} else if err != nil {
		t.Skipf("install %s to run this test", name)
	}
	return path
}

// dependOnSources looks at every source file. `go test` reuses a result until a
// file that the test looked at changes, and cannot know that the programs which
// the lab builds are part of the test.
var dependOnSources = sync.OnceFunc(func() {
	_, file, _, _ := runtime.Caller(0)
	module := filepath.Dir(file)
	for !exists(filepath.Join(module, "go.mod")) {
		if module == filepath.Dir(module) {
			return // the test has been moved from its sources
		}
		module = filepath.Dir(module)
	}
	_ = filepath.WalkDir(module, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && entry.Name() == ".git" {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, ".go") {
			_, _ = os.Stat(path)
		}
		return err
	})
})

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
