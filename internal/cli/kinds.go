package cli

import (
	"fmt"
	"io"
	"os"
	"regexp"

	"quayside.example/ledgerwatch/internal/textfile"
)

// The kinds of file that the commands know by their beginnings, and that one slip in --out could destroy for good.
var kinds = []struct {
	name   string
	begins *regexp.Regexp
}{
	{"a charter", regexp.MustCompile(`^\s*\{\s*"name"\s*:\s*"[^"]*"\s*,\s*"firms"`)},
	{"evidence", regexp.MustCompile(`^ledgerwatch evidence `)},
	{Export, regexp.MustCompile(`^(ledgerwatch export |\{"export":)`)},
	{"a file of an archive", regexp.MustCompile(`^ledgerwatch archive `)},
	{"a salvage file", regexp.MustCompile(`^ledgerwatch salvage `)},
	{"a backup's manifest", regexp.MustCompile(`^\{"union":"[0-9a-f]*","server":`)},
	{"a private key", regexp.MustCompile(`-----BEGIN [A-Z ]*PRIVATE KEY-----`)}, // last, as other files may quote one
}

// Export is the kind of a signed export, and of JSON lines.
const Export = "an export"

// kindBytes is enough of a file to tell its kind.
const kindBytes = 512

// kindOf returns "" for a file of no known kind.
func kindOf(content []byte) string {
	beginning := textfile.Decode(content[:min(len(content), kindBytes)])
	for _, kind := range kinds {
		if kind.begins.Match(beginning) {
			return kind.name
		}
	}
	return ""
}

// CheckReplace returns an error if a file of some kind would replace one of another that the commands know, or one that cannot be read.
func CheckReplace(path, kind string) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil // there is nothing to lose, or the write will say what is wrong
	}
	f, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("cannot tell what would be replaced (%w): choose another path", err)
	}
	defer f.Close()
	beginning, err := io.ReadAll(io.LimitReader(f, kindBytes))
	if was := kindOf(beginning); was != "" && was != kind {
		return fmt.Errorf("%s is %s, and is not replaced by anything else: choose another path", path, was)
	}
	return err
}
