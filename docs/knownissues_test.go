package docs

import (
	"regexp"
	"strings"
	"testing"
)

func TestKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	_, issues, _ := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	issues, _, _ = strings.Cut(issues, "\n## ")
	issues += read(t, "docs/known-issues.md")
	listed := map[string]bool{}
	for _, match := range regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(issues, -1) {
		listed[match[1]] = true
	}
	marked := regexp.MustCompile(`(?m)^func (Test\w+)\(.*\n\tknownbug\.Open\(`)
	eachFile(t, "_test.go", func(_, source string) {
		for _, match := range marked.FindAllStringSubmatch(source, -1) {
			if !listed[match[1]] {
				t.Errorf("%s is expected to fail, so docs/known-issues.md must name it, or the README if it is a loss or a wrong answer", match[1])
			}
			delete(listed, match[1])
		}
	})
	for name := range listed {
		t.Errorf("the known issues name %s, which is not marked as expected to fail", name)
	}
}
