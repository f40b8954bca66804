package docs

import (
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(path.Join("..", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestEveryFrameIsInTheTableOfMessages(t *testing.T) {
	declaration, frames := regexp.MustCompile(`(?m)^func \((?:\w+ )?\*(\w+)\) kind\(\) kind\b`), map[string]bool{}
	eachFile(t, ".go", func(name, source string) {
		if path.Dir(name) == "internal/frame" {
			for _, match := range declaration.FindAllStringSubmatch(source, -1) {
				frames[match[1]] = true
			}
		}
	})
	for name := range frames {
		if !strings.Contains(read(t, "docs/develop/bounds.md"), "`"+name+"`") {
			t.Errorf("bounds.md has no bound for the frame %s", name)
		}
	}
	tables := read(t, "docs/develop/messages.md")
	for _, row := range regexp.MustCompile("(?m)^\\| `(\\w+)` \\|").FindAllStringSubmatch(tables, -1) {
		if !frames[row[1]] {
			t.Errorf("messages.md has a row for %s, which is no frame, or has a row already", row[1])
		}
		delete(frames, row[1])
	}
	for name := range frames {
		t.Errorf("messages.md has no row for the frame %s", name)
	}
}

// A link whose text is the name of a method, function or type must lead to the file that declares it.
func TestLinksLeadToTheDeclarationThatTheyName(t *testing.T) {
	named := regexp.MustCompile("\\[`(?:(\\w+)\\.)?(\\w+)`\\]\\(([^)]+\\.go)\\)")
	eachFile(t, ".md", func(name, text string) {
		if path.Dir(name) != "docs/develop" {
			return
		}
		for _, match := range named.FindAllStringSubmatch(text, -1) {
			receiver, symbol, file := match[1], match[2], path.Join(path.Dir(name), match[3])
			declaration := `(?m)^(func|type) ` + symbol + `\b`
			if receiver != "" {
				declaration = `(?m)^func \((\w+ )?\*?` + receiver + `\) ` + symbol + `\(`
			}
			if symbol != "go" && !regexp.MustCompile(declaration).MatchString(read(t, file)) {
				t.Errorf("%s has the link %s, but that file declares no such thing", name, match[0])
			}
		}
	})
}

func TestTheGlossaryStaysShort(t *testing.T) {
	const most = 44
	if terms := strings.Count(read(t, "docs/glossary.md"), "\n| ") - 1; terms > most {
		t.Errorf("the glossary has %d terms, and may have %d: use a plain word, or explain a term where it is used", terms, most)
	}
}
