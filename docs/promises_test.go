// Package docs holds the documents to the source.
package docs

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestPromisesNameTestsThatExist(t *testing.T) {
	tree, declaration := os.DirFS(".."), regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`)
	exists := map[string]bool{}
	err := fs.WalkDir(tree, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(tree, path)
		for _, match := range declaration.FindAllSubmatch(source, -1) {
			exists[string(match[1])] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile("promises.md")
	named := regexp.MustCompile("`((?:Test|Fuzz)\\w+)`").FindAllSubmatch(text, -1)
	if len(named) == 0 {
		t.Fatalf("promises.md names no test: %v", err)
	}
	for _, match := range named {
		if !exists[string(match[1])] {
			t.Errorf("promises.md names %s, which does not exist: name the test that holds that promise now", match[1])
		}
	}
}
