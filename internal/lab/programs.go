package lab

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
)

const commands = "quayside.example/ledgerwatch/cmd/"

// built holds the programs that this process has brought up to date.
var built sync.Map

// Program returns the path of ledgerwatch, ledgerwatch-verify or
// ledgerwatch-lab: the one beside the running program, or else one that it
// builds from source and puts in the directory.
func (d *Directory) Program(ctx context.Context, name string) (string, error) {
	if self, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), name)); err == nil {
			return path, nil
		}
	}
	path := filepath.Join(d.Path, "bin", name)
	if err := build(ctx, name, path); err != nil {
		return "", fmt.Errorf("%s is not beside this program and cannot be built: put it there with `go build -o DIR ./cmd/...`, or run from the source tree\n%w", name, err)
	}
	return path, nil
}

// The exit statuses of ledgerwatch-verify.
const (
	Guilty = iota
	Invalid
	UnknownRules
	NoGuilt
)

// Exec runs a program in the directory, and returns what it printed and its exit status. JSON comes without what was logged beside it.
func (d *Directory) Exec(ctx context.Context, program string, args ...string) (said string, status int, err error) {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir = d.Path
	var out, log bytes.Buffer
	if cmd.Stdout, cmd.Stderr = &out, &out; slices.Contains(args, "--json") {
		cmd.Stderr = &log
	}
	err = cmd.Run()
	if cmd.ProcessState == nil || !cmd.ProcessState.Exited() {
		return "", 0, fmt.Errorf("%s: %w", filepath.Base(program), err)
	}
	return cmp.Or(strings.TrimSpace(out.String()), strings.TrimSpace(log.String())), cmd.ProcessState.ExitCode(), nil
}

// Expect is Exec for a program that must exit with a given status.
func (d *Directory) Expect(ctx context.Context, want int, program string, args ...string) (said string, err error) {
	said, status, err := d.Exec(ctx, program, args...)
	if err == nil && status != want {
		err = fmt.Errorf("%s %s exits with %d, not with %d: %s", filepath.Base(program), strings.Join(args, " "), status, want, said)
	}
	return said, err
}

// build links a program once for all unions, in the user's cache, and gives
// each its own copy, so that a later build cannot change a server that restarts.
func build(ctx context.Context, name, path string) error {
	source := sourceDir()
	cache, err := os.UserCacheDir()
	if err != nil {
		cache = filepath.Dir(path)
	}
	tree := sha256.Sum256([]byte(source + commands + os.Getenv("GOFLAGS")))
	cache = filepath.Join(cache, "ledgerwatch-lab", fmt.Sprintf("%x", tree[:8]))
	held, err := lock(cache, true)
	if err != nil {
		return err
	}
	defer held.Close()
	cached := filepath.Join(cache, name)
	if _, done := built.Load(cached); !done {
		cmd := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", cached, commands+name)
		cmd.Dir = source
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("go build: %w\n%s", err, out)
		}
		built.Store(cached, true)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	_ = os.Remove(path) // if it stays, the link fails and the copy replaces it
	if os.Link(cached, path) == nil {
		return nil
	}
	program, err := os.ReadFile(cached)
	if err != nil {
		return err
	}
	// A child forked meanwhile would hold the copy open, and it could not be run.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return replaceFile(path, program, 0o755)
}

// sourceDir returns a directory inside the module: where this file was
// compiled, if that is known and still there, or else the current one.
func sourceDir() string {
	if _, file, _, ok := runtime.Caller(0); ok && filepath.IsAbs(file) {
		if _, err := os.Stat(file); err == nil {
			return filepath.Dir(file)
		}
	}
	dir, _ := os.Getwd() // "" means the same to a command
	return dir
}
