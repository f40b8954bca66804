package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

func runIn(ctx context.Context, dir, program string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w\n%s\nThis needs Go, git, and a clone of the source with its whole history", program, strings.Join(args, " "), err, out)
	}
	return strings.TrimSpace(string(out)), nil
}

// LastCommitOf returns the last commit that added or changed a file under a path, from the top of the repository.
func LastCommitOf(ctx context.Context, path string) (string, error) {
	return runIn(ctx, sourceDir(), "git", "log", "-1", "--format=%H", "--diff-filter=AM", "--full-history", "--", ":/"+path)
}

// BuildCommit builds some packages as they were at a commit of this repository, and puts their programs in a directory, which is absolute.
func BuildCommit(ctx context.Context, commit, packages, dir string) error {
	repository, err := runIn(ctx, sourceDir(), "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return err
	}
	tree, err := os.MkdirTemp("", "ledgerwatch-source-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(tree)
	for _, command := range [][]string{
		{"git", "clone", "--shared", "--no-checkout", repository, "."},
		{"git", "checkout", "--detach", commit},
		{"go", "build", "-trimpath", "-buildvcs=false", "-o", dir + "/", packages},
	} {
		if _, err := runIn(ctx, tree, command[0], command[1:]...); err != nil {
			return err
		}
	}
	return nil
}

// A Released is a union on this machine that the lab of an earlier commit runs. Only its gateways' APIs can be called from here.
type Released struct {
	*Directory
	Manifest Manifest
	program  string
	lab      *process
}

// UpReleased runs `ledgerwatch-lab up` from a directory of programs, and returns once that has written lab.json. The caller stops it.
func UpReleased(ctx context.Context, programs, dir string, flags ...string) (*Released, error) {
	r := &Released{Directory: &Directory{Path: dir}, program: filepath.Join(programs, "ledgerwatch-lab")}
	log := r.LogFile("released-lab")
	var err error
	if r.lab, err = spawn(exec.Command(r.program, append([]string{"up", "--dir", dir}, flags...)...), log, func(*process) {}); err != nil {
		return nil, err
	}
	for r.lab.alive() && Sleep(ctx, pollEvery) == nil {
		if r.Manifest, err = r.ReadManifest(); err == nil {
			if r.Directory, err = OpenDirectory(dir); err != nil {
				r.Stop()
				return nil, err
			}
			return r, nil
		}
	}
	r.Stop()
	return nil, fmt.Errorf("the union of %s does not serve; %s", r.program, lastWords(log))
}

// Fault runs that lab's `fault` command.
func (r *Released) Fault(ctx context.Context, args ...string) error {
	_, err := r.Expect(ctx, 0, r.program, append([]string{"fault", "--dir", r.Path}, args...)...)
	return err
}

// Kill crashes all its processes at once.
func (r *Released) Kill() error {
	m, err := r.ReadManifest()
	for _, s := range slices.Concat(m.Servers, m.Councillors) {
		if s.State != "down" {
			err = errors.Join(err, syscall.Kill(s.PID, syscall.SIGKILL))
		}
	}
	for _, g := range m.Gateways {
		if g.State != "down" {
			err = errors.Join(err, syscall.Kill(g.PID, syscall.SIGKILL))
		}
	}
	r.Stop()
	return err
}

// Stop ends the lab and its processes as an operator would, unless they have ended.
func (r *Released) Stop() { r.lab.stop() }
