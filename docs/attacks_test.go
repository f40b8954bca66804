package docs

import (
	"path"
	"regexp"
	"strings"
	"testing"
)

func TestEachAttackNamesARogueThatExists(t *testing.T) {
	var rogues strings.Builder
	eachFile(t, ".go", func(name, source string) {
		if path.Dir(name) == "internal/lab/rogue" && !strings.HasSuffix(name, "_test.go") {
			rogues.WriteString(source)
		}
	})
	_, attacks, _ := strings.Cut(read(t, "docs/threat-model.md"), "| Played by |\n|---|---|---|\n")
	attacks, _, _ = strings.Cut(attacks, "\n\n")
	quoted := regexp.MustCompile("`(.*?)`")
	for row := range strings.SplitSeq(attacks, "\n") {
		names := quoted.FindAllStringSubmatch(row, -1)
		if len(names) == 0 {
			t.Errorf("the threat model's attack %q names no rogue", row)
		}
		for _, name := range names {
			if !strings.Contains(rogues.String(), `"`+name[1]+`"`) {
				t.Errorf("the threat model names %s, which is no rogue of the lab", name[1])
			}
		}
	}
}
