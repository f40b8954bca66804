package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

func TestLongTheClearingDayRunsAsWritten(t *testing.T) {
	labtest.Long(t)
	page, err := os.ReadFile("../../docs/use/clearing-day.md")
	if err != nil {
		t.Fatal(err)
	}
	dir, path := &lab.Directory{Path: labtest.Dir(t)}, os.Getenv("PATH")
	for _, name := range []string{"ledgerwatch", "ledgerwatch-lab", "ledgerwatch-verify"} {
		program, err := dir.Program(t.Context(), name)
		if err != nil {
			t.Fatal(err)
		}
		path = filepath.Dir(program) + ":" + path
	}
	script := "trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script += string(block[1])
	}
	cmd := exec.CommandContext(labtest.Context(t), "bash", "-ec", script)
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, 10*time.Second
	cmd.Dir, cmd.Env = dir.Path, append(os.Environ(), "PATH="+path)
	out, err := cmd.CombinedOutput()
	verdict := regexp.MustCompile(`BALANCED: .*`).Find(page)
	for _, want := range []string{"acct/f2/cash\t900\nacct/f3/cash\t700\nacct/f4/cash\t1400\n", "consent: gateway-f2", "consent: gateway-f3", "\n" + string(verdict)} {
		if err != nil || !strings.Contains(strings.Join(strings.Fields(string(out)), " "), " "+strings.Join(strings.Fields(want), " ")) {
			t.Fatalf("%v, or %q is missing from:\n%s", err, want, out)
		}
	}
}
