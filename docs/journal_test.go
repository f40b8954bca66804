package docs

import (
	"path"
	"regexp"
	"strings"
	"testing"
)

// mark is how an entry begins: its title, and then whether it still holds.
var mark = regexp.MustCompile(`\A# .+\n\n> \*\*(Current\.\*\*|(Partly s|S)uperseded\*\* by \[.+\): \S)`)

// journalFolder says where an entry belongs, by its name and its mark.
func journalFolder(file, text string) string {
	switch {
	case strings.Contains(mark.FindString(text), "**Superseded**"):
		return "journal/superseded/"
	case strings.HasPrefix(file, "bug-"):
		return "journal/bugs/"
	}
	return "journal/"
}

func TestJournalEntriesAreMarkedAndIndexed(t *testing.T) {
	eachFile(t, ".md", func(name, text string) {
		dir, file := path.Split(name)
		if !strings.HasPrefix(dir, "journal/") || file == "README.md" {
			return
		}
		if folder := journalFolder(file, text); dir != folder {
			t.Errorf("%s belongs in %s", name, folder)
		}
		if !strings.Contains(read(t, dir+"README.md"), "\n- ["+file+"]("+file+")") {
			t.Errorf("%sREADME.md does not list %s", dir, file)
		}
		if !mark.MatchString(text) {
			t.Errorf(`the third line of %s must be "> **Current.**", or "> **Superseded** by [x.md](x.md): why", or the same with "Partly superseded"`, name)
		}
	})
}
