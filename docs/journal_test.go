package docs

import (
	"path"
	"regexp"
	"strings"
	"testing"
)

// mark is how an entry begins: its title, and then whether it still holds.
var mark = regexp.MustCompile(`\A# .+\n\n> \*\*(Current\.\*\*|(Partly s|S)uperseded\*\* by \[.+\): \S)`)

func TestJournalEntriesAreMarkedAndIndexed(t *testing.T) {
	current, superseded, _ := strings.Cut(read(t, "journal/README.md"), "\n## Superseded entries\n")
	eachFile(t, ".md", func(name, text string) {
		dir, file := path.Split(name)
		if dir != "journal/" || file == "README.md" {
			return
		}
		index, part := current, "current"
		if strings.Contains(mark.FindString(text), "**Superseded**") {
			index, part = superseded, "superseded"
		}
		if !strings.Contains(index, "\n- ["+file+"]("+file+")") {
			t.Errorf("journal/README.md does not list %s among the %s entries", file, part)
		}
		if !mark.MatchString(text) {
			t.Errorf(`the third line of %s must be "> **Current.**", or "> **Superseded** by [x.md](x.md): why", or the same with "Partly superseded"`, name)
		}
	})
}
