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

// playClearingDay runs the page's blocks in bash, as edited, and returns the page and the output.
func playClearingDay(t *testing.T, flags string, edits ...string) (page []byte, out string) {
	t.Helper()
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
	cmd := exec.CommandContext(labtest.Context(t), "bash", flags, strings.NewReplacer(edits...).Replace(script))
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, 10*time.Second
	cmd.Dir, cmd.Env = dir.Path, append(os.Environ(), "PATH="+path)
	said, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, said)
	}
	return page, string(said)
}

func wantWords(t *testing.T, out string, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if !strings.Contains(strings.Join(strings.Fields(out), " "), " "+strings.Join(strings.Fields(want), " ")) {
			t.Fatalf("%q is missing from:\n%s", want, out)
		}
	}
}

func TestLongTheClearingDayRunsAsWritten(t *testing.T) {
	page, out := playClearingDay(t, "-ec")
	verdict := regexp.MustCompile(`BALANCED: .*`).Find(page)
	wantWords(t, out, "acct/f2/cash 900 acct/f3/cash 700 acct/f4/cash 1400", "consent: gateway-f2", "consent: gateway-f3", string(verdict))
}

// The shell does not stop at errors here, as a reader's does not. The first cut-off is in the future, so its listing is refused.
func TestLongTheClearingDaySettlesEachTradeOnce(t *testing.T) {
	const monday = "settle monday.receipt f2 f3\n"
	_, out := playClearingDay(t, "-c", monday, `
		(cut=$((cut + 3600000000000)); settle failed.receipt f2 f3) || echo "the first try has failed"
		`+monday+`
		settle again.receipt f2 f3
		trade 6 f2 f3 12.50
		cut=$(by f1 snapshot); settle tuesday.receipt f2
		by f1 put day/matched/5 'f2 f3 x[$(echo>injected)]'
		cut=$(by f1 snapshot); settle wednesday.receipt f2
		[ -e injected ] || echo "nothing was run"
	`)
	wantWords(t, out, "the first try has failed", "cannot net the record 'day/matched/5'", "nothing was run", "acct/f2/cash 830 acct/f3/cash 700 acct/f4/cash 1470")
}
