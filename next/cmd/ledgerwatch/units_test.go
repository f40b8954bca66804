package main

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var units = []string{
	"../../../deploy/ledgerwatch-server@.service", "../../../deploy/ledgerwatch-gateway@.service", "../../deploy/ledgerwatch-council@.service",
}

// A panic, or a fatal error of the runtime such as a lack of memory, must be one of the failures after which systemd starts a member again.
func TestBugSystemdDoesNotRestartAMemberThatPanics(t *testing.T) {
	const crash = "LEDGERWATCH_TEST_PANIC"
	if os.Getenv(crash) != "" {
		run(t.Context(), []string{"serve"}, nil, os.Stdout, os.Stdout)
		go panic("a bug")
		select {}
	}
	for _, path := range units {
		unit, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		setting := func(name string) (values []string) {
			for _, line := range regexp.MustCompile(`(?m)^`+name+`=(.*)$`).FindAllSubmatch(unit, -1) {
				values = append(values, strings.Fields(string(line[1]))...)
			}
			return values
		}
		member := exec.Command("sh", "-c", `ulimit -c 0; exec "$0" -test.run '^`+t.Name()+`$'`, os.Args[0])
		member.Env = append(setting("Environment"), crash+"=1")
		if output, _ := member.CombinedOutput(); !strings.Contains(string(output), "panic: a bug") {
			t.Fatalf("it did not panic:\n%s", output)
		}
		if status := strconv.Itoa(member.ProcessState.ExitCode()); slices.Contains(setting("RestartPreventExitStatus"), status) {
			t.Errorf("a panic exits with status %s, after which %s forbids a restart", status, path)
		}
	}
}

// A Go program dies of a hang-up, and of a write to a log whose reader has gone, as when the journal's daemon restarts.
// systemd takes an end by either signal for a clean one, after which Restart=on-failure starts nothing.
func TestSystemdRestartsAMemberThatASignalEnds(t *testing.T) {
	for _, path := range units {
		unit, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, signal := range []string{"SIGHUP", "SIGPIPE"} {
			if !regexp.MustCompile(`(?m)^RestartForceExitStatus=.*\b` + signal + `\b`).Match(unit) {
				t.Errorf("under %s, a member that is ended by %s stays down", path, signal)
			}
		}
	}
}

func TestTheCouncillorsExampleSettingsWork(t *testing.T) {
	example := shell{T: t}.read("../../deploy/council.conf")
	sh := newShell(t)
	sh.write("conf", regexp.MustCompile(`(?m)^#(\w)`).ReplaceAll(example, []byte("$1")))
	sh.ok("council init --config conf --data here")
	sh.want(exitError, "council --config conf --data here --charter absent.json", "cannot read the charter")
}
