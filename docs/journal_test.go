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
	index := read(t, "journal/README.md")
	eachFile(t, ".md", func(name, text string) {
		dir, file := path.Split(name)
		if dir != "journal/" || file == "README.md" {
			return
		}
		if !strings.Contains(index, "\n- ["+file+"]("+file+")") {
			t.Errorf("journal/README.md does not list %s", file)
		}
		if !mark.MatchString(text) {
			t.Errorf(`the third line of %s must be "> **Current.**", or "> **Superseded** by [x.md](x.md): why", or the same with "Partly superseded"`, name)
		}
	})
}
