package main

import (
	"bytes"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// asProgram returns a command that runs this test again, as a process whose main has that command line.
func asProgram(t *testing.T, line string) *exec.Cmd {
	return exec.CommandContext(t.Context(), os.Args[0], append([]string{"-test.run", "^" + t.Name() + "$", "ledgerwatch"}, strings.Fields(line)...)...)
}

func caughtSignals(t *testing.T, pid int) (set uint64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, line, _ := strings.Cut(string(status), "SigCgt:")
	if _, err := fmt.Sscanf(line, "%x", &set); err != nil {
		t.Fatal(err)
	}
	return set
}

// L2081: the signal that ends a pipe's writer must leave its reader no time to take half of the input for the whole.
func TestAnInterruptedPipeWritesNothing(t *testing.T) {
	if flag.Arg(0) == "ledgerwatch" {
		os.Args = flag.Args()
		main()
	}
	sh := gatewayShell(t)
	half := append([]byte(`{"key": "trade", "value": "EUR 10"}`), bytes.Repeat([]byte("\n"), 256<<10)...) // more than a pipe holds
	for line, interrupt := range map[string]syscall.Signal{"put trade": syscall.SIGINT, "import -": syscall.SIGTERM} {
		cmd := asProgram(t, line)
		pipe, _ := cmd.StdinPipe()
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		pipe.Write(half)
		if caught := caughtSignals(t, cmd.Process.Pid) & (1<<(syscall.SIGHUP-1) | 1<<(syscall.SIGINT-1) | 1<<(syscall.SIGQUIT-1) | 1<<(syscall.SIGTERM-1)); caught != 0 {
			t.Errorf("%s has handlers for the signals %b, and goes on until they run", line, caught)
		}
		cmd.Process.Signal(interrupt)
		pipe.Close()
		if err := cmd.Wait(); cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() != interrupt {
			t.Errorf("%s outlived its signal: %v", line, err)
		}
		sh.want(exitAbsent, "get trade", "")
	}

	// Once it has all, it lives to say that its write is in doubt.
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	for _, line := range []string{"put trade", "put trade whole"} {
		cmd := asProgram(t, line+" --gateway "+silent.Addr().String())
		cmd.Stdin = strings.NewReader("whole")
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		conn, err := silent.Accept()
		if err != nil {
			t.Fatal(err)
		}
		conn.Read(make([]byte, 1))
		cmd.Process.Signal(syscall.SIGINT)
		if err := cmd.Wait(); cmd.ProcessState.ExitCode() != exitUnknown {
			t.Errorf("%s, interrupted while it waits: %v", line, err)
		}
		conn.Close()
	}
}
