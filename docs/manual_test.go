package docs

import (
	"strings"
	"testing"
)

func TestTheManualStaysShort(t *testing.T) {
	const most = 46_000
	words := 0
	eachFile(t, ".md", func(name, text string) {
		if name == "README.md" || strings.HasPrefix(name, "docs/") {
			words += len(strings.Fields(strings.ReplaceAll(text, "|", " ")))
		}
	})
	if words > most {
		t.Errorf("the README and docs/ have %d words, and may have %d", words, most)
	}
}
