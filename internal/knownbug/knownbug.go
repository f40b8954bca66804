// Package knownbug marks the test of an open bug as expected to fail.
//
// Such a test still runs, and fails the suite if its bug no longer shows. The README lists
// the open losses and wrong answers, and docs/known-issues.md the other bugs. To see one fail as any test would:
//
//	LEDGERWATCH_KNOWN_BUGS=fail go test -run TestName ./package
package knownbug

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// Variable names a setting of the environment. If that is "fail", [Open] does nothing.
// That shows an open bug's failure in full. It is off by default, as the suite would fail. Set it while working on such a bug. Nothing
// was measured, and it has no journal entry.
const Variable = "LEDGERWATCH_KNOWN_BUGS"

// Open must be a test's first statement. It runs that test in a process of its own, and skips it here
// if it failed there with the symptom in its output. Any other outcome fails it.
func Open(t *testing.T, bug, symptom string) {
	t.Helper()
	if os.Getenv(Variable) == "fail" {
		return
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", pattern(t.Name()))
	cmd.Env = append(os.Environ(), Variable+"=fail")
	output, err := cmd.CombinedOutput()
	switch {
	case err == nil && bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")):
		t.Skipf("the test of known bug %s does not run here:\n%s", bug, output)
	case err == nil:
		t.Fatalf("known bug %s no longer shows: if it is fixed, take this mark off, and take it out of the known issues", bug)
	case !bytes.Contains(output, []byte(symptom)):
		t.Fatalf("the test of known bug %s fails, but not with %q (%v):\n%s", bug, symptom, err, output)
	}
	t.Skipf("known bug %s still shows: %s", bug, symptom)
}

// pattern returns the argument of -test.run that selects one test.
func pattern(name string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
}
