package lab

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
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
