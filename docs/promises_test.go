// Package docs holds the documents to the source.
package docs

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestPromisesNameTestsThatExist(t *testing.T) {
	declaration, declared := regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`), map[string]bool{}
	eachFile(t, "_test.go", func(_, source string) {
		for _, match := range declaration.FindAllStringSubmatch(source, -1) {
			declared[match[1]] = true
		}
	})
	text, err := os.ReadFile("promises.md")
	named := regexp.MustCompile("`((?:Test|Fuzz)\\w+)`").FindAllSubmatch(text, -1)
	if len(named) == 0 {
		t.Fatalf("promises.md names no test: %v", err)
	}
	for _, match := range named {
		if !declared[string(match[1])] {
			t.Errorf("promises.md names %s, which does not exist: name the test that holds that promise now", match[1])
		}
	}
}

// A condition does not make that library's retries safe.
func TestGuideDemandsThatNodesRetriesBeOff(t *testing.T) {
	if guide := read(t, "docs/use/calling.md"); !strings.Contains(guide, "In Node, turn the repeats off") || strings.Contains(guide, "Give each write a condition") {
		t.Error("the guide to calling must tell users of Node's etcd3 to turn its retries off")
	}
}

// H3445. Until the last disk is adopted, the firms may have to propose again.
func TestGuideStartsASuccessorOnlyOnceAllHaveAdopted(t *testing.T) {
	if !strings.Contains(read(t, "docs/operate/recovering.md"), "**Only once every firm has adopted,** start") {
		t.Error("the last step of founding a successor must wait for every firm")
	}
}

// A key may have a newer value than the write that its history lacks.
func TestGuideForbidsReplayingWhatIsMissing(t *testing.T) {
	guide := read(t, "docs/operate/recovering.md")
	for _, words := range []string{"**Do not replay the list.**", "Read the key", "write on the condition"} {
		if !strings.Contains(guide, words) {
			t.Errorf("the last step of recovering must say %q", words)
		}
	}
	if strings.Contains(guide, "and writes that again") {
		t.Error("the guide to recovering must not have firms write again all that is missing")
	}
}

// H3448. After the switch nobody can go back.
func TestTheUpgradeHasGoProgramsRebuiltBeforeTheSwitch(t *testing.T) {
	if before, _, _ := strings.Cut(read(t, "CHANGELOG.md"), "`set-term rules 5`"); !strings.Contains(before, "Rebuild every Go program") {
		t.Error("the changelog must have Go programs rebuilt before the switch to rules 5")
	}
}
