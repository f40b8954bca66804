package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	link       = regexp.MustCompile(`\]\(([^):\s]*?)(?:#([\w-]+))?\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)`)
	comment    = regexp.MustCompile(`(?m)(?:^|\s)// .*`)
	sourceName = regexp.MustCompile(`[ (](\w+\.go)\b`)
	unanchored = regexp.MustCompile(`[^\w -]`)
)

// eachFile visits the files of the tree whose names end so.
func eachFile(t *testing.T, suffix string, visit func(name, text string)) {
	t.Helper()
	tree := os.DirFS("..")
	err := fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, suffix) {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		visit(name, string(text))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func exists(name string) bool {
	_, err := os.Stat(path.Join("..", name))
	return err == nil
}

func TestLinksLeadSomewhere(t *testing.T) {
	anchors := map[string]bool{}
	eachFile(t, ".md", func(name, text string) {
		for _, match := range heading.FindAllStringSubmatch(text, -1) {
			anchors[name+"#"+strings.ReplaceAll(unanchored.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")] = true
		}
	})
	eachFile(t, ".md", func(name, text string) {
		for _, match := range link.FindAllStringSubmatch(text, -1) {
			target := name
			if match[1] != "" {
				target = path.Join(path.Dir(name), match[1])
			}
			if !exists(target) || match[2] != "" && !anchors[target+"#"+match[2]] {
				t.Errorf("%s has the link %s, which leads nowhere", name, match[0][1:])
			}
		}
	})
}

func TestCommentsNameFilesThatExist(t *testing.T) {
	eachFile(t, ".go", func(name, text string) {
		for _, line := range comment.FindAllString(text, -1) {
			for _, match := range sourceName.FindAllStringSubmatch(line, -1) {
				if !exists(path.Join(path.Dir(name), match[1])) {
					t.Errorf("a comment in %s names %s, which its package lacks", name, match[1])
				}
			}
		}
	})
}
