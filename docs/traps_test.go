package docs

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTrapsNameTestsThatExist(t *testing.T) {
	var tests strings.Builder
	eachFile(t, "_test.go", func(_, source string) { tests.WriteString(source) })
	text, err := os.ReadFile("audit/traps.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range regexp.MustCompile(`(?m)^\|.*\|([^|]*)\|$`).FindAllSubmatch(text, -1) {
		for _, match := range regexp.MustCompile("`(.*?)`").FindAllSubmatch(row[1], -1) {
			name := string(match[1])
			isTest, isSwitch := strings.Contains(tests.String(), "func "+name+"("), strings.Contains(tests.String(), `", `+name+`, "`)
			if !isTest && !isSwitch && !exists("replica/testdata/"+name) {
				t.Errorf("traps.md names %s, which is no test, scenario or switch of the model", name)
			}
		}
	}
}
