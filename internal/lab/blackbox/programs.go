package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

func program(name string, args ...string) *exec.Cmd {
	return exec.Command(filepath.Join(filepath.Dir(must(os.Executable())), name), args...)
}

// run returns what one of Ledgerwatch's programs printed, and its exit status.
func run(name string, args ...string) (string, int) {
	cmd := program(name, args...)
	said, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		panic(fmt.Sprint(err, ": build ./cmd/... into the checker's directory"))
	}
	return strings.TrimSpace(string(said)), cmd.ProcessState.ExitCode()
}

// command runs a program that has to succeed.
func (u *union) command(name string, args ...string) string {
	said, exit := run(name, args...)
	if u.note("%s %v: exit %d", name, args, exit); exit != 0 {
		u.verdict(false, "a command works", "%s %v: %s", name, args, said)
	}
	return said
}
