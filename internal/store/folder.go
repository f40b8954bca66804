package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/disk"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/reference"
)

// Format names the layout of a server's data: the rows in the package comment, and the server's own. Any change
// that an earlier program would misread needs a new number. The second design had no such name.
//
// It is kept in a row, which backups carry. It is also the name of an empty file in the data folder, because
// opening a disk already rewrites some files, and a folder of another format must be left as it is.
const Format = formatPrefix + "3"

const (
	formatPrefix = "format-"
	// A folder also has an empty file named for the rules that its union has switched to, for the same reason.
	rulesPrefix = "rules-"
	// A server of the second design refuses a folder with this file, since there are no rules of that number.
	barToSecondDesign = rulesPrefix + "0"
)

var errSecondDesign = errors.New("it was written by a Ledgerwatch of the second design, which this program cannot read; " +
	"keep it, export the old union's records with the old program, start this server on an empty folder, and import them")

func otherFormat(format string) error {
	return fmt.Errorf("it has %s, and this program reads only %s; keep it, and run the program that wrote it", format, Format)
}

// ClaimFolder prepares a data folder for [disk.Open]. It makes and labels a new one. If the folder holds
// data of another format, it changes nothing, and the error says what to do.
func ClaimFolder(dir string) error {
	labelled, err := inspectFolder(dir)
	if err != nil {
		return fmt.Errorf("cannot use the data folder %s: %w", dir, err)
	}
	if labelled {
		return nil
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return fmt.Errorf("cannot create the data folder: %w", err)
	}
	for _, name := range []string{barToSecondDesign, Format} {
		if err := durable.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			return disk.CannotWrite("the label of the data folder", err)
		}
	}
	return nil
}

// LabelRules has [ClaimFolder] refuse the folder in any program that lacks some rules.
func LabelRules(dir string, rules int) error {
	path := filepath.Join(dir, rulesPrefix+strconv.Itoa(rules))
	if _, err := os.Stat(path); err == nil || rules == charter.FirstRules {
		return nil
	}
	return durable.WriteFile(path, nil, 0o600)
}

// KeepOldLayoutWhile has the store write only rows that the programs of rules 4 can read, for as long as the firms may go back to those.
// So a fetched version is filed under its place alone. From rules 5 on, [LabelRules] keeps such programs out, and the format keeps its number.
func (s *Store) KeepOldLayoutWhile(mayGoBack func() bool) { s.mayGoBack = mayGoBack }

// CheckRules returns an error, for an operator, unless this program can serve a data folder under those rules.
func CheckRules(rules int) error {
	if err := reference.Knows(rules); err != nil {
		return fmt.Errorf("the data directory is sound, so keep it, but the union has switched its rules: %w", err)
	}
	return nil
}

func inspectFolder(dir string) (labelled bool, err error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	used, rules := false, charter.FirstRules
	for _, file := range files {
		switch name := file.Name(); {
		case name == Format:
			labelled = true
		case strings.HasPrefix(name, formatPrefix):
			return false, otherFormat(name)
		case strings.HasPrefix(name, rulesPrefix):
			named, _ := strconv.Atoi(name[len(rulesPrefix):])
			rules = max(rules, named)
		case disk.IsDataFile(name):
			used = true
		}
	}
	if used && !labelled {
		return false, errSecondDesign
	}
	return labelled, CheckRules(rules)
}

// claimDisk is ClaimFolder for rows, which may have come from a backup.
func (s *Store) claimDisk() {
	key := []byte{rowFormat}
	switch format := s.get(key); {
	case format == nil:
		s.scan([]byte{'a'}, []byte{'z' + 1}, func(_, _ []byte) bool {
			s.fail(errSecondDesign)
			return false
		})
		if s.err == nil {
			s.disk.Set(key, []byte(Format))
		}
	case !strings.HasPrefix(string(format), formatPrefix):
		s.fail(errSecondDesign)
	case string(format) != Format:
		s.fail(otherFormat(string(format)))
	}
}
